#!/usr/bin/env python3
"""A small catalog service on Ringkeep. docs/website.md explains it.

    pip install ./clients/python
    examples/catalog.py 8080 http://127.0.0.1:7400 http://127.0.0.1:7403

GET /books/ID and GET /isbn/ISBN give a record. PATCH /books/ID sets the fields of its JSON body.
POST /merge/ID with {"into": "/books/OTHER"} merges two records. POST /loans/ID counts a loan.
GET /browse/ISBN is for visitors: it is four times as quick, and may be 10 s old.
"""

import json
import os
import random
import sys
import time
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any
from urllib.parse import unquote

from ringkeep import (
    Client,
    ConditionFailedError,
    EditSet,
    OutcomeUnknownError,
    Record,
    RefusedError,
    RingkeepError,
    UnavailableError,
)

Fields = dict[str, Any]
PATIENCE_SECONDS = 20
PAGE_AGE_SECONDS = 10


@dataclass(frozen=True)
class Book:
    """As it was read. A missing one has no version. None is ever deleted, so its revision only rises."""

    key: str
    version: str | None
    fields: Fields

    @property
    def revision(self) -> int:
        return int(self.fields.get("revision", 0))

    @property
    def isbns(self) -> set[str]:
        return set(self.fields.get("isbn_13", []))


def as_book(key: str, record: Record | None) -> Book:
    return Book(key, record.version, json.loads(record.value)) if record else Book(key, None, {})


def attempts() -> Iterator[None]:
    """Without the random wait, crossed merges would undo each other's conditions for ever."""
    end, losses = time.monotonic() + PATIENCE_SECONDS, 0
    while time.monotonic() < end:
        yield
        losses += 1
        time.sleep(random.uniform(0, min(0.05 * losses, 2)))
    raise UnavailableError("other editors kept getting there first")


def look_up(ring: Client, key: str, max_age: int = 0) -> Book:
    """Follows the redirects that merges have left. An edit must allow no age."""
    seen = set[str]()
    while key not in seen:
        seen.add(key)
        book = as_book(key, ring.get(key, max_age=max_age))
        if "redirect" not in book.fields:
            return book
        key = book.fields["redirect"]
    raise ValueError(f"the redirects from {key} form a loop")


def parse_entry(entry: bytes) -> tuple[int, str]:
    """An entry is `REVISION KEY`. One that `ringkeep import --collect` made is the key alone."""
    revision, _, key = entry.decode().partition(" ")
    return (int(revision), key) if revision.isdecimal() else (0, entry.decode())


def look_up_isbn(ring: Client, isbn: str, max_age: int = 0) -> Book | None:
    """An entry may be stale, so the records have the last word."""
    keys = sorted({parse_entry(entry)[1] for entry in ring.members(f"isbn/{isbn}", max_age=max_age)})
    return next((book for key in keys if isbn in (book := look_up(ring, key, max_age)).isbns), None)


def browse(ring: Client, isbn: str) -> Fields:
    """For a page that may be a little old. Old copies can miss a new book, so only a plain read says no."""
    book = look_up_isbn(ring, isbn, PAGE_AGE_SECONDS) or look_up_isbn(ring, isbn)
    return book.fields if book else {}


def save(ring: Client, old: Book, fields: Fields) -> Book:
    """Writes only over `old`. The index goes first, so a crash leaves a spare entry, and no book unlisted."""
    new = Book(old.key, None, fields | {"revision": old.revision + 1})
    entry = f"{new.revision} {new.key}"
    ring.edit_sets(EditSet(f"isbn/{isbn}", add=[entry]) for isbn in new.isbns - old.isbns)
    value = json.dumps(new.fields)
    version = ring.put(new.key, value, if_version=old.version, if_absent=old.version is None)
    return Book(new.key, version, new.fields)


def tidy(ring: Client, isbn: str) -> None:
    """Removes stale entries. It is safe at any time, however long it pauses between its steps.

    An edit that brings the ISBN back makes a later revision than the one read here, and so another entry.
    """
    entries = {entry: parse_entry(entry) for entry in ring.members(f"isbn/{isbn}")}
    keys = list({key for _, key in entries.values()})
    books = {key: as_book(key, record) for key, record in zip(keys, ring.get_many(keys), strict=True)}
    stale = [
        entry
        for entry, (revision, key) in entries.items()
        if books[key].version and revision <= books[key].revision and isbn not in books[key].isbns
    ]
    if stale:
        ring.edit_set(f"isbn/{isbn}", remove=stale)


def tidy_after(ring: Client, isbns: set[str]) -> None:
    """The edit is saved by now, and a stale entry does no harm."""
    with suppress(RingkeepError):
        for isbn in isbns:
            tidy(ring, isbn)


def edit(ring: Client, key: str, fields: Fields) -> Book:
    """Sets the fields once, whatever other editors and the nodes do meanwhile."""
    for _ in attempts():
        old = look_up(ring, key)
        with suppress(ConditionFailedError):
            new = save(ring, old, old.fields | fields)
            break
    tidy_after(ring, old.isbns - new.isbns)
    return new


def merge(ring: Client, loser_key: str, winner_key: str) -> Book:
    """Gives the winner the loser's ISBNs, and then makes the loser a redirect that keeps its old fields.

    Both are read before either is written, and both writes are conditional, so no redirects form a loop.
    """
    for _ in attempts():
        loser, winner = look_up(ring, loser_key), look_up(ring, winner_key)
        if loser.version is None or winner.version is None:
            raise ValueError("both books must exist")
        if loser.key == winner.key:
            break
        with suppress(ConditionFailedError):
            isbns = {"isbn_13": sorted(loser.isbns | winner.isbns)}
            winner = save(ring, winner, winner.fields | isbns)
            save(ring, loser, {"redirect": winner.key, "was": loser.fields})
            tidy_after(ring, loser.isbns)
            break
    return winner


class Handler(BaseHTTPRequestHandler):
    ring: Client

    def read_fields(self) -> Fields:
        length = int(self.headers.get("Content-Length", 0))
        fields = json.loads(self.rfile.read(length)) if 0 < length < 1 << 16 else None
        if not isinstance(fields, dict) or "redirect" in fields:
            raise ValueError("send a JSON object of under 64 KiB, with no `redirect`")
        isbns = fields.get("isbn_13", [])
        if not isinstance(isbns, list) or not all(isinstance(isbn, str) for isbn in isbns):
            raise ValueError("isbn_13 must be a list of strings")
        return fields

    def find(self) -> Fields:
        path = unquote(self.path.partition("?")[0], errors="strict")
        match self.command, *path.split("/", 2):
            case "GET", "", "books", _:
                return look_up(self.ring, path).fields
            case "GET", "", "isbn", isbn:
                book = look_up_isbn(self.ring, isbn)
                return book.fields if book else {}
            case "GET", "", "browse", isbn:
                return browse(self.ring, isbn)
            case "PATCH", "", "books", _:
                return edit(self.ring, path, self.read_fields()).fields
            case "POST", "", "merge", name:
                into = self.read_fields().get("into")
                if not (isinstance(into, str) and into.startswith("/books/")):
                    raise ValueError('send {"into": "/books/ID"}')
                return merge(self.ring, f"/books/{name}", into).fields
            case "POST", "", "loans", _:
                return {"loans": self.ring.increment(path)}
        return {}

    def do_GET(self) -> None:
        try:
            fields = self.find()
            status, body = (200, fields) if fields else (404, {"error": "no such book"})
        except (ValueError, RefusedError) as error:
            status, body = 400, {"error": str(error)}
        except OutcomeUnknownError:
            status, body = 504, {"error": "the change may or may not have been made"}
        except RingkeepError as error:
            self.log_error("%s", error)
            status, body = 503, {"error": "the archive did not answer"}
        self.send_response(status)
        self.send_header("Content-Type", "application/json")
        self.end_headers()
        self.wfile.write(json.dumps(body).encode())

    def do_PATCH(self) -> None:
        self.do_GET()

    def do_POST(self) -> None:
        self.do_GET()


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    token, ca_file = os.environ.get("RINGKEEP_TOKEN"), os.environ.get("RINGKEEP_CA_FILE")
    Handler.ring = Client(sys.argv[2:], token=token, ca_file=ca_file, timeout=2, patience=PATIENCE_SECONDS)
    ThreadingHTTPServer(("127.0.0.1", int(sys.argv[1])), Handler).serve_forever()
