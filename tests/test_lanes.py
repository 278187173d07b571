"""A gateway takes more threads only while it is busy."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from pathlib import Path

import pytest
from harness import Node, wait_for
from lab import Lab, internet

CLIENTS = 16
KEYS = 150


def crew_size(pid: int) -> int:
    names = []
    for task in Path(f"/proc/{pid}/task").iterdir():
        with suppress(OSError):
            names.append((task / "comm").read_text().strip())
    return names.count("lane")


def send_burst(gateway: Node, burst: int) -> None:
    """Each connection's commands on one key must keep their order, as lanes open under them."""

    def converse(client: int) -> None:
        keys = [f"{client}/{index}" for index in range(KEYS)]
        with closing(gateway.redis(socket_timeout=30)) as connection:
            pipeline = connection.pipeline(transaction=False)
            for key in keys:
                pipeline.set(key, f"{key} {burst}")
            for key in keys:
                pipeline.get(key)
            assert pipeline.execute() == [True] * KEYS + [f"{key} {burst}".encode() for key in keys]

    with ThreadPoolExecutor(CLIENTS) as clients:
        list(clients.map(converse, range(CLIENTS)))


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 4, reason="lanes need four cores")
def test_lanes_open_under_load_close_after_it_and_let_the_gateway_stop(tmp_path: Path) -> None:
    with ExitStack() as stack:
        lab = Lab(tmp_path, stack)
        lab.emulate(wan=internet(200, 100))
        lab.form(3)
        gateway = lab.add("--gateway")
        process = lab.processes[3]
        wait_for(gateway.is_ready, "the gateway")
        for burst in range(2):
            wait_for(lambda: crew_size(process.pid) == 0, "the lanes to close")
            assert gateway.redis().set("quiet", burst)
            assert crew_size(process.pid) == 0
            send_burst(gateway, burst)
            assert 3 <= crew_size(process.pid) < len(os.sched_getaffinity(0))
        process.send_signal(signal.SIGTERM)
        assert process.wait(20) == 0
