"""Open bugs. Each test asserts the right behaviour last, and is expected to fail there.

`pytest --runxfail` shows how each one fails.
"""

import json
import os
import shutil
import socket
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path
from typing import Any

import pytest
from harness import MIB, RINGKEEP, Node, run, running, wait_for
from known_issue import known_issue, the_bug
from lab import Lab, internet, is_listening

pytestmark = known_issue
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount")
LOAD = RINGKEEP.with_name("ringkeep-load")
needs_tools = pytest.mark.skipif(not LOAD.exists(), reason="needs `cargo build --release -p ringkeep-load`")


def fill(node: Node, keys: list[str], value: bytes) -> None:
    with closing(node.redis(socket_timeout=30)) as client:
        for key in keys:
            assert client.set(key, value)


def small_disk(folder: Path, stack: ExitStack) -> Path:
    folder.mkdir()
    run("mount", "-t", "tmpfs", "-o", "size=400M", "tmpfs", folder)
    stack.callback(run, "umount", "--lazy", folder)
    return folder


def connect(port: int) -> socket.socket:
    return socket.create_connection(("127.0.0.1", port), 15)


@pytest.fixture(scope="module")
def plain(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Node]:
    """A node of a ring that is shared by the tests that leave it sound."""
    with ExitStack() as opened:
        yield Lab(tmp_path_factory.mktemp("plain"), opened).form(3)[0]


@needs_root
@pytest.mark.skipif(not shutil.which("strace"), reason="strace holds the read up")
def test_a_read_that_waits_for_the_file_systems_index_holds_up_no_other_key(
    tmp_path: Path, stack: ExitStack
) -> None:
    """strace stands in for ext4, which reads a fragmented file's index before it refuses `RWF_NOWAIT`."""
    lab = Lab(tmp_path, stack, replicas=1)
    node = lab.form(1)[0]
    fill(node, [f"k{index}" for index in range(20)], os.urandom(100_000))
    lab.stop(0)
    pid = lab.start(0).pid
    wait_for(lambda: is_listening(node) and node.is_ready(), "the node", 20)
    node.http("GET", "/v1/keys/k0")
    for file in (lab.founder / "store").glob("*.*"):
        run("dd", f"if={file}", "iflag=nocache", "count=0", "status=none")
    delay = ["-e", "trace=preadv2", "-e", "inject=preadv2:delay_exit=5s:when=1"]
    stack.enter_context(running(["strace", "-f", *delay, "-p", str(pid)], tmp_path / "strace.log"))
    wait_for(lambda: "attached" in (tmp_path / "strace.log").read_text(), "strace", 10)
    with closing(connect(node.resp_port)) as other:
        other.sendall(b"*2\r\n$3\r\nGET\r\n$3\r\nk10\r\n")
        wait_for(lambda: "DELAYED" in (tmp_path / "strace.log").read_text(), "the read", 10)
        began = time.monotonic()
        assert node.http("GET", "/v1/keys/k0").status == 200
        with the_bug():
            assert time.monotonic() - began < 1, "a get of a cached key waited"


@needs_root
def test_a_damaged_node_with_no_room_for_a_second_copy_comes_back(tmp_path: Path, stack: ExitStack) -> None:
    lab, disk = Lab(tmp_path, stack), small_disk(tmp_path / "n2", stack)
    nodes = lab.form(3)
    fill(nodes[0], [f"k{index}" for index in range(300)], os.urandom(100_000))
    lab.stop(2)
    (disk / "store/manifest").unlink()
    run("rm", "-r", disk / "reserve")
    run("fallocate", "-l", shutil.disk_usage(disk).free - 25 * MIB, disk / "photos")
    lab.start(2)
    with the_bug():
        wait_for(nodes[2].is_ready, "the damaged node", 5)


@needs_root
def test_a_reserve_outlasts_a_program_that_takes_all_room(tmp_path: Path, stack: ExitStack) -> None:
    lab, disk = Lab(tmp_path, stack), small_disk(tmp_path / "n2", stack)
    node = lab.form(3)[2]
    # Each restart costs the reserve about 270 KB of its 4 MiB.
    for _ in range(30):
        lab.stop(2)
        with suppress(OSError), (disk / "photos").open("ab", buffering=0) as photos:
            while True:
                photos.write(bytes(MIB))
        lab.processes[2] = lab.start(2)
        wait_for(lambda: is_listening(node), "its port", 20)
        wait_for(
            lambda: node.is_ready() or "it is full" in str(node.http("GET", "/v1/status").json), "a start"
        )
        with the_bug():
            wait_for(node.is_ready, "the node", 2)


@needs_root
@pytest.mark.skipif("RINGKEEP_SLOW" not in os.environ, reason="takes a minute and 1 GB; set RINGKEEP_SLOW")
def test_a_recovery_fills_no_disk_that_has_room_for_its_records(tmp_path: Path, stack: ExitStack) -> None:
    lab, disk = Lab(tmp_path, stack), small_disk(tmp_path / "n3", stack)
    node = lab.form(3)[0]
    fill(node, [f"k{index}" for index in range(2200)], os.urandom(100_000))
    for lost in lab.processes[1:]:
        lost.kill()
    for _ in range(2):
        lab.add()
    wait_for(lambda: node.http("GET", "/v1/check").json["nodes"] == 3, "the newcomers")
    recover = [RINGKEEP, "recover", "--yes", "--gone=all", f"--data={lab.founder}", f"--node={node.url}"]
    with running(recover, tmp_path / "recover.log") as recovery:
        while recovery.poll() is None:
            with the_bug():
                assert shutil.disk_usage(disk).free > MIB
            time.sleep(0.002)
    assert recovery.returncode == 0


def test_a_pipeline_of_additions_to_one_set_is_served(lab: Lab) -> None:
    lab.emulate(wan=internet(40, 1000))
    node = lab.form(3)[0]
    with closing(node.redis(socket_timeout=30)) as client:
        pipeline = client.pipeline(transaction=False)
        for member in range(200):
            pipeline.sadd("k", member)
        replies = pipeline.execute(raise_on_error=False)
    with the_bug():
        assert replies == 200 * [1]


@contextmanager
def ring_on_one_processor(folder: Path, **network: object) -> Iterator[int]:
    """Its process, in a network namespace of its own, as a flood uses up ports."""
    log, plan, processor = folder / "dev.log", folder / "network.json", min(os.sched_getaffinity(0))
    plan.write_text(json.dumps(network))
    apart = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
    dev = ["env", f"RINGKEEP_EMULATE={plan}", RINGKEEP, "dev", "--nodes=4", f"--dir={folder}"]
    with running([*apart, "taskset", "-c", processor, *dev], log) as process:
        wait_for(lambda: "\nready" in log.read_text(), "the ring", 30)
        yield process.pid


def processor_seconds(ring: int) -> float:
    nodes = map(int, run("pgrep", "--parent", ring).split())
    stats = (Path(f"/proc/{node}/stat").read_text().rpartition(")")[2].split() for node in nodes)
    return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def offer(ring: int, rate: int, protocol: str, seconds: int) -> Any:
    """Puts of new keys, through every node. Returns the load tool's figures."""
    flags = [f"--seed={rate}", f"--rate={rate}", f"--protocol={protocol}", f"--seconds={seconds}"]
    flags += ["--workload=inserts", *(f"--nodes=127.0.0.1:{7400 + 3 * index}" for index in range(4))]
    report = run("nsenter", "--net", f"--target={ring}", LOAD, "run", *flags)
    return json.loads(report.splitlines()[-1])["figures"]


@needs_root
@needs_tools
def test_http_serves_as_much_past_its_limit_as_at_it(tmp_path: Path) -> None:
    def served_a_second(*rates: int) -> float:
        """Of the ring's own processor time, which other work on its processor does not shorten."""
        began = processor_seconds(ring)
        with ThreadPoolExecutor() as generators:
            loads = generators.map(lambda rate: offer(ring, rate, "http", 2)["all"], rates)
            served: int = sum(requests["count"] - requests["failed"] for requests in loads)
        return served / (processor_seconds(ring) - began)

    with ring_on_one_processor(tmp_path) as ring:
        at_the_limit = max(map(served_a_second, (2_500, 5_000, 10_000)))
        for _ in range(5):
            # A generator keeps 16,000 requests in flight and sheds the rest, so one alone is hardly a flood.
            past_it = served_a_second(100_000, 100_001, 100_002)
            with the_bug():
                assert past_it >= 0.8 * at_the_limit
