"""One exchange with one address, which may be a proxy's. docs/proxies.md gives the rules."""

import json
import ssl
import time
import uuid
import zlib
from dataclasses import dataclass, field
from typing import Any

import urllib3

CONNECTIONS_KEPT = 64
READING_LIFE = 10.0
# A time daemon may slew either clock by a twelfth.
SLEW = 11 / 13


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
    """How long the node is asked to keep the request waiting."""
    max_age: int = 0
    """The checksum leaves it out: a get that has lost it is only slower, as one to a node of 0.4.1 is."""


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
        self._pool = urllib3.connection_from_url(url, maxsize=CONNECTIONS_KEPT, **tls)
        self._base = (parts.path or "").rstrip("/")
        self._credentials = {"Authorization": f"Bearer {token}"} if token else {}
        # By run, as a balancer has several behind it. Threads replace the whole, and never change it.
        self._readings: dict[str, tuple[int, float]] = {}

    def close(self) -> None:
        self._pool.close()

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
        try:
            response = self._pool.urlopen(
                request.method,
                self._base + request.path + ("?" + "&".join(request.query) if request.query else ""),
                body=request.body,
                headers=self._credentials | request.guards | proofs | allowed,
                timeout=urllib3.Timeout(connect=timeout, read=timeout + request.hold),
                retries=False,
                redirect=False,
            )
        except urllib3.exceptions.ClosedPoolError:
            raise ValueError("the client is closed") from None
        except urllib3.exceptions.HTTPError as error:
            is_unsent = isinstance(error, urllib3.exceptions.ConnectTimeoutError)
            raise NoReplyError(error, may_have_arrived=not is_unsent) from error
        return self._believe(response, request_id)

    def _believe(self, response: urllib3.BaseHTTPResponse, request_id: str) -> Reply:
        """A proxy can make up any status, and a cache can repeat a reply."""
        wanted = (request_id, f"{zlib.crc32(response.data):08x}")
        match response.headers.get("Ringkeep-Receipt", "").split():
            case [asked, status, crc, *rest] if (asked, crc) == wanted and status.isdecimal():
                run, _, millis = response.headers.get("Ringkeep-Clock", "").partition(".")
                if millis.isdecimal():
                    self._readings = self._recent() | {run: (int(millis), time.monotonic())}
                age = int(told) if (told := response.headers.get("Age", "")).isdecimal() else 0
                return Reply(int(status), rest[0] if rest else "", response.data, run, age)
        raise NoReplyError(f"a reply with status {response.status} lacks the node's receipt")
