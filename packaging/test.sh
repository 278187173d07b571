#!/bin/sh
# Unpacks a Debian package (by default, a fresh one) and runs a ring from it, outside the checkout.
# PORT is the first of nine free ports.
set -eu
package=$(realpath "${1:-$("$(dirname "$0")/build-deb.sh")}")
port=${PORT:-17400}
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"
dpkg-deb --extract "$package" root
PATH=$work/root/usr/bin:$PATH

mkfifo output
timeout 60 ringkeep dev --nodes 3 --base-port "$port" >output &
ring=$!
trap 'kill "$ring"; wait; rm -rf "$work"' EXIT
grep -q '^ready' output
ringkeep put --node "http://127.0.0.1:$port" greeting hello
[ "$(ringkeep get --node "http://127.0.0.1:$((port + 6))" greeting)" = hello ]

# The shipped configuration parses, and says what it lacks.
ringkeep node --config root/etc/ringkeep/node.toml --data empty 2>&1 | grep -q -- '--join ADDR'
echo "$package works"
