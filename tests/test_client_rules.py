"""The rules that docs/internals/client.md gives, held against both the commands and the Python client."""

import signal
import socket
import subprocess
from collections.abc import Iterator
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import pytest
from harness import MIB, RINGKEEP, Node, Reply, Ring, wait_for
from relay import Passing, Relay, at_writes
from ringkeep import Client, OutcomeUnknownError, RingkeepError

Outcome = Literal["done", "not applied", "unknown"]


class Command:
    def run(self, url: str, *words: str, value: bytes = b"") -> subprocess.CompletedProcess[bytes]:
        line = [str(RINGKEEP), *words, f"--node={url}"]
        return subprocess.run(line, input=value, stdout=subprocess.PIPE, timeout=120, check=False)

    def put(self, url: str, key: str, value: bytes, timeout: int = 30, token: Path | None = None) -> Outcome:
        flags = [f"--timeout={timeout}", *([f"--token-file={token}"] if token else [])]
        outcomes: dict[int, Outcome] = {0: "done", 2: "not applied", 3: "unknown"}
        return outcomes[self.run(url, "put", key, *flags, value=value).returncode]

    def get(self, url: str, key: str) -> bytes | None:
        result = self.run(url, "get", key)
        return None if result.returncode else result.stdout


class Python:
    def put(self, url: str, key: str, value: bytes, timeout: int = 3, token: Path | None = None) -> Outcome:
        try:
            Client(url, timeout=timeout, token=token.read_text() if token else None).put(key, value)
        except RingkeepError as error:
            return "unknown" if isinstance(error, OutcomeUnknownError) else "not applied"
        return "done"

    def get(self, url: str, key: str) -> bytes | None:
        try:
            record = Client(url, patience=0).get(key)
        except RingkeepError:
            return None
        return record.value if record else None


Either = Command | Python


@pytest.fixture(params=[Command, Python])
def either(request: pytest.FixtureRequest) -> Either:
    client: Either = request.param()
    return client


def test_a_long_timeout_puts_no_fence_far_ahead(either: Either, node: Node, key: str) -> None:
    leads = []

    def measure(request: Passing) -> Reply:
        reply = request.forward()
        until, now = request.headers["ringkeep-until"], reply.headers["ringkeep-clock"]
        leads.append(int(until.partition(".")[2]) - int(now.partition(".")[2]))
        return reply

    with Relay(node, at_writes(measure)) as relay:
        assert either.put(relay.url, key, b"v", timeout=600) == "done"
    assert leads[0] < 15_000


def test_an_upload_that_keeps_moving_is_sent_once(either: Either, node: Node, key: str) -> None:
    lengths = []

    def count(request: Passing) -> Reply:
        lengths.extend([len(request.body or b"")] * request.is_write)
        return request.forward()

    with Relay(node, count) as relay:
        relay.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16_384)
        relay.bytes_a_second = 140_000
        assert either.put(relay.url, key, bytes(MIB)) == "done"
    assert lengths == [MIB]


def test_a_balancer_costs_a_write_one_round_of_its_nodes_and_no_pause(
    either: Either, ring: Ring, key: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    tries, pauses = [], list[int]()
    monkeypatch.setattr("ringkeep._call.pause", pauses.append)

    def round_robin(request: Passing) -> Reply:
        tries.append(request.is_write)
        return request.forward(ring.nodes[len(tries) % len(ring.nodes)])

    with Relay(ring.nodes[0], round_robin) as relay:
        assert either.put(relay.url, key, b"v") == "done"
    assert (sum(tries), pauses) == (len(ring.nodes), [])


def test_a_frozen_node_is_passed_over(either: Either, node: Node, key: str) -> None:
    with closing(socket.create_server(("127.0.0.1", 0))) as frozen:
        assert either.put(f"http://127.0.0.1:{frozen.getsockname()[1]},{node.url}", key, b"v") == "done"


def test_no_answer_is_taken_if_a_proxy_has_allowed_it_an_age(either: Either, node: Node, key: str) -> None:
    def allow_an_age(request: Passing) -> Reply:
        request.headers["ringkeep-max-age"] = "600"
        reply = request.forward()
        del reply.headers["age"]
        return reply

    node.http("PUT", f"/v1/keys/{key}", b"v")
    with Relay(node) as relay:
        assert either.get(relay.url, key) == b"v"
        relay.decide = allow_an_age
        assert either.get(relay.url, key) is None


@dataclass
class Gate:
    """A gateway whose tokens a test changes."""

    node: Node
    tokens: Path
    process: subprocess.Popen[bytes]

    def admit(self, token: str) -> None:
        self.tokens.write_text(token)
        self.process.send_signal(signal.SIGHUP)
        headers = {"Authorization": f"Bearer {token}"}
        wait_for(lambda: self.node.http("GET", "/v1/keys/none", None, headers).status == 404, "the token")


@pytest.fixture
def gate(small_ring: Ring, tmp_path: Path) -> Iterator[Gate]:
    (tokens := tmp_path / "tokens").write_text("old")
    with small_ring.joined("gate", "--gateway", f"--token-file={tokens}") as (node, process):
        headers = {"Authorization": "Bearer old"}
        wait_for(node.is_ready, "the gateway")
        wait_for(lambda: node.http("DELETE", "/v1/keys/none", None, headers).status < 500, "its first write")
        yield Gate(node, tokens, process)


def test_a_token_that_is_withdrawn_between_a_proxys_copies_leaves_the_write_in_doubt(
    either: Either, gate: Gate, small_ring: Ring, key: str, tmp_path: Path
) -> None:
    def send_twice(request: Passing) -> Reply:
        assert request.forward().status == 201
        gate.admit("new")
        return request.forward()

    (token := tmp_path / "token").write_text("old")
    with Relay(gate.node, at_writes(send_twice)) as relay:
        assert either.put(relay.url, key, b"v", token=token) == "unknown"
    assert small_ring.nodes[0].http("GET", f"/v1/keys/{key}").body == b"v"


def test_a_write_that_was_refused_for_its_token_stays_unapplied_once_that_is_good(
    either: Either, gate: Gate, small_ring: Ring, key: str, tmp_path: Path
) -> None:
    held = []

    def withdraw(request: Passing) -> Reply:
        held.append(request)
        gate.admit("new")
        return request.forward()

    (token := tmp_path / "token").write_text("old")
    with Relay(gate.node, at_writes(withdraw)) as relay:
        assert either.put(relay.url, key, b"v", timeout=30, token=token) == "not applied"
    gate.admit("old")
    assert held[0].forward().status >= 500
    assert small_ring.nodes[0].http("GET", f"/v1/keys/{key}").status == 404
