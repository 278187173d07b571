#!/bin/sh
# Unpacks a Debian package (by default, a fresh one) and runs a ring from it, outside the checkout.
# A package for another architecture runs under qemu-user-static. PORT is the first of nine free ports. Needs lintian.
set -eu
package=$(realpath "${1:-$("$(dirname "$0")/build-deb.sh")}")
port=${PORT:-17400}
work=$(mktemp -d)
nodes=
# shellcheck disable=SC2086 # A list of process IDs.
trap 'kill $nodes 2>/dev/null || true; wait; rm -rf "$work"' EXIT
cd "$work"
dpkg-deb --extract "$package" root
case $(dpkg-deb --field "$package" Architecture) in
"$(dpkg --print-architecture)") emulator="env" ;;
arm64) emulator=qemu-aarch64-static ;;
amd64) emulator=qemu-x86_64-static ;;
esac
ringkeep() { "$emulator" root/usr/bin/ringkeep "$@"; }

ringkeep init --data node0 --replicas 3 >/dev/null
ringkeep invite --data node0 --out invitation >/dev/null
for index in 0 1 2; do
    # The seed goes by name, since a static binary brings its own resolver.
    "$emulator" root/usr/bin/ringkeep node --data "node$index" --host "host$index" --log error --resp off \
        --http "127.0.0.1:$((port + 3 * index))" --listen "127.0.0.1:$((port + 3 * index + 2))" \
        --invite invitation --join "localhost:$((port + 2))" &
    nodes="$nodes $!"
done
export RINGKEEP_NODE="127.0.0.1:$port"
tries=0
until ringkeep check --json 2>/dev/null | grep '"ok":true' | grep -q '"nodes":3'; do
    [ $((tries += 1)) -lt 90 ] || { ringkeep check; exit 1; }
    sleep 1
done
seq 2000 | sed 's/.*/{"key":"&","value":"value &"}/' | sort >records
ringkeep import <records
ringkeep export --node "127.0.0.1:$((port + 6))" --out backup.zst
ringkeep import --dry-run backup.zst | sort | cmp - records

# The shipped configuration parses, and says what it lacks.
ringkeep node --config root/usr/share/ringkeep/node.toml --data empty 2>&1 | grep -q -- '--join ADDR'
# No file of the package is one that an upgrade could ask about.
[ -z "$(dpkg-deb --ctrl-tarfile "$package" | tar --list | grep conffiles)$(find root/etc -type f)" ]
# The manual has the files that it tells operators to use.
ls root/usr/share/doc/ringkeep/alerts.yml root/usr/share/doc/ringkeep/dashboard.json >/dev/null
lintian --fail-on error,warning "$package"
echo "$package works"
