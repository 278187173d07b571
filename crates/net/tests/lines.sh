#!/bin/bash
# Gives real nodes bad lines, each behind a router of its own. Every one must name its own fault, and no other.
# Also covers a temporary IPv6 address, and the removal of a UPnP mapping.
#
# Usage, as root: crates/net/tests/lines.sh [path to ringkeep]
# Needs ip, tc, nft, curl and python3.
set -euo pipefail

extra_tools=(tc python3)
tests=$(realpath "$(dirname "$0")")
# shellcheck source=crates/net/tests/namespaces.sh
. "$tests/namespaces.sh"
patience=180

problems() { http "$1" /v1/status | grep -oE '"problems":\[[^]]*\]'; }
says() { problems "$1" | grep -F "$2"; }
advises() { http "$1" /v1/status | grep -oE '"advice":"[^"]*"' | grep -F "$2"; }

# Arguments: the machine, and the last byte of its router's address.
home() {
    ip link add "l$2" up type bridge
    machine "r$2"
    plug "r$2" wan internet "203.0.113.$2/24"
    plug "r$2" lan "l$2" 192.168.1.1/24
    on "r$2" sysctl -q net.ipv4.ip_forward=1
    on "r$2" nft -f - <<'RULES'
table ip router {
    chain forwards { type nat hook prerouting priority dstnat; iifname "wan" meta l4proto { tcp, udp } th dport 7402 dnat to 192.168.1.2; }
    chain postrouting { type nat hook postrouting priority srcnat; oifname "wan" masquerade; }
    chain input { type filter hook input priority filter; iifname "wan" drop; }
    chain line { type filter hook forward priority filter; }
}
RULES
    machine "$1"
    plug "$1" eth "l$2" 192.168.1.2/24
    ip -n "$1" route add default via 192.168.1.1
}

ip link add internet up type bridge
"$ringkeep" init --data public1 --replicas 3 >/dev/null
"$ringkeep" invite --data public1 --out ring.invite >/dev/null
seed=(--join 203.0.113.1:7402)
for number in $(seq 9); do
    machine "public$number"
    plug "public$number" eth internet "203.0.113.$number/24"
    start "public$number" "${seed[@]}"
done
number=101
for name in blocked throttled lossy queued cone; do
    home "$name" $((number++))
    start "$name" "${seed[@]}"
    eventually "$name joins" http "$name" /readyz
done

home mapped 106
mkdir mappings
on r106 python3 "$tests/router.py" 192.168.1.1 mappings >router.log 2>&1 &
eventually "a router serves UPnP" on mapped curl --fail --silent http://192.168.1.1:5000/
start_mapped() {
    start mapped "${seed[@]}" --map-port
    node=$!
    eventually "a node gets permanent mappings" test -e mappings/UDP-7402 -a -e mappings/TCP-7402
    eventually "it joins" http mapped /readyz
}
removes_mappings() {
    wait "$node"
    [[ -z $(ls mappings) ]] || fail "a node that $1 keeps its mappings"
    echo "ok: a node that $1 removes them"
}
start_mapped
kill "$node"
removes_mappings stops
start_mapped
# A range of three refuses if one member is lost while another that has restarted is not yet seated again.
is_seated() { http mapped /v1/status | grep -vF '"settled":false' && on public1 "$ringkeep" check; }
eventually "it is seated again" is_seated

on r101 nft add rule ip router line meta l4proto udp drop
on r102 nft add rule ip router line iifname lan meta l4proto udp limit rate over 16 kbytes/second drop
on r103 nft add rule ip router line numgen random mod 100 '<' 18 drop
# A modem with a buffer of 1.5 s, and another program that keeps it full.
tc -n r104 qdisc add dev wan root tbf rate 1mbit burst 3000 limit 190000
ip -n queued route change default via 192.168.1.1 congctl cubic
on public1 python3 -c 'import socket
upload = socket.create_server(("", 9000)).accept()[0]
while upload.recv(65536): pass' &
eventually "a household's upload has somewhere to go" on public1 grep -q ':2328 ' /proc/net/tcp
on queued bash -c 'cat /dev/zero >/dev/tcp/203.0.113.1/9000' &
# With its forward gone, this NAT still lets in any port of an address that was called.
on r105 nft -f - <<'RULES'
flush chain ip router forwards
add set ip router called { type ipv4_addr; flags dynamic; }
add rule ip router line iifname "lan" meta l4proto udp add @called { ip daddr }
add rule ip router forwards iifname "wan" ip saddr @called udp dport 7402 dnat to 192.168.1.2
RULES
head -c 50000 /dev/urandom >value
while sleep 3; do http throttled /v1/keys/long -X PUT --data-binary @value >/dev/null 2>&1 || true; done &

leave_mapped() {
    eventually "it leaves" on mapped "$ringkeep" leave
    removes_mappings leaves
    rm -r mapped
}
leave_mapped
# A newcomer joins beside the bad lines too.
start_mapped
leave_mapped
printf 192.168.1.9 >mappings/UDP-7402
start mapped --join 203.0.113.99:7402 --map-port
node=$!
eventually "a node says that another machine has its port" grep "did not forward" mapped.log
kill "$node"
wait "$node"
[[ -e mappings/UDP-7402 ]] || fail "it removed the other machine's mapping"

declare -A faults=([blocked]="UDP is blocked" [throttled]="UDP is throttled" [lossy]="heavy packet loss" [queued]="long queue" [cone]="forward UDP and TCP")
for name in "${!faults[@]}"; do
    # Relays make up for a closed port, so that is no problem.
    if [[ $name == cone ]]; then tells=advises; else tells=says; fi
    eventually "$name says: ${faults[$name]}" "$tells" "$name" "${faults[$name]}"
done
for log in "${!faults[@]}" public{1..9}; do
    for words in "${faults[@]}" "line is slow" "cannot reach" MTU "drops long"; do
        [[ $words == "${faults[$log]:-}" || $log$words == "conecannot reach" ]] || ! grep -F "$words" "$log.log" || fail "$log named a fault that it does not have"
    done
done
echo "ok: no node named another fault"
on r103 nft flush chain ip router line
is_quiet() { problems "$1" && ! says "$1" "line"; }
eventually "a line that is well again is no longer reported" is_quiet lossy

# A restart beside the other bad lines comes last, as it may rightly stop a range that has lost a member to them.
rm -r mapped mappings/*
start_mapped
kill "$node"
removes_mappings stops
start_mapped

rm ring.invite
"$ringkeep" init --data six1 --replicas 3 >/dev/null
"$ringkeep" invite --data six1 --out ring.invite >/dev/null
for number in 1 2 3; do
    machine "six$number"
    on "six$number" sysctl -q net.ipv6.conf.default.use_tempaddr=2
    plug "six$number" eth internet
    ip -n "six$number" address add "2001:db8::$number/64" dev eth mngtmpaddr
    eventually "a machine has a temporary address" bash -c "ip -n six$number address | grep 'global temporary dynamic'"
    start "six$number" --listen '[::]:7402' --join '[2001:db8::1]:7402'
done
is_at() { http "$1" /v1/status | grep -F "\"addr\":\"$2\"" && http "$1" /readyz; }
eventually "a node announces its stable address" is_at six2 '[2001:db8::2]:7402'

rm ring.invite
"$ringkeep" init --data few1 --replicas 3 >/dev/null
"$ringkeep" invite --data few1 --out ring.invite >/dev/null
for number in 1 2 3; do
    machine "few$number"
    plug "few$number" eth internet "203.0.113.3$number/24"
    start "few$number" --join 203.0.113.31:7402
done
home picky 107
start picky --join 203.0.113.31:7402
eventually "a fourth joins" http picky /readyz
on r107 nft -f - <<'RULES'
add rule ip router line iifname "lan" meta l4proto udp limit rate over 16 kbytes/second drop
add rule ip router line ip daddr { 203.0.113.32, 203.0.113.33 } tcp dport 7402 drop
RULES
while sleep 3; do http picky /v1/keys/long -X PUT --data-binary @value >/dev/null 2>&1 || true; done &
eventually "it names a fault of its line" says picky "node's line"
says picky "UDP is throttled" >last.log || fail "peers whose TCP is closed made a throttled line seem slow"
