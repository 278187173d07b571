#!/bin/sh
# Builds the package that subscribes a machine to the repository at URL: build.sh OUTPUT URL GPG_KEY VERSION MAINTAINER
set -eu
umask 022
output=$1 url=$2 key=$3 version=$4 maintainer=$5
here=$(dirname "$0")
site=${url#*://} && site=${site%%[:/]*}
stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT
chmod 755 "$stage"
(cd "$stage" && mkdir -p etc/apt/keyrings usr/share/lintian/overrides etc/apt/sources.list.d etc/apt/preferences.d \
    etc/apt/apt.conf.d)

chooser=/usr/libexec/ringkeep-apt-source/choose-release
units=$stage/usr/lib/systemd/system
install -D -t "$stage${chooser%/*}" "$here/choose-release" "$here/upgrade"
install -D -m 644 -t "$units" "$here/ringkeep-upgrade.service" "$here/ringkeep-upgrade.timer"
mkdir "$units/timers.target.wants"
ln -s ../ringkeep-upgrade.timer "$units/timers.target.wants"
install -D -t "$stage/DEBIAN" "$here/postinst" "$here/postrm"
gpg --export "$key" >"$stage/etc/apt/keyrings/ringkeep.gpg"
cat >"$stage/etc/apt/sources.list.d/ringkeep.sources" <<SOURCES
Types: deb
URIs: $url
Suites: staged/
Signed-By: /etc/apt/keyrings/ringkeep.gpg
SOURCES
cat >"$stage/etc/apt/preferences.d/ringkeep" <<PREFERENCES
Explanation: The archive supplies this package and the release that 00-ringkeep-release names, and can replace no other.
Package: ringkeep-apt-source
Pin: release o=Ringkeep
Pin-Priority: 500

Package: *
Pin: release o=Ringkeep
Pin-Priority: -1
PREFERENCES
cat >"$stage/etc/apt/apt.conf.d/52ringkeep" <<CONFIGURATION
Unattended-Upgrade::Origins-Pattern:: "origin=Ringkeep,site=$site";
// ringkeep-upgrade.timer installs releases, as the lists may be a day old by now, and show one that was withdrawn.
Unattended-Upgrade::Package-Blacklist:: "ringkeep\$";
APT::Periodic::Update-Package-Lists "1";
APT::Periodic::Unattended-Upgrade "1";
APT::Update::Post-Invoke-Success:: "[ ! -x $chooser ] || $chooser";
CONFIGURATION
(cd "$stage" && find etc -type f | sed 's|^|/|' >DEBIAN/conffiles)
"$here/../deb-notes.sh" "$stage/usr/share/doc/ringkeep-apt-source" "$version" "$maintainer"
echo "ringkeep-apt-source: package-installs-apt-preferences *" >"$stage/usr/share/lintian/overrides/ringkeep-apt-source"
cat >"$stage/DEBIAN/control" <<CONTROL
Package: ringkeep-apt-source
Version: $version
Architecture: all
Maintainer: $maintainer
Depends: ca-certificates, unattended-upgrades
Section: admin
Priority: optional
Description: unattended upgrades of Ringkeep
 Adds the signed repository at $url,
 and installs its releases of Ringkeep in stages, one at a time.
CONTROL
dpkg-deb -Zxz --root-owner-group --build "$stage" "$output" >/dev/null
