"""A proxy whose every move a test decides."""

import json
import time
import zlib
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from http.client import HTTPMessage
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread
from typing import Self

from harness import Node, Reply


@dataclass
class Passing:
    node: Node
    method: str
    path: str
    body: bytes | None
    headers: dict[str, str]

    @property
    def is_write(self) -> bool:
        return "ringkeep-write-id" in self.headers

    def forward(self, node: Node | None = None) -> Reply:
        return (node or self.node).http(self.method, self.path, self.body, self.headers)

    def forge(self, answer: object) -> Reply:
        """Plays the node, with its clock and a receipt."""
        body, headers = json.dumps(answer).encode(), HTTPMessage()
        headers["Content-Length"] = str(len(body))
        headers["Ringkeep-Clock"] = self.node.http("GET", "/healthz").headers["Ringkeep-Clock"]
        headers["Ringkeep-Receipt"] = f"{self.headers['ringkeep-request-id']} 200 {zlib.crc32(body):08x}"
        return Reply(200, headers, body)


Decide = Callable[[Passing], Reply | None]


def at_writes(*decisions: Decide) -> Decide:
    """One for each of the first writes. All else is passed on."""
    turns = iter(decisions)
    return lambda request: (next(turns, Passing.forward) if request.is_write else Passing.forward)(request)


class Relay(ThreadingHTTPServer):
    """`decide` gives the reply to each request. With None, the connection is closed."""

    request_queue_size = 128

    def __init__(self, node: Node, decide: Decide = Passing.forward) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.node, self.decide = node, decide
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.connections = 0
        self.bytes_a_second: int | None = None

    def __enter__(self) -> Self:
        Thread(target=self.serve_forever, args=[0.01], daemon=True).start()
        return self

    def __exit__(self, *_: object) -> None:
        self.shutdown()
        self.server_close()


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: Relay

    def handle(self) -> None:
        self.server.connections += 1
        with suppress(ConnectionError):
            super().handle()

    def read_body(self, length: int) -> bytes:
        if (rate := self.server.bytes_a_second) is None:
            return self.rfile.read(length)
        pieces = []
        for start in range(0, length, rate // 50):
            pieces.append(self.rfile.read(min(rate // 50, length - start)))
            time.sleep(1 / 50)
        return b"".join(pieces)

    def relay(self) -> None:
        length = self.headers["Content-Length"]
        body = None if length is None else self.read_body(int(length))
        headers = {name.lower(): value for name, value in self.headers.items()}
        reply = self.server.decide(Passing(self.server.node, self.command, self.path, body, headers))
        if reply is None:
            self.close_connection = True
            return
        self.send_response_only(reply.status)
        for name, value in reply.headers.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(reply.body)

    do_GET = do_PUT = do_POST = do_PATCH = do_DELETE = relay
