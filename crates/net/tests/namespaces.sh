#!/bin/bash
# Sourced by the tests that run real nodes on networks made of namespaces.

declare -a extra_tools
patience=90
ringkeep=$(realpath "${1:-target/release/ringkeep}")
for tool in ip nft curl "${extra_tools[@]}"; do
    command -v "$tool" >/dev/null || { echo "this test needs $tool" >&2; exit 2; }
done

# With a network, mounts and processes of its own, the test reaches nothing else and leaves nothing behind.
if [[ $$ != 1 ]]; then
    exec unshare --net --mount --pid --fork --mount-proc --kill-child "$0" "$ringkeep" "${@:2}"
fi
mount -t tmpfs none /run
mkdir /run/test
cd /run/test || exit

on() { ip netns exec "$@"; }

fail() {
    tail -n 15 ./*.log
    echo "FAILED: $1" >&2
    exit 1
}

eventually() {
    local what=$1 deadline=$((SECONDS + patience))
    shift
    until "$@" >last.log 2>&1; do
        ((SECONDS < deadline)) || fail "$what"
        sleep 0.5
    done
    echo "ok: $what"
}

machine() {
    ip netns add "$1"
    ip -n "$1" link set lo up
    on "$1" sysctl -q net.ipv6.conf.default.accept_dad=0
}

# Arguments: the machine, its interface, the network, and its addresses.
plug() {
    local address
    ip link add "$1-$2" type veth peer name "$2" netns "$1"
    ip link set "$1-$2" master "$3" up
    ip -n "$1" link set "$2" up
    for address in "${@:4}"; do
        ip -n "$1" address add "$address" dev "$2"
    done
}

# Arguments: the machine, and the node's own flags.
start() {
    ip netns exec "$1" "$ringkeep" node --data "$1" --host "$1" --invite ring.invite "${@:2}" >>"$1.log" 2>&1 &
}

http() { on "$1" curl --fail --silent --show-error --max-time 15 "${@:3}" "http://127.0.0.1:7400$2"; }

# Whether the first public node counts a member at this address.
has_member_at() { http public1 /v1/status | grep -F "\"$1\""; }

# A value far too long for datagrams goes in through one node and comes out through another.
carries_large_value() {
    head -c 1048576 /dev/urandom >value
    http "$1" /v1/keys/large -X PUT --data-binary @value && http "$2" /v1/keys/large | cmp - value
}
