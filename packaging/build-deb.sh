#!/bin/sh
# Builds dist/ringkeep_VERSION_ARCH.deb and prints its path. Needs cargo and dpkg-dev.
# With an argument, it packages that binary rather than building one. build.sh makes the static ones for releases.
# DEB_MAINTAINER is your name and address, as "Name <address>".
set -eu
umask 022
root=$(realpath "$(dirname "$0")/..")
if [ $# -gt 0 ]; then
    binary=$(realpath "$1")
else
    cargo build --profile dist --locked --manifest-path "$root/Cargo.toml" --target-dir "$root/target"
    binary=$root/target/dist/ringkeep
fi
case $(readelf --file-header "$binary") in
*AArch64*) architecture=arm64 cpu=aarch64 ;;
*X86-64*) architecture=amd64 cpu=x86_64 ;;
*) architecture=$(dpkg --print-architecture) cpu= ;;
esac
emulator="env" strip=strip
[ "$architecture" = "$(dpkg --print-architecture)" ] || emulator=qemu-$cpu-static strip=$cpu-linux-gnu-strip
version=$("$emulator" "$binary" --version | cut -d ' ' -f 2)

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
# dpkg-shlibdeps expects the layout of a source package.
stage=$work/debian/ringkeep
install -D --strip --strip-program="$strip" "$binary" "$stage/usr/bin/ringkeep"
install -D -m 644 -t "$stage/lib/systemd/system" "$root/packaging/ringkeep.service"
install -d "$stage/etc/ringkeep"
install -D -m 644 -t "$stage/usr/share/ringkeep" "$root/packaging/node.toml"
install -D -m 644 -t "$stage/usr/share/doc/ringkeep" "$root"/docs/*.*
install -D -m 644 -t "$stage/usr/share/doc/ringkeep/internals" "$root"/docs/internals/*.md
maintainer=${DEB_MAINTAINER:-The Ringkeep project <ringkeep@example.org>}
"$root/packaging/deb-notes.sh" "$stage/usr/share/doc/ringkeep" "$version" "$maintainer"
gzip -9n <"$root/CHANGELOG.md" >"$stage/usr/share/doc/ringkeep/CHANGELOG.md.gz"
install -d "$stage/usr/share/man/man1"
gzip -9n <"$root/packaging/ringkeep.1" >"$stage/usr/share/man/man1/ringkeep.1.gz"
for completion in bash:bash-completion/completions/ringkeep zsh:zsh/vendor-completions/_ringkeep \
    fish:fish/vendor_completions.d/ringkeep.fish; do
    "$emulator" "$binary" completions "${completion%:*}" >"$work/completion"
    install -D -m 644 "$work/completion" "$stage/usr/share/${completion#*:}"
done

install -D -t "$stage/DEBIAN" "$root"/packaging/debian/*
touch "$work/debian/control"
libraries=
if readelf --dynamic "$binary" | grep -q NEEDED; then
    libraries="$(cd "$work" && dpkg-shlibdeps -O debian/ringkeep/usr/bin/ringkeep), "
else
    install -D -m 644 "$root/packaging/lintian-overrides" "$stage/usr/share/lintian/overrides/ringkeep"
fi
(cd "$stage" && find lib usr -type f -exec md5sum {} + >DEBIAN/md5sums)
cat >"$stage/DEBIAN/control" <<CONTROL
Package: ringkeep
Version: $version
Architecture: $architecture
Maintainer: $maintainer
Installed-Size: $(du -sk "$stage" | cut -f 1)
Depends: ${libraries#shlibs:Depends=}passwd
Section: database
Priority: optional
Description: self-organizing, linearizable key-value store on a Chord ring
 Runs a node of a peer-to-peer ring, in which any node takes a get, put or
 delete for any key, over HTTP or the Redis protocol.
CONTROL

package=$root/dist/ringkeep_${version}_$architecture.deb
mkdir -p "$root/dist"
dpkg-deb -Zxz --root-owner-group --build "$stage" "$package" >&2
echo "$package"
