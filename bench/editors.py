#!/usr/bin/env python3
"""Many editors of one set, and of one counter, among real processes on the emulated internet.

    bench/editors.py [FOLDER WITH ringkeep AND ringkeep-load]

Each editor sends one edit at a time, through its own node. It fails if a count is wrong.
"""

import http.client
import json
import statistics
import subprocess
import sys
import tempfile
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
PROGRAMS = Path(sys.argv[1]) if sys.argv[1:] else ROOT / "target/release"
NODES, SECONDS, MEMBERS = 24, 15, 3000


def patch(link: http.client.HTTPConnection, key: str, change: object) -> Any:
    name = {"Idempotency-Key": uuid.uuid4().hex}
    for _ in range(100):
        link.request("PATCH", f"/v1/keys/{key}", json.dumps(change), name)
        reply = link.getresponse()
        body = reply.read()
        if reply.status == 200:
            return json.loads(body)
        time.sleep(0.1)
    raise RuntimeError(body)


def measure(nodes: list[str], editors: int, key: str, change: Callable[[], object], field: str) -> None:
    began = time.monotonic()

    def edit(editor: int) -> list[tuple[int, float]]:
        link, done = http.client.HTTPConnection(nodes[editor % len(nodes)]), []
        while (sent := time.monotonic()) < began + SECONDS:
            done.append((patch(link, key, change())[field], time.monotonic() - sent))
        return done

    with ThreadPoolExecutor(editors) as pool:
        counts, waits = zip(*(it for done in pool.map(edit, range(editors)) for it in done), strict=True)
    if sorted(counts) != list(range(min(counts), min(counts) + len(counts))):
        sys.exit(f"the counts of {key} are wrong")
    cuts = statistics.quantiles(waits, n=100, method="inclusive")
    rate = len(counts) / (time.monotonic() - began)
    print(f"{key}, {editors} editors: {rate:.0f} a second, {1000 * cuts[49]:.0f} / {1000 * cuts[98]:.0f} ms")


def new_book() -> str:
    return f"/books/OL{uuid.uuid4().int % 10**10}M"


with tempfile.TemporaryDirectory() as folder:
    ring = Path(folder) / "ring"
    flags = [f"--binary={PROGRAMS / 'ringkeep'}", f"--dir={ring}", f"--nodes={NODES}", "--start-over=10"]
    network = f"--network={ROOT / 'crates/load/data/wan.json'}"
    with subprocess.Popen(
        [PROGRAMS / "ringkeep-load", "host", network, *flags], stdout=subprocess.DEVNULL
    ) as host:
        try:
            time.sleep(60)
            nodes = [line.split()[0] for line in (ring / "nodes").read_text().splitlines()]
            for editors in (1, 48):
                key = f"set-{uuid.uuid4().hex[:6]}"
                patch(
                    http.client.HTTPConnection(nodes[0]), key, {"add": [new_book() for _ in range(MEMBERS)]}
                )
                measure(nodes, editors, key, lambda: {"add": [new_book()]}, "count")
                measure(nodes, editors, key.replace("set", "counter"), lambda: {"increment": 1}, "value")
        finally:
            host.terminate()
