#!/bin/bash
# Runs real nodes on both sides of a home router made of network namespaces.
#
# Usage, as root: crates/net/tests/nat.sh PATH_TO_RINGKEEP
# Needs ip, nft, curl and miniupnpd (Debian: iproute2, nftables, curl, miniupnpd-nftables).
set -euo pipefail

extra_tools=(miniupnpd)
# shellcheck source=crates/net/tests/namespaces.sh
. "$(dirname "$0")/namespaces.sh"

move_router() {
    ip -n router address del "203.0.113.$1/24" dev wan
    ip -n router address add "203.0.113.$2/24" dev wan
}

for network in internet lan; do
    ip link add "$network" up type bridge
done
for number in 1 2 3; do
    machine "public$number"
    plug "public$number" eth internet "203.0.113.$number/24"
done
machine router
plug router wan internet 203.0.113.100/24
plug router lan lan 192.168.1.1/24
on router sysctl -q net.ipv4.ip_forward=1
# It gives every outgoing flow a random port, as the least friendly routers do.
on router nft -f - <<'RULES'
table inet filter {
    chain miniupnpd {}
    chain prerouting_miniupnpd {}
    chain postrouting_miniupnpd {}
    chain input { type filter hook input priority filter; iifname "wan" drop; }
    chain prerouting { type nat hook prerouting priority dstnat; jump prerouting_miniupnpd; }
    chain postrouting { type nat hook postrouting priority srcnat; oifname "wan" masquerade fully-random; }
}
RULES
address=2
for name in home gateway upnp; do
    machine "$name"
    plug "$name" eth lan "192.168.1.$((address++))/24"
    ip -n "$name" route add default via 192.168.1.1
done

"$ringkeep" init --data public1 --replicas 3 >/dev/null
"$ringkeep" invite --data public1 --out ring.invite >/dev/null
seed=(--join 203.0.113.1:7402)
start public1
start public2 "${seed[@]}"
start public3 "${seed[@]}"
eventually "three public nodes that were told no address form a ring" on public1 "$ringkeep" check
eventually "it takes a large value" carries_large_value public2 public3

start home "${seed[@]}"
eventually "a node behind the router says which port to forward" grep "forward UDP and TCP port 7402" home.log
reach_is() { http "$1" /v1/status | grep -F "\"reach\":\"$2\""; }
eventually "it knows itself to be hidden" reach_is home hidden

start gateway "${seed[@]}" --gateway
eventually "a gateway behind the router writes a large value" carries_large_value gateway public1
eventually "it reads one" carries_large_value public1 gateway

on router nft add rule inet filter prerouting iifname wan meta l4proto '{ tcp, udp }' th dport 7402 dnat ip to 192.168.1.2
eventually "with its port forwarded, the node does without relays" reach_is home open
eventually "it is a member at the router's address" has_member_at 203.0.113.100:7402
eventually "the ring is whole" on public1 "$ringkeep" check
eventually "the node carries a large value" carries_large_value home public2

move_router 100 101
eventually "the node follows a change of the router's address" has_member_at 203.0.113.101:7402
eventually "the ring is whole again" on public1 "$ringkeep" check
eventually "the gateway still reads" carries_large_value home gateway

# The worst case, which otherwise comes by chance: every flow of the node was opened from outside, so
# the router keeps them all at its old address, and the provider drops what comes from there.
on router nft -f - <<'RULES'
table inet provider {
    chain forward { type filter hook forward priority filter; ip saddr 192.168.1.2 meta l4proto udp ct direction original drop; }
    chain egress { type filter hook postrouting priority 200; }
}
RULES
move_router 101 102
eventually "the node follows a change that only TCP can see" has_member_at 203.0.113.102:7402
eventually "the ring is whole through flows that peers opened" on public1 "$ringkeep" check
on router nft add rule inet provider egress ip saddr 203.0.113.102 drop
move_router 102 103
eventually "the node follows a change with all its flows stale" has_member_at 203.0.113.103:7402
eventually "it still carries a large value" carries_large_value home public2
on router nft delete table inet provider

# The daemon won't serve a documentation address, so it is given another to report. No node uses that one.
cat >upnp.conf <<'CONFIG'
ext_ifname=wan
listening_ip=lan
ext_ip=192.0.1.1
uuid=3d3cec3a-8cf0-11e0-98ee-001a6bd2d07b
allow 1024-65535 192.168.1.0/24 1024-65535
CONFIG
on router miniupnpd -d -f upnp.conf >router.log 2>&1 &
eventually "the router serves UPnP" grep "HTTP listening" router.log
start upnp "${seed[@]}" --listen 0.0.0.0:7502 --map-port
eventually "a node that asks the router for its port joins" has_member_at 203.0.113.103:7502

on router nft -f - <<'RULES'
table inet half {
    chain forward { type filter hook forward priority filter; ip daddr 192.168.1.2 tcp dport 7402 drop; }
}
RULES
advice() { http "$1" /v1/status | grep -oE 'forward [A-Za-z ]+ port'; }
patience=180
eventually "a node that loses its TCP forward is told to forward a port" advice home
[[ $(advice home) == *UDP* ]] || fail "a known issue is gone: a node that lacks only TCP is told just that"
echo "known issue: it is told to forward UDP too"

rm ring.invite
"$ringkeep" init --data six1 --replicas 3 >/dev/null
"$ringkeep" invite --data six1 --out ring.invite >/dev/null
for number in 1 2 3; do
    machine "six$number"
    plug "six$number" eth internet "2001:db8::6:$number/64"
    start "six$number" --listen '[::]:7402' --join '[2001:db8::6:1]:7402'
done
eventually "three nodes with only IPv6 form a ring" on six1 "$ringkeep" check
eventually "it takes a large value" carries_large_value six2 six3
