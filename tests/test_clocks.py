"""Time that a machine's own clock has missed counts against its fences."""

import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest
from harness import FAKETIME, RINGKEEP, Node, Ring, free_ports, run, running, wait_for

HOUR_MS = 3_600_000


@contextmanager
def lone_member(node: Node, data: Path, hours_ahead: int) -> Iterator[None]:
    clock = [f"LD_PRELOAD={FAKETIME}", f"FAKETIME=+{hours_ahead}h", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
    flags = [
        f"--data={data}",
        f"--listen={node.peer_addr}",
        f"--http=127.0.0.1:{node.http_port}",
        "--resp=off",
    ]
    with running(["env", *clock, RINGKEEP, "node", *flags], data.with_suffix(".log")):
        wait_for(node.is_ready, "the member")
        yield


def put(node: Node, value: bytes, fence: str) -> tuple[int, str]:
    reply = node.http("PUT", "/v1/keys/k", value, {"Ringkeep-Until": fence})
    return reply.status, reply.json["code"] if reply.body else ""


def fence_in(node: Node, milliseconds: int) -> str:
    life, now = node.http("GET", "/healthz").headers["Ringkeep-Clock"].split(".")
    return f"{life}.{int(now) + milliseconds}"


@pytest.mark.skipif(FAKETIME is None, reason="needs libfaketime")
def test_a_fence_is_void_once_peers_show_that_its_time_has_passed(tmp_path: Path) -> None:
    """A lone member starts from its wall clock, so its gateway sees what it would after a freeze."""
    data, member = tmp_path / "member", Node(free_ports(3))
    run(RINGKEEP, "init", f"--data={data}", "--replicas=1")
    run(RINGKEEP, "invite", f"--data={data}", f"--out={tmp_path / 'ring.invite'}")
    with Ring(tmp_path, [member], 0).joined("guest", "--gateway") as (gateway, _):
        with lone_member(member, data, 0):
            wait_for(gateway.is_ready, "the gateway")
            fence = fence_in(gateway, HOUR_MS // 2)
            # The gateway sets its clock after two seconds of agreement.
            for _step in range(20):
                assert put(gateway, b"in time", fence)[0] in (201, 204)
                time.sleep(0.25)
        with lone_member(member, data, 1):
            wait_for(lambda: put(gateway, b"newer", fence_in(gateway, 10_000))[0] == 204, "a new write")
            assert put(gateway, b"late", fence) == (503, "overdue")
            assert gateway.http("GET", "/v1/keys/k").body == b"newer"
