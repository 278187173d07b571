"""An idle ring serves ordinary Redis pipelines, across an internet too."""

import os
import socket
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path

import pytest
from harness import Node
from lab import Lab, internet


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    with ExitStack() as stack:
        ring = Lab(tmp_path_factory.mktemp("pipelines"), stack)
        ring.emulate(wan=internet(50, 10))
        ring.form(4)
        yield ring


def replies_to(node: Node, *commands: tuple[object, ...]) -> list[object]:
    with closing(node.redis(socket_timeout=30)) as client:
        pipeline = client.pipeline(transaction=False)
        for command in commands:
            pipeline.execute_command(*command)
        return list(pipeline.execute(raise_on_error=False))


def test_a_pipeline_of_images_is_slowed_and_not_refused(lab: Lab) -> None:
    for node in 5 * lab.nodes:
        images = (("SET", f"k{index}", os.urandom(30_000)) for index in range(60))
        assert [reply for reply in replies_to(node, *images) if reply is not True] == []


def test_a_short_pipeline_on_one_key_is_served(lab: Lab) -> None:
    pairs = [(("SET", "k", index), ("GET", "k")) for index in range(100)]
    replies = replies_to(lab.nodes[0], *(command for pair in pairs for command in pair))
    assert replies == [reply for index in range(100) for reply in (True, b"%d" % index)]
    assert replies_to(lab.nodes[1], ("GET", "k")) == [b"99"]


def test_each_increment_of_a_pipeline_is_told_its_own_sum(lab: Lab) -> None:
    node, top = lab.nodes[0], 2**63 - 1
    commands: list[tuple[object, ...]] = [*200 * [("INCR", "n")], *100 * [("DECRBY", "n", 2)]]
    assert replies_to(node, *commands) == [*range(1, 201), *range(198, -1, -2)]
    near_the_top = [("INCRBY", "n", step) for step in (2, 9, 3, -1)]
    _, first, overflow, *rest = replies_to(node, ("SET", "n", top - 5), *near_the_top)
    assert [first, *rest] == [top - 3, top, top - 1]
    assert "overflow" in str(overflow)


def test_pipelines_on_a_large_set_take_turns_with_other_clients(tmp_path: Path) -> None:
    """Turns are counted, so the machine's speed does not matter."""
    with ExitStack() as stack:
        node = Lab(tmp_path, stack).form(3)[0]
        other = stack.enter_context(closing(node.redis(socket_timeout=30)))
        other.sadd("set", *range(50_000))

        def list_often() -> int:
            with socket.create_connection(("127.0.0.1", node.resp_port), 60) as connection:
                connection.sendall(100 * b"SMEMBERS set\r\n" + b"QUIT\r\n")
                return sum(map(len, iter(lambda: connection.recv(1 << 20), b"")))

        pool, turns = stack.enter_context(ThreadPoolExecutor(10)), 0
        listers = [pool.submit(list_often) for _ in range(10)]
        while not any(lister.done() for lister in listers):
            turns += bool(other.ping())
        assert min(lister.result() for lister in listers) > 50 * 500_000
        assert turns > 100
