"""A disk that the node has filled by itself, and the writes that it still takes."""

import os
import time
from collections.abc import Callable, Iterator
from contextlib import closing
from itertools import count
from pathlib import Path
from typing import Any

import pytest
from harness import dev_ring, run
from known_issue import known_issue, the_bug
from redis import RedisError

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount")


@pytest.fixture
def client(tmp_path: Path) -> Iterator[Any]:
    run("mount", "-t", "tmpfs", "-o", "size=400M", "tmpfs", tmp_path)
    try:
        with (
            dev_ring(tmp_path, nodes=1, replicas=1) as ring,
            closing(ring.nodes[0].redis(socket_timeout=60)) as client,
        ):
            yield client
    finally:
        run("umount", "--lazy", tmp_path)


def fill(write: Callable[[int], object]) -> int:
    """Returns how many keys were written before the node stayed full."""
    for key in count():
        for _ in range(6):
            try:
                write(key)
                break
            except RedisError:
                time.sleep(1)
        else:
            break
    return key


def test_removals_from_long_sets_leave_room_to_merge(client: Any) -> None:
    members = [f"{n:0500}" for n in range(400)]
    keys = range(fill(lambda key: client.sadd(key, *members)))
    pipeline = client.pipeline(transaction=False)
    for first in keys[::100]:
        for key in keys[first : first + 100]:
            pipeline.srem(key, members[0])
        assert set(pipeline.execute()) == {1}
    assert client.scard(keys[-1]) == len(members) - 1
    assert client.delete(keys[0]) == 1


def test_deletes_of_absent_keys_leave_room_for_real_ones(client: Any) -> None:
    fill(lambda key: client.set(key, bytes(100_000)))
    pipeline = client.pipeline(transaction=False)
    for _ in range(150):
        for _ in range(1000):
            pipeline.delete(os.urandom(1000))
        pipeline.execute(raise_on_error=False)
        assert client.get(0) == bytes(100_000)
    assert client.delete(0) == 1


@known_issue
def test_a_full_disk_refuses_no_delete_of_an_absent_key(client: Any) -> None:
    fill(lambda key: client.set(key, bytes(100_000)))
    pipeline = client.pipeline(transaction=False)
    for _ in range(150):
        for _ in range(1000):
            pipeline.delete(os.urandom(1000))
        replies = pipeline.execute(raise_on_error=False)
        with the_bug():
            assert replies == 1000 * [0]
