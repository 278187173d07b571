#!/bin/bash
# Four servers can't reach seven others, while the rest reach all. Two of the four can make no new flows either.
#
# Usage, as root: crates/net/tests/crowding.sh [path to ringkeep]
# Needs ip, nft, curl and jq.
set -euo pipefail

extra_tools=(jq)
# shellcheck source=crates/net/tests/namespaces.sh
. "$(dirname "$0")/namespaces.sh"

counts() { http public1 /v1/check | jq -e ".ok and .nodes == $1"; }
blames_router() { grep -F "table of connections" "$@"; }

ip link add internet up type bridge
"$ringkeep" init --data public1 >/dev/null
"$ringkeep" invite --data public1 --out ring.invite >/dev/null
for number in $(seq 16); do
    machine "public$number"
    plug "public$number" eth internet "203.0.113.$number/24"
    on "public$number" nft 'add table ip line; add chain ip line out { type filter hook output priority filter; }
        add chain ip line in { type filter hook input priority filter; }; add rule ip line out ct state new counter'
    start "public$number" --join 203.0.113.1:7402
done
eventually "sixteen nodes form a ring" counts 16

for number in 3 4 5 6; do
    on "public$number" nft 'add rule ip line out ip daddr 203.0.113.10-203.0.113.16 drop
        add rule ip line in ip saddr 203.0.113.10-203.0.113.16 drop'
done
for number in 3 4; do
    on "public$number" nft add rule ip line out oifname eth ct state new drop
done
# Long enough for each to have hailed strangers twice. Only a node that needs them takes detours.
deadline=$((SECONDS + 150))
while ((SECONDS < deadline)); do
    for number in 3 4 5 6; do http "public$number" "/v1/keys/$RANDOM" -X PUT -d value >/dev/null 2>&1 || true; done
    sleep 0.1
done
blames_router public[34].log >last.log || fail "a full table is not found"
echo "ok: a full table is found"
if blames_router public[56].log; then fail "a partial cut passes for a full table"; fi
echo "ok: a partial cut is not taken for one"
