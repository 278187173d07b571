"""Faults of a file system that only a mount can show."""

import os
import time
from collections.abc import Iterator
from contextlib import closing, suppress
from itertools import count
from pathlib import Path

import pytest
from harness import RINGKEEP, ROOT, Node, dev_ring, free_ports, run, running, wait_for
from lab import is_listening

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


@pytest.fixture
def disk_that_holds_no_room(tmp_path: Path) -> Iterator[Path]:
    """ext2 has no `fallocate`."""
    image, disk = tmp_path / "image", tmp_path / "disk"
    disk.mkdir()
    run("truncate", "-s", "300M", image)
    run("mkfs.ext2", "-q", "-m0", image)
    run("mount", "-o", "loop", image, disk)
    yield disk
    run("umount", "--lazy", disk)
    image.unlink()


def test_gets_and_deletes_go_on_when_a_disk_with_no_fallocate_fills(disk_that_holds_no_room: Path) -> None:
    """Without a reserve, every other try fails."""
    for _ in range(14):
        delete_while_the_disk_fills(disk_that_holds_no_room)
        run("rm", "-r", *disk_that_holds_no_room.iterdir())


def delete_while_the_disk_fills(disk: Path) -> None:
    batches = [[f"{batch}/{n}" for n in range(1000)] for batch in range(60)]
    with (
        dev_ring(disk, nodes=1, replicas=1) as ring,
        closing(ring.nodes[0].redis(socket_timeout=10)) as client,
    ):
        for keys in batches:
            pipeline = client.pipeline(transaction=False)
            for key in keys:
                pipeline.set(key, "v")
            assert all(pipeline.execute())
        for keys in batches[1:]:
            with suppress(OSError), (disk / "photos").open("ab", buffering=0) as photos:
                while True:
                    photos.write(bytes(1 << 16))
            assert client.delete(*keys) == len(keys)
        assert client.get(batches[0][0]) == b"v"


@pytest.mark.parametrize("tmp_kind", ["tmpfs", "ramfs"])
def test_a_ring_is_founded_on_a_system_with_no_dev_shm(tmp_path: Path, tmp_kind: str) -> None:
    """With no tmpfs at /tmp either, the permit can only go in /dev."""
    node, log = Node(free_ports(9)), tmp_path / "dev.log"
    small_system = f"""mount -t tmpfs tmpfs /dev; touch /dev/null; cp "$0" /dev/ringkeep
        mount -t {tmp_kind} none /tmp
        exec /dev/ringkeep dev --nodes=3 --dir=/dev/ring --base-port={node.http_port}"""
    with running(["unshare", "--mount", "sh", "-ec", small_system, RINGKEEP], log) as process:
        wait_for(lambda: "\nready" in log.read_text() or process.poll() is not None, f"`ready` in {log}")
        assert node.http("PUT", "/v1/keys/k", b"v").status == 201


@pytest.fixture
def small_disk(tmp_path: Path) -> Iterator[Path]:
    disk = tmp_path / "disk"
    disk.mkdir()
    run("mount", "-t", "tmpfs", "-o", "size=2M", "tmpfs", disk)
    yield disk
    run("umount", "--lazy", disk)


def test_a_store_with_no_room_to_be_converted_says_so_and_waits(small_disk: Path) -> None:
    run("tar", "-xzf", ROOT / "crates/cli/tests/fixtures/format-1.tar.gz", "-C", small_disk)
    node, data = Node(free_ports(3)), small_disk / "node0"
    flags = [f"--data={data}", f"--listen={node.peer_addr}", f"--http=127.0.0.1:{node.http_port}"]

    def names_the_conversion() -> bool:
        return is_listening(node) and b"to convert its store" in node.http("GET", "/v1/status").body

    with running([RINGKEEP, "node", "--resp=off", *flags], small_disk.with_name("node.log")):
        wait_for(names_the_conversion, "the reason in the status")
        assert [path.name for path in data.glob("store*")] == ["store"]
        run("mount", "-o", "remount,size=3G", small_disk)
        wait_for(node.is_ready, "the converted node")
        records = (small_disk / "export.jsonl").read_bytes().removesuffix(b"\n")
        assert run(RINGKEEP, "export", "--node", node.url).strip() == records
