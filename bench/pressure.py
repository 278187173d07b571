#!/usr/bin/env python3
"""A region's cut and return, or a want of processor time, among real processes on the emulated internet.

    taskset -c 0-3 unshare --net bench/pressure.py cut|starve DIR [OPTIONS] [-- NODE ARGUMENTS]

Twelve hosts share four cores. The three on the first core are one region.
`cut` parts it from the rest, with nftables, and `starve` runs busy loops beside the nodes.
It prints the waits in each phase, and fails if an answer was wrong.
"""

import argparse
import json
import os
import signal
import socket
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
CORES, HOSTS_A_CORE = 4, 3
HOSTS = CORES * HOSTS_A_CORE
CALM_SECONDS = 15

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
parser.add_argument("fault", choices=["cut", "starve"])
parser.add_argument("dir", type=Path)
parser.add_argument("--programs", type=Path, default=ROOT / "target/release")
parser.add_argument("--nodes", type=int, default=180)
parser.add_argument("--rate", type=float, default=3.4, help="requests a second for each node")
parser.add_argument("--workload", default="catalog")
parser.add_argument("--lasts", type=int, default=45, help="seconds of the fault")
parser.add_argument("--after", type=int, default=60, help="seconds of load after it")
parser.add_argument("--loops", type=int, default=40, help="busy loops on each starved core")
parser.add_argument("--starved", type=int, default=CORES, help="how many cores have them")
parser.add_argument("node_args", nargs="*")
args = parser.parse_intermixed_args()
cores = sorted(os.sched_getaffinity(0))[:CORES]
ips = [f"127.0.0.{10 + host}" for host in range(HOSTS)]
load = args.programs / "ringkeep-load"


def run(*command: object) -> str:
    return subprocess.run(list(map(str, command)), check=True, stdout=subprocess.PIPE, text=True).stdout


def start(stack: ExitStack, core: int, *command: object) -> subprocess.Popen[bytes]:
    log = stack.enter_context((args.dir / "log").open("a"))
    process = subprocess.Popen(list(map(str, ["taskset", "-c", core, *command])), stdout=log, stderr=log)
    stack.enter_context(process)
    stack.callback(process.terminate)
    return process


def start_hosts(stack: ExitStack) -> None:
    regions = json.loads((ROOT / "crates/load/data/wan.json").read_text())["regions"]
    others = [region for region in regions if region != "eu-west"] * 2
    places = ",".join(
        f"{ip}={region}" for ip, region in zip(ips, ["eu-west"] * HOSTS_A_CORE + others, strict=False)
    )
    count = args.nodes // HOSTS
    for host, ip in enumerate(ips):
        joins = ["--invite", args.dir / "0/invitation", "--join", f"{ips[0]}:10002"] if host else []
        labels = [word for node in range(count) for word in ("--host", f"h{host}-{node}")]
        where = [
            "--dir",
            args.dir / str(host),
            "--ip",
            ip,
            "--base-port",
            10000 + 1500 * host,
            "--nodes",
            count,
        ]
        network = ["--wan", "--machines", places]
        start(
            stack,
            cores[host // HOSTS_A_CORE],
            load,
            "host",
            *where,
            *network,
            *joins,
            *labels,
            "--",
            *args.node_args,
        )
        while not (args.dir / "0/invitation").exists():
            time.sleep(0.1)
        time.sleep(count / 10)
    for host in range(HOSTS):
        while "ready" not in (args.dir / f"{host}/events").read_text():
            time.sleep(0.5)


def start_loops(stack: ExitStack) -> int:
    """Returns their process group. They wait stopped, as a starved script would take minutes over them."""
    loop = "taskset -c {} sh -c 'kill -STOP $$; while :; do :; done' & "
    script = "".join(loop.format(core) for core in cores[: args.starved] * args.loops) + "wait"
    group = stack.enter_context(subprocess.Popen(["sh", "-c", script], process_group=0)).pid
    stack.callback(os.killpg, group, signal.SIGKILL)
    return group


def strike(stack: ExitStack, loops: int | None) -> None:
    if loops:
        os.killpg(loops, signal.SIGCONT)
        stack.callback(os.killpg, loops, signal.SIGSTOP)
        return
    inside, outside = f"{ips[0]}-{ips[HOSTS_A_CORE - 1]}", f"{ips[HOSTS_A_CORE]}-{ips[-1]}"
    drops = f"ip saddr {inside} ip daddr {outside} drop; ip saddr {outside} ip daddr {inside} drop;"
    run("nft", f"table ip cut {{ chain in {{ type filter hook input priority 0; {drops} }}; }}")
    stack.callback(run, "nft", "delete table ip cut")


def sleep_until(moment: float) -> None:
    time.sleep(max(0.0, moment - time.time()))


if [name for _, name in socket.if_nameindex() if name.startswith(("e", "w"))] or len(cores) < CORES:
    sys.exit("run it on four cores, and under `unshare --net`")
run("ip", "link", "set", "lo", "up")
args.dir.mkdir(parents=True)
dataset = ["--seed", int(time.time()), "--keys", 20 * args.nodes]
with ExitStack() as ring:
    start_hosts(ring)
    loops = start_loops(ring) if args.fault == "starve" else None
    time.sleep(25)
    run(
        load,
        "preload",
        *dataset,
        "--node-list",
        args.dir / "0/nodes",
        "--history",
        args.dir / "preload.history",
    )
    began = int(time.time()) + 3
    struck = began + CALM_SECONDS
    healed = struck + args.lasts
    plan = ["--workload", args.workload, "--rate", int(args.rate * args.nodes), "--count", HOSTS]
    plan += ["--start", began, "--seconds", healed + args.after - began]
    generators = []
    for host in range(HOSTS):
        own = ["--index", host, "--node-list", args.dir / f"{host}/nodes"]
        own += ["--history", args.dir / f"{host}.history", "--summary", args.dir / f"{host}.summary"]
        generators.append(start(ring, cores[host // HOSTS_A_CORE], load, "run", *dataset, *plan, *own))
    sleep_until(struck)
    with ExitStack() as fault:
        strike(fault, loops)
        sleep_until(healed)
    for generator in generators:
        generator.wait()

summaries = [args.dir / f"{host}.summary" for host in range(HOSTS)]
served = summaries[HOSTS_A_CORE:] if args.fault == "cut" else summaries
run(load, "merge", *served, "--series", args.dir / "series.jsonl")
for phase, counted, first, last in [
    ("calm", summaries, began, struck),
    ("first 10 s", served, struck, struck + 10),
    ("rest of the fault", served, struck + 10, healed),
    ("next 45 s", summaries, healed, healed + 45),
    ("later", summaries, healed + 45, healed + args.after),
]:
    if first < last:
        print(f"{phase}:", run(load, "merge", *counted, "--from", first, "--to", last).strip())
print(run(load, "check", *args.dir.glob("*.history")).strip())
