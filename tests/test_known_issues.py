"""Open bugs. Each test asserts the right behaviour last, and is expected to fail there.

The mark is not strict, since a race may not show. `pytest --runxfail` shows how each one fails.
"""

import hashlib
import json
import os
import shutil
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, closing
from pathlib import Path

import pytest
from harness import MIB, RINGKEEP, ROOT, Node, free_ports, run, running, wait_for

pytestmark = pytest.mark.xfail(strict=False, reason="known issue")
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount")
PREVIOUS = ROOT / "target/previous/ringkeep-a18be24"


class Lab:
    """A ring of three copies, built node by node on an emulated network. `stack` clears it away."""

    def __init__(self, folder: Path, stack: ExitStack) -> None:
        self.folder, self.stack = folder, stack
        self.nodes: list[Node] = []
        self.processes: list[subprocess.Popen[bytes]] = []
        self.founder, self.invitation = folder / "n0", folder / "ring.invite"
        stack.callback(run, "rm", "-rf", folder)
        run(RINGKEEP, "init", "--data", self.founder, "--replicas=3")
        run(RINGKEEP, "invite", "--data", self.founder, "--out", self.invitation)
        self.emulate()

    def emulate(self, **network: object) -> None:
        draft = self.folder / "network.new"
        draft.write_text(json.dumps({"watch": True, **network}))
        draft.rename(self.folder / "network.json")
        time.sleep(0.2)

    def start(self, index: int, *flags: object) -> subprocess.Popen[bytes]:
        node, data = self.nodes[index], self.folder / f"n{index}"
        command = [
            *("env", f"RINGKEEP_EMULATE={self.folder / 'network.json'}", RINGKEEP, "node"),
            *(f"--data={data}", f"--host=h{index}", f"--listen={node.peer_addr}"),
            *(f"--http=127.0.0.1:{node.http_port}", f"--resp=127.0.0.1:{node.resp_port}", *flags),
        ]
        process = self.stack.enter_context(running(command, data.with_suffix(".log")))
        self.stack.callback(process.kill)
        return process

    def add(self, *flags: object) -> Node:
        index, node = len(self.nodes), Node(free_ports(3))
        self.nodes.append(node)
        join = [f"--invite={self.invitation}", f"--join={self.nodes[0].peer_addr}"] if index else []
        self.processes.append(self.start(index, *join, *flags))
        wait_for(lambda: is_listening(node), "a node's port", 20)
        return node

    def form(self, nodes: int, *flags: object) -> list[Node]:
        for _ in range(nodes):
            self.add(*flags)
        wait_for(lambda: all(node.is_ready() for node in self.nodes), "the nodes", 30)
        wait_for(lambda: is_sound(self.nodes[0], nodes), "a sound ring", 30)
        return self.nodes


def is_listening(node: Node) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", node.http_port)) == 0


def is_sound(node: Node, nodes: int) -> bool:
    check = node.http("GET", "/v1/check").json
    return bool(check.get("ok") and check["nodes"] == nodes)


def internet(round_trip_ms: int, uplink_mbit_s: int) -> dict[str, object]:
    lossless = {"regions": ["a"], "share": [1], "jitter_ms": 0, "loss_percent": 0}
    return {**lossless, "round_trip_ms": [[round_trip_ms]], "uplink_mbit_s": uplink_mbit_s}


def fill(node: Node, keys: list[str], value: bytes) -> None:
    with closing(node.redis(socket_timeout=30)) as client:
        for key in keys:
            assert client.set(key, value)


def errors_of(node: Node, *commands: tuple[object, ...]) -> list[str]:
    """Sends the commands as one Redis pipeline."""
    with closing(node.redis(socket_timeout=30)) as client:
        pipeline = client.pipeline(transaction=False)
        for command in commands:
            pipeline.execute_command(*command)
        replies = pipeline.execute(raise_on_error=False)
    return [str(reply) for reply in replies if isinstance(reply, Exception)]


def connect(port: int) -> socket.socket:
    return socket.create_connection(("127.0.0.1", port), 15)


@pytest.fixture
def stack() -> Iterator[ExitStack]:
    with ExitStack() as opened:
        yield opened


@pytest.fixture
def lab(tmp_path: Path, stack: ExitStack) -> Lab:
    return Lab(tmp_path, stack)


@pytest.fixture(scope="module")
def plain(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Node]:
    """A node of a ring that is shared by the tests that leave it sound."""
    with ExitStack() as opened:
        yield Lab(tmp_path_factory.mktemp("plain"), opened).form(3)[0]


def test_a_short_pipeline_on_one_key_is_served(lab: Lab) -> None:
    node = lab.form(3)[0]
    lab.emulate(wan=internet(40, 1000))
    pairs = [(("SET", "k", index), ("GET", "k")) for index in range(100)]
    assert errors_of(node, *(command for pair in pairs for command in pair)) == []


@needs_root
def test_a_damaged_node_with_no_room_for_a_second_copy_comes_back(tmp_path: Path, stack: ExitStack) -> None:
    lab, disk = Lab(tmp_path, stack), tmp_path / "n2"
    disk.mkdir()
    run("mount", "-t", "tmpfs", "-o", "size=400M", "tmpfs", disk)
    stack.callback(run, "umount", "--lazy", disk)
    nodes = lab.form(3)
    fill(nodes[0], [f"k{index}" for index in range(300)], os.urandom(100_000))
    lab.processes[2].terminate()
    lab.processes[2].wait()
    (disk / "store/manifest").unlink()
    run("rm", "-r", disk / "reserve")
    run("fallocate", "-l", shutil.disk_usage(disk).free - 25 * MIB, disk / "photos")
    lab.start(2)
    wait_for(nodes[2].is_ready, "the damaged node", 5)


@pytest.mark.skipif(not PREVIOUS.exists(), reason="`.ci/run` builds the earlier releases")
def test_a_read_only_node_of_0_2_0_refuses_writes_after_an_edit_of_its_key(
    tmp_path: Path, stack: ExitStack
) -> None:
    founder, reader, invitation = Node(free_ports(3)), Node(free_ports(3)), tmp_path / "invite"

    def start(program: Path, node: Node, name: str, *flags: str) -> subprocess.Popen[bytes]:
        ports = [f"--listen={node.peer_addr}", f"--http=127.0.0.1:{node.http_port}", "--resp=off"]
        command = [program, "node", f"--data={tmp_path / name}", f"--host={name}", *ports, *flags]
        process = stack.enter_context(running(command, tmp_path / f"{name}.log"))
        wait_for(node.is_ready, name, 20)
        return process

    run(RINGKEEP, "init", "--data", tmp_path / "founder", "--replicas=1")
    start(RINGKEEP, founder, "founder")
    run(RINGKEEP, "invite", "--data", tmp_path / "founder", "--out", invitation, "--read-only")
    flags = [f"--invite={invitation}", f"--join={founder.peer_addr}"]
    process = start(PREVIOUS, reader, "reader", *flags)
    wait_for(lambda: is_sound(founder, 2), "a sound ring", 20)
    process.terminate()
    process.wait(20)
    key_file = tmp_path / "reader/node.key"
    key = json.loads(key_file.read_text())
    key["content"]["credential"]["grant"]["expires"] &= (1 << 63) - 1
    content = json.dumps(key["content"], sort_keys=True, separators=(",", ":"))
    key["checksum"] = hashlib.sha256(content.encode()).hexdigest()[:32]
    key_file.write_text(json.dumps(key))
    start(PREVIOUS, reader, "reader", *flags)
    assert all(reader.http("PUT", f"/v1/keys/k{index}", b"v").status >= 400 for index in range(20))
