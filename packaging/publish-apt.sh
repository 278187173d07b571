#!/bin/sh
# Adds packages to a signed apt repository in FOLDER, which any web server can serve at URL. Needs apt-utils and gpg.
#
#   packaging/publish-apt.sh FOLDER URL GPG_KEY dist/*.deb
#
# It also writes FOLDER/ringkeep-apt-source.deb, which subscribes a volunteer's machine to unattended upgrades from there.
set -eu
umask 022
[ $# -ge 4 ] || { echo "usage: $0 FOLDER URL GPG_KEY PACKAGE..." >&2 && exit 2; }
folder=$1 url=${2%/} key=$3
shift 3
printf %s "$url" | grep -Eqx 'https?://[A-Za-z0-9.-]+(:[0-9]+)?(/[A-Za-z0-9._~/-]*)?' ||
    { echo "$url is not a URL such as https://archive.example.org/apt" >&2 && exit 2; }
gpg --list-secret-keys "$key" >/dev/null
site=${url#*://} && site=${site%%[:/]*}
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir -p "$folder/pool"

for package; do
    # shellcheck disable=SC2016 # These are dpkg's variables.
    published=$folder/pool/$(dpkg-deb --show --showformat '${Package}_${Version}_${Architecture}.deb' "$package")
    if [ -e "$published" ] && ! cmp -s "$package" "$published"; then
        echo "$published exists with other contents, and apt would not fetch it again; raise the version" >&2 && exit 2
    fi
    install -m 644 "$package" "$published"
done

stage=$work/ringkeep-apt-source
mkdir -p "$stage/DEBIAN" "$stage/usr/share/keyrings" "$stage/etc/apt/sources.list.d" "$stage/etc/apt/preferences.d" \
    "$stage/etc/apt/apt.conf.d"
gpg --export "$key" >"$stage/usr/share/keyrings/ringkeep.gpg"
cat >"$stage/etc/apt/sources.list.d/ringkeep.sources" <<SOURCES
Types: deb
URIs: $url
Suites: ./
Signed-By: /usr/share/keyrings/ringkeep.gpg
SOURCES
cat >"$stage/etc/apt/preferences.d/ringkeep" <<PREFERENCES
Explanation: The archive supplies Ringkeep, and can replace no other package.
Package: ringkeep ringkeep-apt-source
Pin: origin "$site"
Pin-Priority: 500

Package: *
Pin: origin "$site"
Pin-Priority: -1
PREFERENCES
cat >"$stage/etc/apt/apt.conf.d/52ringkeep" <<CONFIGURATION
Unattended-Upgrade::Origins-Pattern:: "origin=Ringkeep,site=$site";
APT::Periodic::Update-Package-Lists "1";
APT::Periodic::Unattended-Upgrade "1";
CONFIGURATION
(cd "$stage" && find etc -type f | sed 's|^|/|' >DEBIAN/conffiles)
# Each run has a later version, so a key whose life was extended reaches the volunteers.
version=$(date -u +%Y%m%d.%H%M%S)
maintainer=$(dpkg-deb --field "$1" Maintainer)
"$(dirname "$0")/deb-notes.sh" "$stage/usr/share/doc/ringkeep-apt-source" "$version" "$maintainer"
mkdir -p "$stage/usr/share/lintian/overrides"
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
 and installs its releases of Ringkeep daily.
CONTROL
dpkg-deb -Zxz --root-owner-group --build "$stage" "$folder/pool/ringkeep-apt-source_${version}_all.deb" >/dev/null

mkdir "$work/index"
(cd "$folder" && apt-ftparchive packages pool) >"$work/index/Packages"
apt-ftparchive -o APT::FTPArchive::Release::Origin=Ringkeep -o APT::FTPArchive::Release::Label=Ringkeep \
    release "$work/index" >"$work/Release"
gpg --local-user "$key" --clearsign --output "$work/index/InRelease" "$work/Release"
cp "$folder/pool/ringkeep-apt-source_${version}_all.deb" "$work/index/ringkeep-apt-source.deb"
mv "$work"/index/* "$folder"
echo "Serve $folder at $url, and send volunteers $url/ringkeep-apt-source.deb"
