#!/bin/sh
# Builds static binaries and Debian packages into dist/, for the architectures named: amd64, arm64 or by default both.
#
# This machine's own is built twice, the second time by the profile of a training run (train.sh). TRAIN=no skips that.
# The one that is not this machine's needs `rustup target add`, a cross compiler and an emulator. For arm64 on Debian:
#   rustup target add aarch64-unknown-linux-gnu
#   apt install gcc-aarch64-linux-gnu libc6-dev-arm64-cross qemu-user-static
set -eu
cd "$(dirname "$0")/.."
[ $# -gt 0 ] || set -- amd64 arm64
profile=${PROFILE:-dist}
mkdir -p dist
build() {
    # shellcheck disable=SC2086 # CARGO_FLAGS is a list of words.
    cargo build --locked --profile "$profile" --target "$target" ${CARGO_FLAGS:-} \
        --config "target.$target.linker = '$cpu-linux-gnu-gcc'" \
        --config "target.$target.rustflags = ['-Ctarget-feature=+crt-static', '-Cstrip=symbols', $1]"
}
for architecture; do
    case $architecture in
    amd64) cpu=x86_64 ;;
    arm64) cpu=aarch64 ;;
    *) echo "unknown architecture $architecture; give amd64 or arm64" >&2 && exit 2 ;;
    esac
    target=$cpu-unknown-linux-gnu
    binary=${CARGO_TARGET_DIR:-target}/$target/$profile/ringkeep
    guide=
    if [ "${TRAIN:-yes}" != no ] && [ "$cpu" = "$(uname -m)" ]; then
        # Counts that survive a kill can't include the profiles of values.
        build "'-Cprofile-generate', '-Cllvm-args=-runtime-counter-relocation', '-Cllvm-args=-disable-vp'"
        packaging/train.sh "$binary" "dist/$architecture.profdata"
        guide="'-Cprofile-use=$PWD/dist/$architecture.profdata', '-Cllvm-args=-disable-vp'"
    fi
    build "$guide"
    install "$binary" "dist/ringkeep-linux-$architecture"
    packaging/build-deb.sh "dist/ringkeep-linux-$architecture"
done
cd dist && sha256sum ringkeep* >SHA256SUMS
