#!/usr/bin/env python3
"""Keeps an SQLite full-text index in step with a ring. docs/changes.md explains it.

    examples/search.py index.db follow --prefix /books/ http://127.0.0.1:7400 http://127.0.0.1:7403
    examples/search.py index.db find kokoro soseki

The first run reads every record. A reply and its cursor are saved together, so a kill loses nothing.
"""

import argparse
import base64
import hashlib
import http.client
import json
import os
import sqlite3
import sys
import time
import urllib.error
import urllib.request
from typing import Any

WAIT_SECONDS = 10
REFUSALS = set(range(400, 500)) - {429}
SCHEMA = """
PRAGMA journal_mode = WAL;
CREATE TABLE IF NOT EXISTS cursors (prefix TEXT PRIMARY KEY, cursor TEXT);
CREATE TABLE IF NOT EXISTS records (number INTEGER PRIMARY KEY, id TEXT UNIQUE, key BLOB);
CREATE VIRTUAL TABLE IF NOT EXISTS words USING fts5(body);
"""


def unpack(blob: str | dict[str, Any]) -> bytes:
    if isinstance(blob, str):
        return blob.encode()
    if "set_members" in blob:
        return b" ".join(map(unpack, blob["set_members"]))
    return base64.b64decode(blob["base64"])


def drop(db: sqlite3.Connection, first: str, last: str, prefix: bytes) -> None:
    """Removes the records whose IDs lie in a span."""
    among = "FROM records WHERE id BETWEEN ? AND ? AND substr(key, 1, ?) = ?"
    bounds = (first, last, len(prefix), prefix)
    db.execute(f"DELETE FROM words WHERE rowid IN (SELECT number {among})", bounds)
    db.execute(f"DELETE {among}", bounds)


def apply(db: sqlite3.Connection, prefix: str, reply: dict[str, Any]) -> None:
    with db:
        for span in reply["reread"]:
            drop(db, span["first"], span["last"], prefix.encode())
        for change in reply["changes"]:
            key = unpack(change["key"])
            key_id = hashlib.sha256(key).hexdigest()[:32]
            drop(db, key_id, key_id, key)
            if not change.get("deleted"):
                number = db.execute("INSERT INTO records (id, key) VALUES (?, ?)", (key_id, key)).lastrowid
                text = unpack(change["value"]).decode(errors="replace")
                db.execute("INSERT INTO words (rowid, body) VALUES (?, ?)", (number, text))
        db.execute("REPLACE INTO cursors VALUES (?, ?)", (prefix, reply["cursor"]))


class NoRedirects(urllib.request.HTTPRedirectHandler):
    """Python would follow one with a GET that has no cursor, and so skip every change up to now."""

    def redirect_request(self, *_: object, **__: object) -> None:
        return None


def ask(nodes: list[str], body: dict[str, object], served: set[str]) -> Any:
    """Stays with one node for as long as it answers, since that node has the next changes ready."""
    headers = {"Content-Type": "application/json"}
    if token := os.environ.get("RINGKEEP_TOKEN"):
        headers["Authorization"] = f"Bearer {token}"
    opener = urllib.request.build_opener(NoRedirects)
    while True:
        request = urllib.request.Request(f"{nodes[0]}/v1/changes", json.dumps(body).encode(), headers)
        try:
            with opener.open(request, timeout=2 * WAIT_SECONDS) as response:
                served.add(nodes[0])
                return json.load(response)
        except (OSError, http.client.HTTPException, ValueError) as error:
            # A spare node's refusal ends nothing, as it may only be too old for the feed.
            is_spare = served and nodes[0] not in served
            if isinstance(error, urllib.error.HTTPError) and error.code in REFUSALS and not is_spare:
                sys.exit(f"{nodes[0]} refused: {error.read()!r}")
            print(f"{nodes[0]}: {error!r}", file=sys.stderr)
        nodes.append(nodes.pop(0))
        time.sleep(0.5)


def follow(db: sqlite3.Connection, prefix: str, nodes: list[str]) -> None:
    turn_at, was_lagging, served = 0.0, False, set[str]()
    while True:
        saved = db.execute("SELECT cursor FROM cursors WHERE prefix = ?", (prefix,)).fetchone()
        cursor = saved[0] if saved else "all"
        # Each cursor is saved together with its changes, so it is always that of the last reply applied.
        reply = ask(
            nodes, {"cursor": cursor, "continues": True, "prefix": prefix, "wait": WAIT_SECONDS}, served
        )
        apply(db, prefix, reply)
        # A node that is cut off still answers, so another may have what lags.
        if reply["lagging"] and (not was_lagging or time.monotonic() >= turn_at):
            print(f"{nodes[0]}: some changes are held up", file=sys.stderr)
            nodes.append(nodes.pop(0))
            turn_at = time.monotonic() + WAIT_SECONDS
        was_lagging = bool(reply["lagging"])


def find(db: sqlite3.Connection, words: list[str]) -> None:
    query = " ".join('"' + word.replace('"', '""') + '"' for word in words)
    found = "SELECT key FROM words JOIN records ON number = words.rowid WHERE words MATCH ? ORDER BY rank"
    for (key,) in db.execute(found, (query,)):
        print(json.dumps(key.decode(errors="replace")))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("index")
    commands = parser.add_subparsers(dest="command", required=True)
    following = commands.add_parser("follow")
    following.add_argument("--prefix", default="")
    following.add_argument("nodes", nargs="+")
    commands.add_parser("find").add_argument("words", nargs="+")
    args = parser.parse_args()
    db = sqlite3.connect(args.index)
    db.executescript(SCHEMA)
    if args.command == "follow":
        follow(db, args.prefix, args.nodes)
    else:
        find(db, args.words)


if __name__ == "__main__":
    main()
