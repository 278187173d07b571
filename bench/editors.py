#!/usr/bin/env python3
"""Many editors of one set, and of one counter, among real processes on the emulated internet.

    bench/editors.py [FOLDER WITH ringkeep AND ringkeep-load]

Each editor sends one edit at a time, through its own node. A lone editor's wait depends on where its node and
its key are, so that is measured from every node, each with several keys of its own.
It fails if a count is wrong.
"""

import http.client
import itertools
import json
import random
import statistics
import subprocess
import sys
import tempfile
import time
import uuid
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

ROOT = Path(__file__).resolve().parent.parent
PROGRAMS = Path(sys.argv[1]) if sys.argv[1:] else ROOT / "target/release"
NODES, SECONDS, MEMBERS = 24, 15, 3000
EDITORS, LONE_KEYS, LONE_EDITS = 48, 4, 5


class Kind(NamedTuple):
    name: str
    first: Callable[[], object]
    change: Callable[[], object]
    field: str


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


def spread(waits: Sequence[float]) -> str:
    cuts = statistics.quantiles(waits, n=100, method="inclusive")
    return f"{1000 * cuts[49]:.0f} / {1000 * cuts[98]:.0f} ms"


def new_key(link: http.client.HTTPConnection, kind: Kind) -> tuple[str, int]:
    key = f"{kind.name}-{uuid.uuid4().hex}"
    return key, patch(link, key, kind.first())[kind.field]


def alone(nodes: list[str], kind: Kind) -> None:
    def prepare(node: str) -> list[tuple[str, int]]:
        return [new_key(http.client.HTTPConnection(node), kind) for _ in range(LONE_KEYS)]

    def edit(node: str, keys: list[tuple[str, int]]) -> list[float]:
        link, waits = http.client.HTTPConnection(node), []
        for turn, (key, first) in itertools.product(range(1, LONE_EDITS + 1), keys):
            time.sleep(random.random())
            sent = time.monotonic()
            if patch(link, key, kind.change())[kind.field] != first + turn:
                sys.exit(f"the count of {key} is wrong")
            waits.append(time.monotonic() - sent)
        return waits

    with ThreadPoolExecutor(len(nodes)) as pool:
        keys = list(pool.map(prepare, nodes))
        waits = [wait for waits in pool.map(edit, nodes, keys) for wait in waits]
    print(f"{kind.name}, alone: {spread(waits)}")


def together(nodes: list[str], kind: Kind) -> None:
    key, _ = new_key(http.client.HTTPConnection(nodes[0]), kind)
    began = time.monotonic()

    def edit(editor: int) -> list[tuple[int, float]]:
        link, done = http.client.HTTPConnection(nodes[editor % len(nodes)]), []
        while (sent := time.monotonic()) < began + SECONDS:
            done.append((patch(link, key, kind.change())[kind.field], time.monotonic() - sent))
        return done

    with ThreadPoolExecutor(EDITORS) as pool:
        counts, waits = zip(*(it for done in pool.map(edit, range(EDITORS)) for it in done), strict=True)
    if sorted(counts) != list(range(min(counts), min(counts) + len(counts))):
        sys.exit(f"the counts of {key} are wrong")
    rate = len(counts) / (time.monotonic() - began)
    print(f"{kind.name}, {EDITORS} editors: {rate:.0f} a second, {spread(waits)}")


def add_books(count: int) -> object:
    return {"add": [f"/books/OL{uuid.uuid4().int % 10**10}M" for _ in range(count)]}


SET = Kind("set", lambda: add_books(MEMBERS), lambda: add_books(1), "count")
COUNTER = Kind("counter", lambda: {"increment": 1}, lambda: {"increment": 1}, "value")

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
            for kind in (COUNTER, SET):
                alone(nodes, kind)
                together(nodes, kind)
        finally:
            host.terminate()
