#!/usr/bin/env python3
"""Runs measures of docs/performance.md and docs/scale.md one after another, and prints a line for each."""

import argparse
import json
import subprocess
import sys
import time
from functools import reduce
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
BUILT = ROOT / "target/release"

# Each figure is a label, and the places in a report that are printed after it.
Figures = dict[str, str]
REAL: Figures = {
    "get": "waits.gets.p50_ms,p99_ms",
    "write": "waits.writes.p50_ms,p99_ms",
    "failed": "waits.all.failed",
    "bad%": "waits.failed_or_over_1s_percent",
    "B/s": "each_node.sent_bytes_per_second.median,mean,max",
    "us": "server_cpu_us_per_request",
    "MiB": "each_node.rss_mib.median",
    "late": "emulation_late.seconds,max_ms",
}
PEAK: Figures = {"rate": "requests_per_second", "us": "best.step.server_cpu_us_per_request"}
FIXED: Figures = {"ms": "steps.0.p50_ms,p99_ms", "failed": "steps.0.failed"}
FIXED["us"] = "steps.0.server_cpu_us_per_request"
LINKS: Figures = {
    "get": "calm.gets.p50_ms,p99_ms",
    "write": "calm.writes.p50_ms,p99_ms",
    "64KiB": "long.64_kib.puts.max_ms,failed,count",
    "1MiB": "long.1_mib.puts.max_ms,failed,count",
    "handoff": "handoff.range_keys,range_s,range_failed,range_longest_wait_ms",
}
IDLE: Figures = {
    "B/s": "sent_bytes_per_second.median",
    "cpu%": "cpu_percent.median",
    "MiB": "rss_mib.median",
}
SIMULATED: Figures = {
    "get": "gets.ms.p50,p99",
    "cold": "cold_gets.ms.p99",
    "write": "writes.ms.p50,p99",
    "bad%": "failed_or_over_1_s_percent",
}
COSTS: Figures = {
    "B/s": "bytes_sent_per_s_copying_aside.p50,mean,max",
    "met": "addresses_met_in_window.p50,max",
}
KILLS: Figures = {"get": "after_kill.probe_gets.ms.max", "resume": "after_kill.writes_resume_ms.p50,max"}
LOST_WRITES: Figures = {"unknown": "writes.unknown", "failed": "writes.failed"}

WAN = "wan --nodes {nodes} --keys 20000 --seconds 46"
T7 = "throughput --seconds 3"
LOAD = {
    "wan": (WAN, REAL),
    "aged": (f"{WAN} --max-age 10", REAL),
    "gateways": (f"{WAN} --gateways 2", REAL),
    "fixed": (f"{T7} --rate 100000 --fixed", FIXED),
    "r3": (f"{T7} --rate 100000", PEAK),
    "http": (f"{T7} --rate 40000 --protocol http", PEAK),
    "many-keys": (f"{T7} --rate 80000 --keys 1000000", PEAK),
    "r7": (f"{T7} --rate 60000 --nodes 7 --replicas 7", PEAK),
    "etcd": (
        "rivals --measure etcd --rate 20000",
        {"rate": "etcd.requests_per_second.0", "us": "etcd.server_cpu_us_per_request.0"},
    ),
    "links": ("links --measure calm,long,handoff --seconds 45", LINKS),
    "idle": ("idle --nodes 100", IDLE),
    "memory": ("memory --seconds 20", {"MiB": "rss_mib.median", "peak": "rss_peak_mib.median,max"}),
}
RING = "--nodes 3000 --records 30000 --warm-up 8 --seconds 20"
SMALL = "--nodes {nodes} --keys 20000 --records 20000 --seconds 46"
FULL = "--nodes 20000 --keys 5000000 --records 200000 --ramp 5 --warm-up 10 --seconds 30"
HOTTEST = "--nodes 1000 --records 10000 --rate 500 --warm-up 5 --seconds 6 --churn none"
SIM = {
    "sim-wan": (SMALL, SIMULATED | COSTS),
    "sim-gateways": (f"{SMALL} --gateways 2", SIMULATED | COSTS),
    "sim-full": (FULL, SIMULATED | COSTS),
    "sim-open": (RING, SIMULATED),
    "sim-homes": (f"{RING} --network crates/load/data/homes.json", SIMULATED),
    "sim-cities": (RING + " --network {cities}", SIMULATED),
    "sim-hidden": (f"{RING} --hidden 0.6", SIMULATED | {"open": "open_bytes_sent_per_s_copying_aside.mean"}),
    "sim-kills": ("--nodes 1000 --seconds 12 --warm-up 8 --kill 20 --churn none", KILLS),
    "sim-flash": (f"{FULL} --workload flash", SIMULATED),
    "sim-contended": (f"{FULL} --workload contended", SIMULATED),
    "sim-rough": (
        "--nodes 5000 --records 50000 --rate 3000 --seconds 120 --warm-up 5 --churn rough",
        SIMULATED,
    ),
    **{
        f"sim-{fate}-{puts}": (f"{HOTTEST} --hottest {fate} --hottest-puts {puts}", LOST_WRITES)
        for fate in ("die", "restart", "leave")
        for puts in (200, 470)
    },
}


def inside(part: Any, step: str) -> Any:
    return part and part[int(step) if step.isdigit() else step]


def show(report: Any, places: str) -> str:
    *path, ends = places.split(".")
    values = (reduce(inside, [*path, end], report) for end in ends.split(","))
    return "/".join("-" if it is None else f"{it:.0f}" if it >= 100 else f"{it:.3g}" for it in values)


def measure(name: str, options: argparse.Namespace) -> bool:
    flags, figures = (LOAD | SIM)[name]
    words = [word.format_map(vars(options)) for word in flags.split()]
    if name in LOAD:
        command = [f"{BUILT}/ringkeep-load", "bench", *words, f"--binary={options.programs}/ringkeep"]
    else:
        command = [f"{options.programs}/ringkeep-sim", "scale", *words, f"--seed={options.seed}"]
    began = time.monotonic()
    run = subprocess.run(command, cwd=ROOT, capture_output=True, text=True, check=False)
    line = [name, f"{time.monotonic() - began:.0f}s"]
    if run.stdout:
        report = json.loads(run.stdout)
        line += [f"{label}={show(report, places)}" for label, places in figures.items()]
    if run.returncode:
        line += ["FAILED", repr(run.stderr[-200:])]
    print(*line, flush=True)
    return run.returncode == 0


def whole_path(text: str) -> Path:
    return Path(text).resolve()


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("names", nargs="+", choices=list(LOAD | SIM))
parser.add_argument("--programs", type=whole_path, default=BUILT, help="another build's folder, to compare")
parser.add_argument("--nodes", type=int, default=600, help="for wan and gateways, real or simulated")
parser.add_argument("--seed", type=int, default=1, help="for the simulator; real runs take a new one")
parser.add_argument("--cities", type=whole_path, default="cities.json", help="the network of sim-cities")
given = parser.parse_args()
passes = [measure(name, given) for name in given.names]
sys.exit(not all(passes))
