#!/bin/bash
# Most members are behind real NATs that forward nothing: ones that filter, ones with random ports, and a carrier's.
# Under recorded load a relay dies, a member dies, and routers restart. Then one port opens.
#
# Usage, as root: crates/net/tests/relays.sh [path to ringkeep, with ringkeep-load beside it]
# Needs ip, nft, conntrack, curl and jq.
set -euo pipefail

extra_tools=(conntrack jq)
# shellcheck source=crates/net/tests/namespaces.sh
. "$(dirname "$0")/namespaces.sh"
load=$(dirname "$ringkeep")/ringkeep-load

# Arguments: the router, the last byte of its address, and the flags of its masquerade.
router() {
    ip link add "l$1" up type bridge
    machine "$1"
    plug "$1" wan internet "203.0.113.$2/24"
    plug "$1" lan "l$1" 192.168.1.1/24
    on "$1" sysctl -q net.ipv4.ip_forward=1 net.netfilter.nf_conntrack_udp_timeout=30 net.netfilter.nf_conntrack_udp_timeout_stream=30
    on "$1" nft -f - <<RULES
table ip router {
    chain forwards { type nat hook prerouting priority dstnat; }
    chain postrouting { type nat hook postrouting priority srcnat; oifname "wan" masquerade ${3:-}; }
    chain input { type filter hook input priority filter; drop; }
}
RULES
}

declare -A pids
run() {
    start "$1" --join 203.0.113.1:7402
    pids[$1]=$!
}

# Arguments: the machine, its router, and the last byte of its address there.
home() {
    machine "$1"
    plug "$1" eth "l$2" "192.168.1.$3/24"
    ip -n "$1" route add default via 192.168.1.1
    run "$1"
}

shows() { http "$1" /v1/status | jq -e "$2"; }
has_relays() { shows "$1" '(.process.relaying.relays | length) == 3 and (.relays | length) == 3 and (.ranges | length) > 0 and .problems == []'; }
lacks_relay() { has_relays "$1" && shows "$1" "all(.process.relaying.relays[]; .host != \"$2\")"; }
is_whole() { on public1 "$ringkeep" check; }

# Arguments: the machine, and the load tool's command with its flags.
drive() { on "$1" "$load" "$2" --nodes 127.0.0.1:7400 --seed 1 --keys 2000 --threads 1 "${@:3}"; }

# Begins to record load through three nodes. Arguments: a name for it, the first generator's number, and its seconds.
begin_load() {
    local index=$2 entry
    loads=()
    for entry in filter1 random1 public1; do
        drive "$entry" run --workload half --rate 900 --index "$index" --count 9 --seconds "$3" \
            --history "run/$1$index" --summary "$1$index.summary" >"$1$index.log" 2>&1 &
        loads+=($!)
        index=$((index + 1))
    done
    sleep 2
}

# Arguments: that name, and what it shows.
end_load() {
    local pid
    for pid in "${loads[@]}"; do wait "$pid" || fail "$2"; done
    "$load" merge "$1"?.summary >last.log
    jq -e '.gets.count > 1000 and .writes.count > 1000 and .gets.failed + .writes.failed == 0' last.log >/dev/null || fail "$2"
    echo "ok: $2"
}

ip link add internet up type bridge
"$ringkeep" init --data public1 >/dev/null
"$ringkeep" invite --data public1 --out ring.invite >/dev/null
for number in 1 2 3 4 5; do
    machine "public$number"
    plug "public$number" eth internet "203.0.113.$number/24"
    run "public$number"
done
eventually "five open nodes form a ring" is_whole
for number in 1 2 3; do
    router "rf$number" "10$number"
    home "filter$number" "rf$number" 2
    router "rr$number" "11$number" fully-random
    home "random$number" "rr$number" 2
done
# Both announce the same address and port.
router carrier 120
home shared1 carrier 2
home shared2 carrier 3
hidden=(filter{1..3} random{1..3} shared{1,2})
for name in "${hidden[@]}"; do
    eventually "$name holds ranges, through three relays" has_relays "$name"
done
eventually "the ring is whole" is_whole
for pair in "filter1 random2" "random1 random3" "shared1 shared2"; do
    # shellcheck disable=SC2086
    carries_large_value $pair >last.log 2>&1 || fail "a large value is lost between $pair"
done
echo "ok: large values pass between hidden nodes"
mkdir run
drive public1 preload --history run/preload >last.log 2>&1 || fail "the ring takes no records"

relay=$(http filter2 /v1/status | jq -r 'first(.process.relaying.relays[].host | select(. != "public1"))')
shows "$relay" 'any(.process.relaying.tenants[]; .host == "filter2")' >last.log || fail "a relay does not name its tenant"
begin_load relay 0 10
kill -9 "${pids[$relay]}"
end_load relay "a relay's death fails no request"
for name in "${hidden[@]}"; do
    eventually "$name has replaced it" lacks_relay "$name" "$relay"
done
eventually "the ring is whole again" is_whole

begin_load member 3 10
kill -9 "${pids[random2]}"
sleep 4
run random2
end_load member "a hidden member's death and return fail no request"
eventually "it has relays again" has_relays random2
eventually "the ring is whole again" is_whole

begin_load router 6 16
# One forgets its flows at once. The other is off for a while, and is then given another address.
on rr3 conntrack -F 2>/dev/null
ip -n rf3 address flush dev wan
sleep 6
ip -n rf3 address add 203.0.113.130/24 dev wan
end_load router "routers that restart fail no request"
eventually "a hidden node follows its router's new address" shows filter3 '.addr == "203.0.113.130:7402"'
eventually "the ring is whole again" is_whole

on rf2 nft add rule ip router forwards iifname wan meta l4proto '{ tcp, udp }' th dport 7402 dnat to 192.168.1.2
drive shared1 read-back --history run/back --preloaded run/{relay,member,router}? >last.log 2>&1 || fail "keys can't be read back"
"$load" check run >last.log 2>&1 || fail "the history is not linearizable"
echo "ok: every answer was right"
eventually "a node whose port opens does without relays" shows filter2 '.relays == null and .process.relaying.reach == "open"'
eventually "the ring is whole at the end" is_whole

# Another ring, whose only open nodes are behind forwards that also rewrite the caller's address.
counts() { http "$1" /v1/check | jq -e ".ok and .nodes == $2"; }
kill -9 "${pids[@]}" 2>/dev/null || true
rm ring.invite
"$ringkeep" init --data seed >/dev/null
"$ringkeep" invite --data seed --out ring.invite >/dev/null
ip -n public1 address flush dev eth
machine seed
plug seed eth internet 203.0.113.1/24
run seed
for number in 1 2 3; do
    router "rm$number" "14$number"
    on "rm$number" nft add rule ip router forwards iifname wan meta l4proto '{ tcp, udp }' th dport 7402 dnat to 192.168.1.2
    on "rm$number" nft add rule ip router postrouting oifname lan masquerade
    home "masked$number" "rm$number" 2
done
eventually "nodes that see every caller at their router's address join" counts seed 4
for number in 1 2 3 4 5; do
    router "rt$number" "15$number" fully-random
    home "tenant$number" "rt$number" 2
    eventually "tenant$number holds ranges, through three relays" has_relays "tenant$number"
done
eventually "that ring is whole" counts seed 9
kill -9 "${pids[seed]}"
eventually "and is so with only such relays" counts tenant1 8
eventually "they pass large values between hidden nodes" carries_large_value tenant2 tenant3
