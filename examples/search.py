#!/usr/bin/env python3
"""Keeps an SQLite full-text index in step with a ring. docs/changes.md explains it.

    pip install ./clients/python
    examples/search.py index.db follow --prefix /books/ http://127.0.0.1:7400 http://127.0.0.1:7403
    examples/search.py index.db find kokoro soseki

The first run reads every record. A reply and its cursor are saved together, so a kill loses nothing.
"""

import argparse
import json
import logging
import os
import sqlite3
import sys

from ringkeep import Changes, Client, RingkeepError, key_id

SCHEMA = """
PRAGMA journal_mode = WAL;
CREATE TABLE IF NOT EXISTS cursors (prefix TEXT PRIMARY KEY, cursor TEXT);
CREATE TABLE IF NOT EXISTS records (number INTEGER PRIMARY KEY, id TEXT UNIQUE, key BLOB);
CREATE VIRTUAL TABLE IF NOT EXISTS words USING fts5(body);
"""


def drop(db: sqlite3.Connection, first: str, last: str, prefix: bytes) -> None:
    """Removes the records whose IDs lie in a span."""
    among = "FROM records WHERE id BETWEEN ? AND ? AND substr(key, 1, ?) = ?"
    bounds = (first, last, len(prefix), prefix)
    db.execute(f"DELETE FROM words WHERE rowid IN (SELECT number {among})", bounds)
    db.execute(f"DELETE {among}", bounds)


def apply(db: sqlite3.Connection, prefix: str, page: Changes) -> None:
    with db:
        for span in page.reread:
            drop(db, span.first, span.last, prefix.encode())
        for change in page.changes:
            place = key_id(change.key)
            drop(db, place, place, change.key)
            if change.content is not None:
                row = db.execute("INSERT INTO records (id, key) VALUES (?, ?)", (place, change.key))
                body = change.content if isinstance(change.content, bytes) else b" ".join(change.content)
                text = body.decode(errors="replace")
                db.execute("INSERT INTO words (rowid, body) VALUES (?, ?)", (row.lastrowid, text))
        db.execute("REPLACE INTO cursors VALUES (?, ?)", (prefix, page.cursor))


def follow(db: sqlite3.Connection, prefix: str, nodes: list[str]) -> None:
    logging.basicConfig(level=logging.INFO, format="%(message)s")
    ring = Client(nodes, token=os.environ.get("RINGKEEP_TOKEN"), ca_file=os.environ.get("RINGKEEP_CA_FILE"))
    saved = db.execute("SELECT cursor FROM cursors WHERE prefix = ?", (prefix,)).fetchone()
    try:
        for page in ring.follow(saved[0] if saved else "all", prefix=prefix):
            apply(db, prefix, page)
    except RingkeepError as error:
        sys.exit(f"the nodes refused: {str(error)!r}")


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
    # Only `follow` writes. SQLite refuses at once one of two that set a new index up together.
    if args.command == "follow":
        db.executescript(SCHEMA)
        follow(db, args.prefix, args.nodes)
    elif db.execute("SELECT 1 FROM sqlite_master WHERE name = 'words'").fetchall():
        find(db, args.words)


if __name__ == "__main__":
    main()
