#!/bin/sh
# Runs a binary that counts its branches through the usual workloads, and writes their profile: train.sh BINARY PROFILE
#
# It needs the llvm-profdata of rustc's own LLVM, from `rustup component add llvm-tools` or named in LLVM_PROFDATA.
set -eu
binary=$(realpath "$1") profile=$(realpath -m "$2")
cd "$(dirname "$0")/.."
merge=${LLVM_PROFDATA:-$(rustc --print target-libdir)/../bin/llvm-profdata}
command -v "$merge" >/dev/null || { echo "$merge is missing; see the top of $0, or set TRAIN=no" >&2 && exit 2; }
counts=$(mktemp -d)
trap 'rm -rf "$counts"' EXIT

train() {
    name=$1 weight=$2 && shift 2
    # %c keeps the counts in the file, as the load tool kills its nodes.
    LLVM_PROFILE_FILE="$counts/raw/%p%c.profraw" cargo run --locked --release -q -p ringkeep-load -- \
        bench "$@" --binary "$binary" --dir "$counts" >/dev/null
    "$merge" merge -o "$counts/$name.profdata" "$counts/raw"
    rm -r "$counts/raw"
    inputs="${inputs:-} --weighted-input=$weight,$counts/$name.profdata"
}

# A volunteer's node does little, and that little would otherwise pass for cold.
train internet 20 wan --nodes 40 --keys 10000 --rate 400 --seconds 30
train redis 1 throughput --fixed --rate 10000 --keys 20000
train http 2 throughput --fixed --rate 5000 --keys 20000 --protocol http
# shellcheck disable=SC2086 # It is a list of words.
"$merge" merge -o "$profile" $inputs
