"""Faults of a file system that only a mount can show."""

import os
import time
from collections.abc import Iterator
from contextlib import closing, suppress
from itertools import count
from pathlib import Path

import pytest
from harness import dev_ring, run

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount")


@pytest.fixture
def disk_of_few_inodes(tmp_path: Path) -> Iterator[Path]:
    run("mount", "-t", "tmpfs", "-o", "size=3G,nr_inodes=256", "tmpfs", tmp_path)
    yield tmp_path
    run("umount", "--lazy", tmp_path)


def test_gets_and_deletes_go_on_with_no_inode_left(disk_of_few_inodes: Path) -> None:
    with dev_ring(disk_of_few_inodes, nodes=3, replicas=3) as ring:
        node, names = ring.nodes[0], count()
        with closing(node.redis(socket_timeout=30)) as client:
            for index in range(3001):
                assert client.set(f"k{index}", bytes(500))
            time.sleep(6)
            for first in range(1, 3001, 300):
                with suppress(OSError):
                    while True:
                        (disk_of_few_inodes / f"junk{next(names)}").touch()
                assert all(client.delete(f"k{first + index}") for index in range(300))
                assert client.get("k0") == bytes(500)
                time.sleep(3)
