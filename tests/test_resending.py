"""Stock Redis clients, while the ring is stuck and while their node dies. An error is honest; "no" is not."""

import os
import re
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest
import redis
from harness import RINGKEEP, ROOT, Ring, dev_ring, run, running, wait_for

IOREDIS = "ioredis@6.2.0"
CLAIM = {
    "python": """
archive.ping()
print("sending", flush=True)
try:
    print(archive.set("python", "me", nx=True))
except redis.ConnectionError:
    print("unknown")
""",
    "js": """
archive.on("error", () => {});
await archive.ping();
console.log("sending");
console.log(await archive.set("js", "me", "NX").catch(() => "unknown"));
archive.disconnect();
""",
}


@pytest.fixture
def own_ring(tmp_path: Path) -> Iterator[Ring]:
    with dev_ring(tmp_path, nodes=3, replicas=3) as started:
        yield started


def is_stopped(pid: int) -> bool:
    try:
        return all(") T " in stat.read_text() for stat in Path(f"/proc/{pid}/task").glob("*/stat"))
    except OSError:
        return False


@contextmanager
def paused(pids: list[int]) -> Iterator[None]:
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        # A signal stops a process only once one of its threads has run, and the others serve until then.
        wait_for(lambda: all(map(is_stopped, pids)), "the pause")
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def test_the_node_answers_before_a_default_client_gives_up(own_ring: Ring) -> None:
    client = redis.Redis(port=own_ring.nodes[0].resp_port)
    connection = client.client_id()
    with paused(own_ring.pids()[1:]), pytest.raises(redis.ResponseError) as refusal:
        client.set("lock", "me", nx=True)
    assert refusal.type is redis.exceptions.TryAgainError or "UNKNOWN" in str(refusal.value)
    assert client.client_id() == connection


@pytest.mark.parametrize("language", CLAIM)
def test_the_documented_settings_send_no_write_twice(own_ring: Ring, tmp_path: Path, language: str) -> None:
    entry, (entry_pid, *others) = own_ring.nodes[0], own_ring.pids()
    example = re.findall(rf"```{language}\n(.*?archive = .*?\n)", (ROOT / "docs/api.md").read_text(), re.S)[0]
    script = tmp_path / ("claim.py" if language == "python" else "claim.mjs")
    script.write_text(example.replace("7401", str(entry.resp_port)) + CLAIM[language])
    if language == "js":
        run("npm", "install", "--silent", "--prefix", tmp_path, IOREDIS)
    command = [sys.executable if language == "python" else "node", str(script)]
    with paused(others):
        client = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        assert client.stdout
        assert client.stdout.readline() == "sending\n"
        time.sleep(0.3)
        os.kill(entry_pid, signal.SIGKILL)
        wait_for(lambda: entry_pid not in own_ring.pids(), "the node's end")
    flags = [f"--http=127.0.0.1:{entry.http_port}", f"--resp=127.0.0.1:{entry.resp_port}", "--host=host0"]
    restart = [RINGKEEP, "node", f"--data={tmp_path / 'node0'}", f"--listen={entry.peer_addr}", *flags]
    with running(restart, tmp_path / "restart.log"):
        assert client.communicate(timeout=60)[0] == "unknown\n"
