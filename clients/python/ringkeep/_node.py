"""One exchange with one address, which may be a proxy's. docs/proxies.md gives the rules."""

import json
import math
import socket
import ssl
import struct
import time
import uuid
import zlib
from dataclasses import dataclass, field
from typing import Any

import urllib3

from ._errors import ClosedError

CONNECTIONS_KEPT = 64
READING_LIFE = 10.0
# A time daemon may slew either clock by a twelfth.
SLEW = 11 / 13
SHUN_TIME = 10.0
# Python times a send as a whole, so a long body goes in pieces, each as soon as the last has left.
PIECE_LEN = 16_384
SOCKET_OPTIONS = [
    (socket.IPPROTO_TCP, socket.TCP_NODELAY, 1),
    # A try that is given up is reset, or its bytes would go on taking the line from the next.
    (socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)),
]
# Windows has no such option.
if hasattr(socket, "TCP_NOTSENT_LOWAT"):
    SOCKET_OPTIONS.append((socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, PIECE_LEN))


@dataclass(frozen=True)
class Request:
    method: str
    path: str
    body: bytes | None = None
    guards: dict[str, str] = field(default_factory=dict)
    """The headers that the checksum covers, in lower case."""
    query: tuple[str, ...] = ()
    is_write: bool = False
    hold: float = 0
    """How long a sound node may keep the request waiting."""
    max_age: int = 0
    """The checksum leaves it out, and the receipt repeats it."""


@dataclass(frozen=True)
class Reply:
    status: int
    version: str
    body: bytes
    run: str
    """The run of the node that gave it, if the request had a fence."""
    age: int

    def json(self) -> Any:
        return json.loads(self.body)


class NoReplyError(Exception):
    """Nothing came back that is the node's own answer to this very request."""

    def __init__(self, cause: Exception | str, may_have_arrived: bool = True) -> None:
        super().__init__(cause)
        self.may_have_arrived = may_have_arrived
        self.is_timeout = isinstance(cause, Exception) and any(map(_is_timeout, (cause, *cause.args)))
        self.is_untrusted = isinstance(cause, Exception) and any(
            isinstance(it, ssl.SSLCertVerificationError) for it in cause.args
        )


def _is_timeout(error: object) -> bool:
    is_timeout = isinstance(error, TimeoutError | urllib3.exceptions.TimeoutError)
    # urllib3 counts a refused connection among its timeouts.
    return is_timeout and not isinstance(error, urllib3.exceptions.NewConnectionError)


class Node:
    def __init__(self, url: str, token: str | None, ca_file: str | None) -> None:
        parts = urllib3.util.parse_url(url)
        if parts.scheme not in ("http", "https") or not parts.host or parts.auth or parts.query:
            raise ValueError("a node's address looks like http://127.0.0.1:7400 or https://HOST/PATH")
        tls = {"ca_certs": ca_file} if parts.scheme == "https" else {}
        self.url = url
        self._pool = urllib3.connection_from_url(
            url, maxsize=CONNECTIONS_KEPT, socket_options=SOCKET_OPTIONS, **tls
        )
        self._base = (parts.path or "").rstrip("/")
        self._credentials = {"Authorization": f"Bearer {token}"} if token else {}
        # By run, as a balancer has several behind it. Threads replace the whole, and never change it.
        self._readings: dict[str, tuple[int, float]] = {}
        self._silent_at = -math.inf
        self.served_at = -math.inf

    def close(self) -> None:
        self._pool.close()

    def is_shunned(self) -> bool:
        """Whether it has lately let a request time out, and has answered none since."""
        return time.monotonic() - self._silent_at < SHUN_TIME

    def fence(self, seconds: float) -> dict[str, int]:
        """For each run whose clock was read lately, a time on it that is at most `seconds` from now."""
        end = time.monotonic() + seconds
        return {run: int(millis + (end - at) * 1000 * SLEW) for run, (millis, at) in self._recent().items()}

    def _recent(self) -> dict[str, tuple[int, float]]:
        oldest = time.monotonic() - READING_LIFE
        return {run: (millis, at) for run, (millis, at) in self._readings.items() if at > oldest}

    def read_clock(self, path: str, timeout: float) -> None:
        """A node refuses this fence, and tells its clock. A balancer may choose the node by the path."""
        if not self.exchange(Request("GET", path, guards={"ringkeep-until": "clock"}), timeout).run:
            raise NoReplyError("the node's clock was not passed on")

    def exchange(self, request: Request, timeout: float) -> Reply:
        request_id = uuid.uuid4().hex
        guards = (f"{name}:{value}" for name, value in sorted(request.guards.items()))
        head = "\n".join([request.method, *sorted(request.query), *guards, ""])
        checksum = zlib.crc32(request.body or b"", zlib.crc32(head.encode()))
        proofs = {"Ringkeep-Request-Id": request_id, "Ringkeep-Checksum": f"{checksum:08x}"}
        allowed = {"Ringkeep-Max-Age": f"{request.max_age:d}"} if request.max_age else {}
        length = {} if request.body is None else {"Content-Length": str(len(request.body))}
        try:
            response = self._pool.urlopen(
                request.method,
                self._base + request.path + ("?" + "&".join(request.query) if request.query else ""),
                body=request.body and _pieces(request.body),
                headers=self._credentials | request.guards | proofs | allowed | length,
                timeout=urllib3.Timeout(connect=timeout, read=timeout + request.hold),
                retries=False,
                redirect=False,
            )
        except urllib3.exceptions.ClosedPoolError:
            raise ClosedError("the client is closed") from None
        except urllib3.exceptions.HTTPError as error:
            is_unsent = isinstance(error, urllib3.exceptions.ConnectTimeoutError)
            failure = NoReplyError(error, may_have_arrived=not is_unsent)
            if failure.is_timeout:
                self._silent_at = time.monotonic()
            raise failure from error
        self._silent_at = -math.inf
        return self._believe(response, request_id, request.max_age)

    def _believe(self, response: urllib3.BaseHTTPResponse, request_id: str, max_age: int) -> Reply:
        """A proxy can make up any status or allow an age, and a cache can repeat a reply."""
        wanted = (request_id, f"{zlib.crc32(response.data):08x}")
        receipt, _, seconds = response.headers.get("Ringkeep-Receipt", "").partition(" max-age=")
        allowed = int(seconds) if seconds.isdecimal() else 0
        if allowed > max_age:
            raise NoReplyError(
                "a proxy allows older answers than were asked for; have it set no Ringkeep-Max-Age"
            )
        match receipt.split():
            case [asked, status, crc, *rest] if (asked, crc) == wanted and status.isdecimal():
                run, _, millis = response.headers.get("Ringkeep-Clock", "").partition(".")
                if millis.isdecimal():
                    self._readings = self._recent() | {run: (int(millis), time.monotonic())}
                age = int(told) if (told := response.headers.get("Age", "")).isdecimal() else allowed
                return Reply(int(status), rest[0] if rest else "", response.data, run, age)
        raise NoReplyError(f"a reply with status {response.status} lacks the node's receipt")


def _pieces(body: bytes) -> list[bytes]:
    return [body[start : start + PIECE_LEN] for start in range(0, len(body), PIECE_LEN)]
