"""The whole ring through one node."""

import json
import os
import signal
import subprocess
import time
from pathlib import Path
from typing import Any

from harness import RINGKEEP, Node, dev_ring, wait_for
from lab import Lab, internet


def summary(node: Node) -> tuple[int, Any]:
    ended = subprocess.run([RINGKEEP, "ring", "--json", "--node", node.url], capture_output=True, timeout=120)
    return ended.returncode, json.loads(ended.stdout)


def test_the_summary_names_a_deleting_gateway_and_counts_ranges_at_risk(tmp_path: Path) -> None:
    with dev_ring(tmp_path, 4, 3, "--zone=north") as ring:
        ring.wait_until_sound(4)
        for number in range(30):
            assert ring.nodes[1].redis().set(f"k{number}", "v")
        with ring.joined("vandal", "--gateway") as (gateway, _):
            wait_for(gateway.is_ready, "the gateway")
            assert gateway.redis().delete(*(f"k{number}" for number in range(10))) == 10
            vandal = gateway.http("GET", "/v1/status").json["id"]
        wait_for(lambda: summary(ring.nodes[0])[1]["disk_room_bytes"] > 0, "the disks to be measured")
        wait_for(lambda: summary(ring.nodes[0])[1]["writes_per_second"] > 0, "the writes to be counted", 3)
        code, whole = summary(ring.nodes[0])
        assert (code, whole["ok"], whole["keys"], whole["zones"]) == (0, True, 20, {"north": 4})
        version = ring.nodes[0].http("GET", "/v1/status").json["process"]["version"]
        assert whole["versions"] == {version: 4}
        assert [(it["node"]["id"], it["deletes"]) for it in whole["top_deleters"]] == [(vandal, 10)]
        assert [it["puts"] for it in whole["top_writers"]] == [30, 0]
        assert whole["writes_per_second"] > 0 == whole["failures_per_second"]

        paused = ring.pids()[2:]
        try:
            for pid in paused:
                os.kill(pid, signal.SIGSTOP)
            code, cut = summary(ring.nodes[0])
        finally:
            for pid in paused:
                os.kill(pid, signal.SIGCONT)
        assert (code, cut["ok"], cut["nodes"], cut["ranges_without_quorum"]) == (4, False, 2, 2)


def test_a_newcomer_serves_from_the_moment_that_it_says_it_is_ready(lab: Lab) -> None:
    lab.form(3)
    lab.emulate(wan=internet(round_trip_ms=200, uplink_mbit_s=10))
    node = lab.add()
    deadline = time.monotonic() + 60
    while node.http("GET", "/readyz?local=true").status != 200:
        assert time.monotonic() < deadline, "the newcomer is not ready"
    assert [node.http(method, "/v1/keys/k", b"").status for method in ("GET", "PUT")] == [404, 201]
