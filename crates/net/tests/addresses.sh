#!/bin/bash
# Runs real nodes on awkward networks: two families, two addresses, late DNS, no hairpin, a lost forward, a narrow link.
#
# Usage, as root: crates/net/tests/addresses.sh [path to ringkeep] [--slow]
# With --slow it also waits to see that a member whose forward is lost keeps its ranges. Needs ip, nft and curl.
set -euo pipefail

# shellcheck source=crates/net/tests/namespaces.sh
. "$(dirname "$0")/namespaces.sh"

says() { http "$1" /v1/status | grep -F "$2"; }
has_no_problem() { says "$1" '"problems":[]'; }
is_at() { says "$1" "\"addr\":\"$2\"" && http "$1" /readyz; }
is_whole() { on public1 "$ringkeep" check; }

# Arguments: the machine, and its addresses on the internet.
server() {
    machine "$1"
    plug "$1" eth internet "${@:2}"
}

# Arguments: the machine, the last byte of its address on the LAN, and the port that is forwarded to it.
home() {
    machine "$1"
    plug "$1" eth lan "192.168.1.$2/24"
    ip -n "$1" route add default via 192.168.1.1
    forward "$2" "$3"
}

forward() {
    on router nft add rule ip router forwards iifname eth meta l4proto '{ tcp, udp }' th dport "$2" dnat to "192.168.1.$1"
}

# Values that need a datagram of full length go in through one node and come out through another, each at its first try.
carries_records() {
    local key
    head -c 1100 /dev/urandom >record
    for key in $(seq 20); do
        http "$1" "/v1/keys/$key" -X PUT --data-binary @record && http "$2" "/v1/keys/$key" | cmp - record || return
    done
}

for network in internet lan; do
    ip link add "$network" up type bridge
done
printf '203.0.113.1 seed.test\n2001:db8::1 seed.test\n' >hosts
mount --bind hosts /etc/hosts
"$ringkeep" init --data public1 --replicas 3 >/dev/null
"$ringkeep" invite --data public1 --out ring.invite >/dev/null
seed=(--join seed.test:7402)

for number in 1 2 3 4; do
    server "public$number" "203.0.113.$number/24" "2001:db8::$number/64"
done
start public1 --listen '[::]:7402' --advertise 203.0.113.1:7402
start public2 "${seed[@]}"
start public3 "${seed[@]}" --listen '[::]:7402'
start public4 --join '[2001:db8::1]:7402' --listen '[::]:7402'
eventually "a node with default settings joins through a name with both records" is_at public2 203.0.113.2:7402
eventually "a dual-stack node takes the ring's family" is_at public3 203.0.113.3:7402
eventually "it does so even if it greets its seed in the other" is_at public4 203.0.113.4:7402
server six 2001:db8::6/64
start six "${seed[@]}" --listen '[2001:db8::6]:7402'
eventually "a node with only IPv6 says why it can't join" grep "203.0.113.1:7402 is on IPv4" six.log
server only-six 2001:db8::7/64
start only-six --join '[2001:db8::1]:7402' --listen '[::]:7402'
eventually "it does so too if it listens on every address" grep "the ring needs IPv4.* 203.0.113.1:7402" only-six.log

server late 203.0.113.5/24
start late --join late-seed.test:7402 --advertise late.test:7402
eventually "a node says that its name does not resolve" grep "cannot resolve late.test" late.log
printf '203.0.113.1 late-seed.test\n203.0.113.5 late.test\n' >>hosts
eventually "it joins once DNS is up" is_at late 203.0.113.5:7402

server router 203.0.113.100/24
plug router lan lan 192.168.1.1/24
on router sysctl -q net.ipv4.ip_forward=1
# It turns nothing back inwards, and sends no ICMP.
on router nft -f - <<'RULES'
table ip router {
    chain forwards { type nat hook prerouting priority dstnat; }
    chain postrouting { type nat hook postrouting priority srcnat; oifname "eth" masquerade; }
    chain input { type filter hook input priority filter; drop; }
    chain narrow { type filter hook forward priority filter; }
}
RULES

server twice 203.0.113.20/24 203.0.113.21/24
# The provider drops what comes from its first address, which the system prefers.
on twice nft 'add table ip provider; add chain ip provider out { type filter hook output priority filter; }
    add rule ip provider out ip saddr 203.0.113.20 drop'
start twice "${seed[@]}" --advertise 203.0.113.21:7402
eventually "a server with two addresses uses the one that it announces" is_at twice 203.0.113.21:7402
ip -n public2 address add 203.0.113.22/24 dev eth
home gateway 9 7409
start gateway --join 203.0.113.22:7402 --gateway --listen 0.0.0.0:7499
eventually "a seed answers a gateway from the address that it called" carries_large_value gateway public1

home first 2 7402
start first "${seed[@]}"
eventually "a node behind the router joins" is_at first 203.0.113.100:7402
home second 3 7403
start second --join 192.168.1.2:7402 --listen 0.0.0.0:7403
eventually "a node whose seed is on its LAN announces the router's address" is_at second 203.0.113.100:7403
if grep "reach this node at 192.168.1.3:7403:" second.log; then fail "it was checked at its private address"; fi
eventually "the two reach each other with no hairpin" carries_large_value first second
home guest 5 7445
start guest --join 192.168.1.2:7402 --gateway --listen 0.0.0.0:7405
eventually "a gateway joins through that seed too" carries_large_value guest public1
home third 4 7444
start third --join 192.168.1.2:7402 --listen 0.0.0.0:7404
eventually "one with no forward is told so, though its seed can reach it" grep "forward UDP and TCP port 7404" third.log
eventually "the ring is whole" is_whole

on router nft add rule ip router narrow meta length gt 1280 drop
carries_records first public1 >last.log 2>&1 || fail "a path of 1,280 bytes loses records"
carries_large_value public1 first >last.log 2>&1 || fail "a path of 1,280 bytes loses a large value"
has_no_problem first >last.log || fail "a path of 1,280 bytes is reported"
echo "ok: a path of 1,280 bytes carries everything"
on router nft add rule ip router narrow meta length gt 900 drop
eventually "a path that passes only short datagrams is gone round" carries_records first public1
eventually "it carries a large value" carries_large_value first public1
eventually "the node reports its link" says first "raise the MTU"
on router nft flush chain ip router narrow

on router nft flush chain ip router forwards
eventually "a member whose forward is lost says so" says second "forward UDP and TCP port 7403"
if [[ ${2:-} == --slow ]]; then
    sleep 180
    says second '"takes_ranges":true' >last.log || fail "a member that has relays gives up its ranges"
    eventually "it still serves its own clients" carries_records second public1
fi
forward 3 7403
is_quiet_again() { ! says second "cannot reach"; }
eventually "the advice mends it" is_quiet_again
eventually "the others never doubted their own ports" has_no_problem public3
if grep "cannot reach" public?.log; then fail "a public node took itself for unreachable"; fi

rm ring.invite
"$ringkeep" init --data moved1 --replicas 3 >/dev/null
"$ringkeep" invite --data moved1 --out ring.invite >/dev/null
echo "203.0.113.31 moving.test" >hosts
for number in 1 2 3 4; do
    server "moved$number" "203.0.113.3$number/24"
    start "moved$number" --join moving.test:7402
done
for number in 1 2 3 4; do
    eventually "node $number of a second ring joins" is_at "moved$number" "203.0.113.3$number:7402"
done

# Its argument is a digit that sets this home's machines and port apart.
stops_a_copy_in_one_home() {
    local flags=(--join moving.test:7402 --listen "0.0.0.0:746$1") status=0
    home "orig$1" "6$1" "746$1"
    home "copy$1" "7$1" "747$1"
    start "orig$1" "${flags[@]}"
    eventually "a node with a forwarded port joins the second ring" is_at "orig$1" "203.0.113.100:746$1"
    kill $!
    wait $!
    cp -a "orig$1" "copy$1"
    start "orig$1" "${flags[@]}"
    eventually "it is back after its folder was copied" carries_records "orig$1" moved2
    on "copy$1" timeout "$patience" "$ringkeep" node --data "copy$1" --host "copy$1" "${flags[@]}" >"copy$1.log" 2>&1 || status=$?
    eventually "the original serves" carries_records "orig$1" moved2
    # It must not help the others to find each other later.
    kill $!
    ((status == 2))
}

stops_a_copy_in_one_home 0 || fail "a copy in the same home was not stopped"

for number in 1 2 3 4; do
    ip -n "moved$number" address flush dev eth
    ip -n "moved$number" address add "203.0.113.4$number/24" dev eth
done
echo "203.0.113.41 moving.test" >hosts
for number in 1 2 3 4; do
    eventually "when all are renumbered, node $number learns its address" is_at "moved$number" "203.0.113.4$number:7402"
done
eventually "they find each other by the seed's name" carries_records moved2 moved4

# Arguments: the machine, and its port. The node has a machine ID of its own, and no label unless the flags give one.
start_unlabelled() {
    echo "$1" >"$1.id"
    # shellcheck disable=SC2016
    ip netns exec "$1" sh -c 'mount --bind "$0" /etc/machine-id || mount --bind "$0" /proc/sys/kernel/random/boot_id; exec "$@"' \
        "$1.id" "$ringkeep" node --data "$1" --invite office.invite --listen "0.0.0.0:$2" "${@:3}" >>"$1.log" 2>&1 &
}

on router nft flush chain ip router narrow
"$ringkeep" init --data desk1 --replicas 3 >/dev/null
"$ringkeep" invite --data desk1 --out office.invite >/dev/null
for number in 1 2 3; do
    # The third has no forward, so no visitor tells it the router's address.
    home "desk$number" "5$number" "$((number < 3 ? 7450 + number : 7459))"
done
# Its argument says whether they have labels.
opens_desks() {
    running=()
    for number in 1 2 3; do
        local flags=(--join 192.168.1.51:7451)
        ((number > 1)) || flags=()
        ((number < 3)) || flags+=(--advertise 192.168.1.53:7453)
        ! "$1" || flags+=(--host "desk$number")
        start_unlabelled "desk$number" "745$number" "${flags[@]}"
        running+=($!)
    done
}
asks_for_labels() { http "$1" /v1/status | grep -F "Restart each with --host"; }
opens_desks false
for number in 1 2 3; do
    eventually "machine $number of an office without labels asks for them" asks_for_labels "desk$number"
done
! carries_records desk1 desk3 >last.log 2>&1 || fail "machines that may be one host's guests took a write"
kill "${running[@]}"
wait "${running[@]}" 2>/dev/null || true
opens_desks true
eventually "with labels, an office's machines form a ring" carries_records desk1 desk3
! asks_for_labels desk1 >last.log || fail "a labelled office is asked for labels"
eventually "it is whole" on desk1 "$ringkeep" check
server visitor 203.0.113.50/24
start_unlabelled visitor 7402 --gateway --join 203.0.113.100:7451
eventually "a gateway from outside is served" carries_records visitor visitor
for number in 1 2; do
    eventually "machine $number takes the router's address" is_at "desk$number" "203.0.113.100:745$number"
done
ip -n visitor link set eth down
eventually "the office takes writes after the visit" carries_records desk3 desk1
ip -n desk1 link set eth down
eventually "the one that kept its private address reaches the other with no hairpin" carries_records desk3 desk2

stops_a_copy_in_one_home 1 || fail "a copy in the same home was not stopped once its peers had moved"

# An office whose router turns calls back inwards under its own private address, and gets another public one.
ip link add floor up type bridge
server edge 203.0.113.110/24
plug edge lan floor 192.168.1.1/24
on edge sysctl -q net.ipv4.ip_forward=1
on edge nft -f - <<'RULES'
table ip router {
    chain forwards { type nat hook prerouting priority dstnat; }
    chain postrouting { type nat hook postrouting priority srcnat; ip saddr 192.168.1.0/24 masquerade; }
    chain input { type filter hook input priority filter; drop; }
}
RULES
rm ring.invite
"$ringkeep" init --data room1 --replicas 3 >/dev/null
"$ringkeep" invite --data room1 --out ring.invite >/dev/null
for number in 1 2 3; do
    machine "room$number"
    plug "room$number" eth floor "192.168.1.8$number/24"
    ip -n "room$number" route add default via 192.168.1.1
    on edge nft add rule ip router forwards fib daddr type local meta l4proto '{ tcp, udp }' th dport "748$number" dnat to "192.168.1.8$number"
done
server caller 203.0.113.60/24

# Its argument is the router's address.
opens_office() {
    running=()
    for number in 1 2 3; do
        start "room$number" --listen "0.0.0.0:748$number" --join 192.168.1.81:7481
        running+=($!)
    done
    eventually "the office serves over its LAN" carries_records room1 room3
    start caller --gateway --join "$1:7481"
    running+=($!)
    for number in 1 2 3; do
        eventually "an outsider that calls at $1 is served" carries_records caller "room$number"
        eventually "machine $number takes that address" is_at "room$number" "$1:748$number"
    done
    eventually "the office is whole" on room1 "$ringkeep" check
}

opens_office 203.0.113.110
kill -9 "${running[@]}"
wait "${running[@]}" 2>/dev/null || true
ip -n edge address flush dev eth
ip -n edge address add 203.0.113.111/24 dev eth
opens_office 203.0.113.111
