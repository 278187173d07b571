#!/bin/sh
# Keeps a signed apt repository in FOLDER, which any web server can serve at URL. Needs apt-utils, gpg and jq.
# It also writes FOLDER/ringkeep-apt-source.deb, which subscribes a volunteer's machine. See docs/releasing.md.
set -eu
umask 022
fail() { echo "$*" >&2 && exit 2; }
[ $# -ge 4 ] || fail "usage: $0 FOLDER URL GPG_KEY ACTION
  PACKAGE...               offers a new release to 1% of the machines
  --promote [SUBSCRIBERS]  offers it to 10%, and then to all, unless \`ringkeep ring\` shows that it loses nodes
  --withdraw VERSION       offers it to no more machines"
folder=$1 url=${2%/} key=$3
shift 3
here=$(dirname "$0")
printf %s "$url" | grep -Eqx 'https?://[A-Za-z0-9.-]+(:[0-9]+)?(/[A-Za-z0-9._~/-]*)?' ||
    fail "$url is not a URL such as https://archive.example.org/apt"
gpg --list-secret-keys "$key" >/dev/null
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir -p "$folder/pool" "$folder/staged"

# Lines of "VERSION PERCENT", for the releases that not everyone is offered.
shares=$work/shares
touch "$folder/shares"
cp "$folder/shares" "$shares"
set_share() {
    awk -v version="$1" -v share="$2" '$1 "" != version; END { if (share < 100) print version, share }' \
        "$shares" >"$shares.new"
    mv "$shares.new" "$shares"
    echo "$1 is offered to $2% of the machines." >"$work/report"
}
under_way() { awk '$2 > 0' "$shares"; }
published() { find "$folder/pool" -name "ringkeep_$1_*.deb"; }
# shellcheck disable=SC2016 # These are dpkg's variables.
place_of() { echo "$folder/pool/$(dpkg-deb --show --showformat '${Package}_${Version}_${Architecture}.deb' "$1")"; }

add() {
    for package; do
        [ "$(dpkg-deb --field "$package" Package)" = ringkeep ] || fail "$package is no package of Ringkeep"
        if [ -e "$(place_of "$package")" ] && ! cmp -s "$package" "$(place_of "$package")"; then
            fail "$(place_of "$package") exists with other contents, and apt would not fetch it again; raise the version"
        fi
        version=$(dpkg-deb --field "$package" Version)
        # A new repository has no subscribers to spare.
        if [ -n "$(published '*')" ] && [ -z "$(published "$version")" ]; then
            other=$(under_way | cut -d ' ' -f 1)
            [ "${other:-$version}" = "$version" ] || fail "$other has yet to reach everyone; promote or withdraw it first"
            set_share "$version" 1
        fi
    done
    # First, so that a run which is cut short leaves no package that passes for promoted.
    cp "$shares" "$folder/shares"
    for package; do install -m 644 "$package" "$(place_of "$package")"; done
}

promote() {
    under_way >"$work/release"
    read -r version share <"$work/release" || fail "no release is under way"
    echo "${1:-1}" | grep -Eqx '[1-9][0-9]*' || fail "$1 is not a number of subscribers"
    # It exits 4 when it has printed a ring with an outage.
    ringkeep ring --json >"$work/ring" || [ $? = 4 ] || fail "the ring can't be read, so $version stays at $share%"
    objections=$(jq -r --arg version "$version" --argjson share "$share" --argjson subscribers "${1:-null}" \
        -f "$here/objections.jq" "$work/ring")
    [ -z "$objections" ] || { printf '%s\n' "$version stays at $share%:" "$objections" >&2 && exit 4; }
    set_share "$version" $((share * 10))
}

withdraw() {
    if ! echo "${1:-}" | grep -Eqx '[0-9][A-Za-z0-9.+~-]*' || [ -z "$(published "$1")" ]; then
        fail "name a version that is published"
    fi
    # Its machines take the next release at once, and these would be all of them.
    cut -d ' ' -f 1 "$shares" | grep -Fqx "$1" || fail "$1 has reached everyone; publish its fix, which goes in stages"
    set_share "$1" 0
}

# Signs the index on standard input: sign NEW_FOLDER [SUITE]
sign() {
    mkdir "$1"
    cat >"$1/Packages"
    apt-ftparchive -o APT::FTPArchive::Release::Origin=Ringkeep -o APT::FTPArchive::Release::Label=Ringkeep \
        -o APT::FTPArchive::Release::Suite="${2:-}" release "$1" >"$work/Release"
    gpg --local-user "$key" --clearsign --output "$1/InRelease" "$work/Release"
}

echo "No release has changed its share." >"$work/report"
case $1 in
--promote) shift && promote "$@" ;;
--withdraw) shift && withdraw "$@" ;;
*) add "$@" ;;
esac

# Each run has a later version, so a key whose life was extended reaches the volunteers.
stamp=$(date -u +%Y%m%d.%H%M%S.%N)
source=$folder/pool/ringkeep-apt-source_${stamp}_all.deb
maintainer=$(dpkg-deb --field "$(published '*' | sort -V | tail -n 1)" Maintainer)
"$here/apt-source/build.sh" "$source" "$url" "$key" "$stamp" "$maintainer"

(cd "$folder" && apt-ftparchive packages pool) >"$work/Packages"
awk 'FILENAME == ARGV[1] { shares[$1] = $2; next }
    { print }
    $1 == "Package:" { package = $2 }
    $1 == "Version:" && package == "ringkeep" { print "Ringkeep-Share:", ($2 in shares ? shares[$2] : 100) }' \
    "$shares" "$work/Packages" | sign "$work/staged" staged/
# Machines that subscribed before there were stages read this index, and would take any release in it.
awk -v RS= -v ORS='\n\n' '/^Package: ringkeep-apt-source\n/' "$work/Packages" | sign "$work/top"
cp "$source" "$work/top/ringkeep-apt-source.deb"
mv "$work"/top/* "$shares" "$folder"
mv "$work"/staged/* "$folder/staged"
cat "$work/report"
echo "Serve $folder at $url, and send volunteers $url/ringkeep-apt-source.deb"
