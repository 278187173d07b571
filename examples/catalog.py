#!/usr/bin/env python3
"""A small catalog service on Ringkeep, with the standard library alone. docs/website.md explains it.

    examples/catalog.py 8080 http://127.0.0.1:7400 http://127.0.0.1:7403

GET /books/ID and GET /isbn/ISBN give a record. PATCH /books/ID sets the fields of its JSON body.
POST /loans/ID counts a loan.
"""

import hashlib
import http.client
import json
import os
import random
import sys
import time
import uuid
import zlib
from collections.abc import Iterator
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any
from urllib.parse import quote, unquote, unquote_to_bytes, urlsplit

Book = dict[str, Any]
REPLY_SECONDS = 2
# Together, these are within the 30 s for which an idempotency key holds.
PATIENCE_SECONDS = 20
FENCE_SECONDS = 5
# A node that honours keys says so in its reply to any request that has one.
ASK_ABOUT_KEYS = {"Idempotency-Key": "?"}
# A fence that names no node, so that each refuses the write and tells its clock.
VOID = "0.0"


class UnavailableError(Exception):
    """No node gave an answer that can be believed. An edit may or may not have been made."""


class WrongKindError(ValueError):
    """The key holds text, and not a set."""


@dataclass
class Reply:
    status: int
    etag: str
    body: bytes
    takes_keys: bool


class Patience:
    """The monotonic clock stands still while the machine sleeps, and the wall clock can be set back."""

    def __init__(self) -> None:
        self.steady, self.wall = time.monotonic(), time.time()

    def lasts(self) -> bool:
        return max(time.monotonic() - self.steady, time.time() - self.wall) < PATIENCE_SECONDS


class Clocks:
    """The nodes' clocks. A proxy may hold a write until its key is forgotten, so it must be void by then."""

    def __init__(self) -> None:
        self.readings: dict[str, tuple[int, float]] = {}

    def recent(self) -> dict[str, tuple[int, float]]:
        oldest = time.monotonic() - 2 * FENCE_SECONDS
        return {run: (millis, at) for run, (millis, at) in self.readings.items() if at > oldest}

    def note(self, run: str, millis: str) -> None:
        self.readings = {**self.recent(), run: (int(millis), time.monotonic())}

    def fence(self) -> str:
        """A node that it doesn't name refuses the write, and tells its clock. Either clock may be slewed."""
        until = time.monotonic() + FENCE_SECONDS
        ends = {run: millis + (until - at) * 1000 * 11 / 13 for run, (millis, at) in self.recent().items()}
        return ",".join(f"{run}.{int(end)}" for run, end in ends.items()) or VOID


def attempts() -> Iterator[None]:
    patience = Patience()
    while patience.lasts():
        yield
        time.sleep(random.uniform(0, 0.1))
    raise UnavailableError


def verified(response: http.client.HTTPResponse, request_id: str) -> Reply | None:
    """The node's answer to that request. A proxy can make up any status, and a cache can repeat one."""
    body, takes_keys = response.read(), "Ringkeep-Idempotency" in response.headers
    match response.headers.get("Ringkeep-Receipt", "").split():
        case [asked, status, crc, *version]:
            is_whole = (asked, int(crc, 16)) == (request_id, zlib.crc32(body))
            return Reply(int(status), f'"{"".join(version[:1])}"', body, takes_keys) if is_whole else None
        # A node of 0.3.0 gives no receipt. This tells its replies from pages, though not from a cache's.
        case [] if response.headers.get("Content-Security-Policy") == "default-src 'none'; sandbox":
            return Reply(response.status, response.headers.get("ETag", "").removeprefix("W/"), body, False)
    return None


def path_of(key: str, route: str = "keys") -> str:
    return route + "/" + quote(key, safe="")


class Archive:
    def __init__(self, nodes: list[str]) -> None:
        self.nodes = [urlsplit(node) for node in nodes]
        self.current = 0
        self.clocks = Clocks()

    def send(self, method: str, path: str, body: bytes | None = None, **guards: str) -> Reply | None:
        """One try. `None` means no answer, and the next try goes to the next node."""
        index = self.current
        node = self.nodes[index]
        kind = http.client.HTTPSConnection if node.scheme == "https" else http.client.HTTPConnection
        connection = kind(node.netloc, timeout=REPLY_SECONDS)
        # A proxy may tidy the path into another key's.
        guards["Ringkeep-Key-Id"] = hashlib.sha256(unquote_to_bytes(path.partition("/")[2])).hexdigest()[:32]
        if method != "GET" and "Idempotency-Key" in guards:
            guards.setdefault("Ringkeep-Until", self.clocks.fence())
        guarded = [method, *sorted(f"{name.lower()}:{value}" for name, value in guards.items()), ""]
        checksum = zlib.crc32("\n".join(guarded).encode() + (body or b""))
        request_id = uuid.uuid4().hex
        headers = {**guards, "Ringkeep-Request-Id": request_id, "Ringkeep-Checksum": f"{checksum:08x}"}
        if token := os.environ.get("RINGKEEP_TOKEN"):
            headers["Authorization"] = f"Bearer {token}"
        try:
            connection.request(method, node.path.rstrip("/") + "/v1/" + path, body, headers)
            response = connection.getresponse()
            if reply := verified(response, request_id):
                run, _, millis = response.headers.get("Ringkeep-Clock", "").partition(".")
                if run:
                    self.clocks.note(run, millis)
                code = json.loads(reply.body)["code"] if reply.status >= 400 else None
                # The 404 of a wrong path says nothing about the key.
                if reply.status in (200, 201, 204, 412) or code == "no_such_key":
                    return reply
                is_misrouted = reply.status == 404 or code == "other_key"
                if reply.status <= 501 and reply.status != 500 and not is_misrouted:
                    error = WrongKindError if code == "wrong_kind" else ValueError
                    raise error(reply.body.decode())
                # Only its clock was lacking, so this node gets the next try too.
                if run not in guards.get("Ringkeep-Until", run):
                    return None
        except (OSError, http.client.HTTPException):
            pass
        finally:
            connection.close()
        self.current = (index + 1) % len(self.nodes)
        return None

    def read(self, path: str) -> Reply:
        return next(reply for _ in attempts() if (reply := self.send("GET", path, None, **ASK_ABOUT_KEYS)))

    def get(self, key: str) -> Reply:
        return self.read(path_of(key))

    def members(self, key: str) -> list[str]:
        """Of a set that fits in one page."""
        return list(json.loads(self.read(path_of(key, "sets")).body)["members"])

    def probe(self, key: str) -> Reply | None:
        """Reads the key itself, as any other may be in a range that is down."""
        try:
            return self.send("GET", path_of(key), None, **ASK_ABOUT_KEYS)
        except WrongKindError:
            return self.send("GET", path_of(key, "sets"), None, **ASK_ABOUT_KEYS)

    def write_once(self, method: str, key: str, body: bytes, **guards: str) -> Reply | None:
        """Sends it again, if it has an idempotency key, until some node answers."""
        patience, tries = Patience(), attempts()
        is_void = "Idempotency-Key" in guards and not self.clocks.recent()
        reply = self.send(method, path_of(key), body, **guards, **{"Ringkeep-Until": VOID} if is_void else {})
        # That try can't take effect, so this one is no repeat.
        if reply is None and is_void and self.clocks.recent():
            reply = self.send(method, path_of(key), body, **guards)
        while reply is None and "Idempotency-Key" in guards:
            next(tries)
            # The next node may run 0.3.0, which would take the write for a new one.
            if probe := self.probe(key):
                if not (probe.takes_keys and patience.lasts()):
                    break
                reply = self.send(method, path_of(key), body, **guards)
        return reply

    def patch(self, key: str, change: dict[str, Any]) -> dict[str, Any]:
        name = {"Idempotency-Key": uuid.uuid4().hex}
        if reply := self.write_once("PATCH", key, json.dumps(change).encode(), **name):
            return dict(json.loads(reply.body))
        raise UnavailableError

    def replace(self, key: str, old: Reply, value: bytes) -> bool:
        """Writes only over `old`, and says whether it did."""
        condition = {"If-Match": old.etag} if old.status == 200 else {"If-None-Match": "*"}
        name = {"Idempotency-Key": uuid.uuid4().hex} if old.takes_keys else {}
        reply = self.write_once("PUT", key, value, **name, **condition)
        # Without a key even a 412 is no answer, as a proxy may have sent the write twice.
        if reply is None or (reply.status == 412 and not (name and reply.takes_keys)):
            raise UnavailableError
        return reply.status != 412


def look_up(archive: Archive, key: str) -> Book | None:
    reply = archive.get(key)
    return json.loads(reply.body) if reply.status == 200 else None


def look_up_isbn(archive: Archive, isbn: str) -> Book | None:
    """An entry names every book that has had the ISBN, so the records have the last word."""
    try:
        keys = archive.members(f"isbn/{isbn}")
    except WrongKindError:
        keys = archive.get(f"isbn/{isbn}").body.decode().splitlines()
    books = (look_up(archive, key) for key in keys)
    return next((book for book in books if book and isbn in book.get("isbn_13", [])), None)


def index(archive: Archive, entry: str, key: str) -> None:
    """An entry from before the ring had sets is text, with one key a line."""
    try:
        archive.patch(entry, {"add": [key]})
    except WrongKindError:
        for _ in attempts():
            old = archive.get(entry)
            keys = old.body.decode().splitlines()
            if key in keys or archive.replace(entry, old, "\n".join([*keys, key]).encode()):
                break


def edit(archive: Archive, key: str, fields: Book) -> Book:
    """Sets the fields once, whatever other editors and the nodes do meanwhile."""
    # The index goes first: a crash then leaves a spare entry, and never a book that can't be found.
    for isbn in fields.get("isbn_13", []):
        index(archive, f"isbn/{isbn}", key)
    for _ in attempts():
        old = archive.get(key)
        book: Book = json.loads(old.body) if old.status == 200 else {}
        book = {**book, **fields, "revision": book.get("revision", 0) + 1}
        if archive.replace(key, old, json.dumps(book).encode()):
            break
    return book


class Handler(BaseHTTPRequestHandler):
    archive: Archive

    def find(self) -> Book | None:
        path = unquote(self.path.partition("?")[0], errors="strict")
        if self.command == "GET" and path.startswith("/isbn/"):
            return look_up_isbn(self.archive, path.removeprefix("/isbn/"))
        if self.command == "POST" and path.startswith("/loans/"):
            return {"loans": self.archive.patch(path, {"increment": 1})["value"]}
        if self.command == "POST" or not path.startswith("/books/"):
            return None
        if self.command == "GET":
            return look_up(self.archive, path)
        length = int(self.headers.get("Content-Length", 0))
        fields = json.loads(self.rfile.read(length)) if 0 < length < 1 << 16 else None
        if not isinstance(fields, dict):
            raise ValueError("send a JSON object of under 64 KiB")
        isbns = fields.get("isbn_13", [])
        if not isinstance(isbns, list) or not all(isinstance(isbn, str) for isbn in isbns):
            raise ValueError("isbn_13 must be a list of strings")
        return edit(self.archive, path, fields)

    def do_GET(self) -> None:
        try:
            book = self.find()
            status, body = (404, {"error": "no such book"}) if book is None else (200, book)
        except UnavailableError:
            status, body = 503, {"error": "the archive did not answer"}
        except ValueError as error:
            status, body = 400, {"error": str(error)}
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
    Handler.archive = Archive(sys.argv[2:])
    ThreadingHTTPServer(("127.0.0.1", int(sys.argv[1])), Handler).serve_forever()
