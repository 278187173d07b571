#!/usr/bin/env python3
"""watch.py HOST_PID RING OUT [TOKEN_FILE]: notes where a machine's time goes, for as long as its `host` runs.

Each line of OUT/watch.jsonl.gz has the kernel's counters, and what threads and nodes did since the last line.
"""

import gzip
import json
import sys
import threading
import time
from collections import Counter, defaultdict
from contextlib import suppress
from http.client import HTTPConnection, HTTPException
from pathlib import Path

EVERY_SECONDS = 4
SCRAPE_EVERY_SECONDS = 12
PROC = Path("/proc")
LEVELS = ("known_peers", "problems", "ready", "ranges", "uplink_bytes")

host, ring, out = PROC / sys.argv[1], Path(sys.argv[2]), Path(sys.argv[3])
headers = {"Authorization": f"Bearer {Path(sys.argv[4]).read_text()}"} if sys.argv[4:] else {}
lock = threading.Lock()
counted: dict[str, float] = defaultdict(float)
levels: dict[str, dict[str, float]] = {}


def scrape(address: str) -> dict[str, float]:
    connection = HTTPConnection(address, timeout=2)
    connection.request("GET", "/metrics", headers=headers)
    lines = connection.getresponse().read().decode().splitlines()
    connection.close()
    pairs = (line[9:].rpartition(" ") for line in lines if line[0] != "#" and "_bucket" not in line)
    return {name: float(value) for name, _, value in pairs}


def follow_nodes() -> None:
    """Reads one node at a time, evenly, so that no burst of reading shows in their waits."""
    before: dict[str, dict[str, float]] = {}
    while True:
        lines = (ring / "nodes").read_text().splitlines() if (ring / "nodes").exists() else []
        addresses = [line.split()[0] for line in lines if not line.endswith("killed")]
        with lock:
            for gone in levels.keys() - addresses:
                del levels[gone]
        for address in addresses:
            with suppress(OSError, HTTPException):
                metrics = scrape(address)
                with lock:
                    for name, value in metrics.items():
                        if "_total" in name:
                            counted[name] += max(0, value - before.get(address, {}).get(name, 0))
                    before[address] = metrics
                    levels[address] = {name: it for name, it in metrics.items() if name.startswith(LEVELS)}
            time.sleep(min(1, SCRAPE_EVERY_SECONDS / len(addresses)))
        time.sleep(0.1)


def read_threads() -> dict[Path, tuple[str, list[int]]]:
    """Each thread's program and name, its nanoseconds on a core and queueing for one, and its turns."""
    threads = {}
    for process in PROC.glob("[0-9]*"):
        with suppress(OSError):
            program = (process / "comm").read_text().strip()
            for task in (process / "task").iterdir():
                name = (task / "comm").read_text().strip() if program.startswith("ringkeep") else ""
                account = [int(it) for it in (task / "schedstat").read_text().split()]
                threads[task] = (f"{program.partition('/')[0]}:{name}", account)
    return threads


def read_kernel() -> dict[str, object]:
    udp = [line.split()[1:] for line in (PROC / "net/snmp").read_text().splitlines() if line[:4] == "Udp:"]
    disks = [line.split() for line in (PROC / "diskstats").read_text().splitlines()]
    return {
        "cpu": [int(it) for it in (PROC / "stat").read_text().split()[1:9]],
        "udp": dict(zip(udp[0], map(int, udp[1]), strict=True)),
        "disks": {it[2]: [int(count) for count in it[3:]] for it in disks if it[7] != "0"},
    }


threading.Thread(target=follow_nodes, daemon=True).start()
last = read_threads()
with gzip.open(out / "watch.jsonl.gz", "wt") as file:
    while host.exists():
        time.sleep(EVERY_SECONDS - time.time() % EVERY_SECONDS)
        line, threads = {"time": round(time.time(), 2), **read_kernel()}, read_threads()
        spent: dict[str, list[int]] = defaultdict(lambda: [0, 0, 0])
        for task, (name, account) in threads.items():
            for column, then in enumerate(last[task][1] if task in last else [0, 0, 0]):
                spent[name][column] += account[column] - then
        last = threads
        line["threads"] = {name: [it[0] // 1000, it[1] // 1000, it[2]] for name, it in spent.items() if it[2]}
        with lock:
            line["counted"] = {name: round(count, 3) for name, count in counted.items() if count}
            counted.clear()
            line["levels"] = sum(map(Counter, levels.values()), Counter[str]())
            held = ([it[name] for name in it if name.startswith("ranges{")] for it in levels.values())
            line["ranges_max"] = max(map(sum, held), default=0)
            line["known_peers"] = sorted(it.get("known_peers", 0) for it in levels.values())[::16]
        print(json.dumps(line), file=file, flush=True)
