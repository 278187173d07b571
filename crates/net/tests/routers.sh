#!/bin/bash
# Has real nodes ask routers of several habits for their port.
#
# Usage, as root: crates/net/tests/routers.sh [path to ringkeep]
# Needs ip, nft, curl, python3 and miniupnpd (Debian: miniupnpd-nftables).
set -euo pipefail

extra_tools=(miniupnpd python3)
tests=$(realpath "$(dirname "$0")")
# shellcheck source=crates/net/tests/namespaces.sh
. "$tests/namespaces.sh"
patience=30

for network in internet lan; do
    ip link add "$network" up type bridge
done
machine router
plug router wan internet 203.0.113.100/24
plug router lan lan 192.168.1.1/24
on router nft -f - <<'RULES'
table inet filter {
    chain miniupnpd {}
    chain prerouting_miniupnpd {}
    chain postrouting_miniupnpd {}
}
RULES
address=2
for name in home neighbour; do
    machine "$name"
    plug "$name" eth lan "192.168.1.$((address++))/24"
    ip -n "$name" route add default via 192.168.1.1
    "$ringkeep" init --data "$name" >/dev/null
done

# Arguments: the machine, what it must log, and the case.
asks() {
    : >"$1.log"
    ip netns exec "$1" "$ringkeep" node --data "$1" --map-port >"$1.log" 2>&1 &
    node=$!
    eventually "$3" grep -F "$2" "$1.log"
}
stop() {
    kill "$@"
    wait "${@: -1}" || true
}

asks home "no router answered" "with no service, a node says to turn one on"
stop "$node"

mkdir mappings
for habit in plain vague idle-first nat-pmp; do
    ip netns exec router python3 "$tests/router.py" 192.168.1.1 mappings $habit >router.log 2>&1 &
    router=$!
    eventually "a router that is $habit starts" on home curl --fail --silent http://192.168.1.1:5000/
    asks home "the router forwards" "it forwards the port"
    [[ $(cat mappings/{UDP,TCP}-7402) == 192.168.1.2192.168.1.2 ]] || fail "the mappings do nothing"
    if [[ $habit == nat-pmp ]]; then
        rm mappings/*
        sleep 3.5
        [[ -f mappings/UDP-7402 && -f mappings/TCP-7402 ]] || fail "a short lease lapses"
    fi
    first=$node
    asks neighbour "another machine" "a second node is told who has it"
    stop "$node"
    [[ $(echo mappings/*) == "mappings/TCP-7402 mappings/UDP-7402" ]] || fail "it changed the mappings"
    stop "$first"
    [[ -z $(ls mappings) ]] || fail "a node that stops keeps its mappings"
    stop "$router"
done

# The daemon won't serve a documentation address, so it is given another to report. No node uses that one.
cat >pcp.conf <<'CONFIG'
ext_ifname=wan
listening_ip=lan
ext_ip=192.0.1.1
enable_upnp=no
enable_natpmp=yes
uuid=3d3cec3a-8cf0-11e0-98ee-001a6bd2d07b
allow 1024-65535 192.168.1.0/24 1024-65535
CONFIG
on router miniupnpd -d -f pcp.conf >router.log 2>&1 &
eventually "miniupnpd serves only PCP" grep "Listening for NAT-PMP/PCP" router.log
forwards() { on router nft list chain inet filter prerouting_miniupnpd | grep -c 'dnat.*192.168.1' || true; }
# Asks for the UDP port for so many seconds, under the nonce of 0.4.0. Prints the result's code.
ask_as_0_4_0() {
    on home python3 -c 'import socket, struct, sys
router = socket.socket(type=socket.SOCK_DGRAM)
router.settimeout(10)
router.connect(("192.168.1.1", 5351))
v4 = bytes(10) + b"\xff\xff"
head = struct.pack("!BBxxI16s", 2, 1, int(sys.argv[1]), v4 + socket.inet_aton("192.168.1.2"))
router.send(head + struct.pack("!8sIBxxxHH16s", b"Ringkeep", 1, socket.IPPROTO_UDP, 7402, 7402, v4))
print(router.recv(100)[3])' "$1"
}
[[ $(ask_as_0_4_0 3600) == 0 ]] || fail "an earlier release gets no mapping"
asks home "the router forwards" "a node takes over the mapping of an earlier release"
[[ $(ask_as_0_4_0 0) == 2 ]] || fail "anyone can remove a node's mapping"
stop -KILL "$node"
asks home "the router forwards" "a node that crashed renews its mappings"
first=$node
asks neighbour "another machine" "a second node is told who has the port"
stop "$node"
(($(forwards) == 2)) || fail "the router has $(forwards) mappings"
stop "$first"
(($(forwards) == 0)) || fail "a node that stops keeps its mappings"
