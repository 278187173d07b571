"""Starts real rings, and talks HTTP to them."""

import http.client
import json
import os
import random
import socket
import subprocess
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

ROOT = Path(__file__).resolve().parent.parent
RINGKEEP = Path(os.environ.get("RINGKEEP", ROOT / "target/release/ringkeep")).resolve()
BROWSERS_REFUSE = {2049, 3659, 4045, 4190, 5060, 5061, 6000, 6566, *range(6665, 6670), 6679, 6697}
WRITE_TOKEN, READ_TOKEN = "test-write-token", "test-read-token"
MIB = 1 << 20
FAKETIME = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)


def wait_for(condition: Callable[[], object], what: str, seconds: float = 90) -> None:
    deadline = time.monotonic() + seconds
    while not condition():
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.1)


def free_ports(count: int, promised: Iterable[int] = ()) -> int:
    """The first of `count` free ports in a row, below those that the kernel gives to clients."""
    unusable = BROWSERS_REFUSE.union(promised)
    # Tests that run side by side keep to their own, as a stopped node's ports seem free.
    share = 5000 // int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1))
    lowest = 2000 + share * int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    for first in random.SystemRandom().sample(range(lowest, lowest + share - count), 100):
        if unusable & set(range(first, first + count)):
            continue
        try:
            with ExitStack() as sockets:
                for port in range(first, first + count):
                    for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
                        sockets.enter_context(socket.socket(type=kind)).bind(("127.0.0.1", port))
        except OSError:
            continue
        return first
    raise AssertionError("no free ports")


@contextmanager
def running(command: Sequence[object], log: Path) -> Iterator[subprocess.Popen[bytes]]:
    with log.open("wb") as output:
        process = subprocess.Popen([str(word) for word in command], stdout=output, stderr=output)
    try:
        yield process
    finally:
        process.terminate()
        process.wait(60)


def run(*command: object, stdin: bytes = b"") -> bytes:
    words = [str(word) for word in command]
    return subprocess.run(words, input=stdin, stdout=subprocess.PIPE, check=True, timeout=120).stdout


@dataclass
class Reply:
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    @property
    def json(self) -> Any:
        return json.loads(self.body)

    @property
    def problem(self) -> tuple[int, str]:
        assert self.headers["content-type"] == "application/problem+json"
        assert self.json["status"] == self.status
        return self.status, self.json["code"]


@dataclass
class Node:
    http_port: int

    @property
    def resp_port(self) -> int:
        return self.http_port + 1

    @property
    def peer_addr(self) -> str:
        return f"127.0.0.1:{self.http_port + 2}"

    @property
    def url(self) -> str:
        return f"http://127.0.0.1:{self.http_port}"

    def http(self, method: str, path: str, body: object = None, headers: Mapping[str, str] = {}) -> Reply:
        """A body that is not bytes is sent as JSON."""
        connection = http.client.HTTPConnection("127.0.0.1", self.http_port, timeout=90)
        try:
            payload = body if body is None or isinstance(body, bytes) else json.dumps(body)
            connection.request(method, path, payload, headers)
            response = connection.getresponse()
            return Reply(response.status, response.headers, response.read())
        finally:
            connection.close()

    def redis(self, **options: Any) -> Any:
        return redis.Redis("127.0.0.1", self.resp_port, retry=Retry(NoBackoff(), 0), **options)

    def is_ready(self) -> bool:
        try:
            return self.http("GET", "/readyz").status == 200
        except ConnectionError:
            return False


@dataclass
class Ring:
    folder: Path
    nodes: list[Node]
    pid: int

    @contextmanager
    def joined(self, host: str, *flags: object) -> Iterator[tuple[Node, subprocess.Popen[bytes]]]:
        """Runs one more node."""
        node = Node(free_ports(3))
        data = self.folder / f"extra{node.http_port}"
        options = {
            "--data": data,
            "--invite": self.folder / "ring.invite",
            "--join": self.nodes[0].peer_addr,
            "--listen": node.peer_addr,
            "--http": f"127.0.0.1:{node.http_port}",
            "--resp": f"127.0.0.1:{node.resp_port}",
            "--host": host,
        }
        command = [RINGKEEP, "node", *(f"{name}={value}" for name, value in options.items()), *flags]
        with running(command, data.with_suffix(".log")) as process:
            yield node, process

    def pids(self) -> list[int]:
        """The nodes' processes, in order."""
        children = Path(f"/proc/{self.pid}/task/{self.pid}/children").read_text()
        return [int(pid) for pid in children.split()]

    def wait_until_sound(self, nodes: int) -> None:
        def is_sound() -> bool:
            check = self.nodes[0].http("GET", "/v1/check").json
            return bool(check["ok"] and check["nodes"] == nodes)

        wait_for(is_sound, f"a sound ring of {nodes}")


@contextmanager
def dev_ring(folder: Path, nodes: int, replicas: int, *node_flags: object) -> Iterator[Ring]:
    base, log = free_ports(3 * nodes), folder / "dev.log"
    flags = [f"--nodes={nodes}", f"--replicas={replicas}", f"--dir={folder}", f"--base-port={base}"]
    with running([RINGKEEP, "dev", *flags, "--", *node_flags], log) as process:
        wait_for(lambda: "\nready" in log.read_text() or process.poll() is not None, f"`ready` in {log}")
        assert process.poll() is None, log.read_text()
        yield Ring(folder, [Node(base + 3 * index) for index in range(nodes)], process.pid)
