#!/bin/sh
# Writes the copyright file and the changelog that Debian asks of every package: deb-notes.sh FOLDER VERSION MAINTAINER
set -eu
install -D -m 644 "$(dirname "$0")/../LICENSE" "$1/copyright"
gzip -9n >"$1/changelog.gz" <<CHANGELOG
$(basename "$1") ($2) stable; urgency=medium

  * See /usr/share/doc/ringkeep/CHANGELOG.md.gz.

 -- $3  $(date -Ru -d "@${SOURCE_DATE_EPOCH:-$(date +%s)}")
CHANGELOG
