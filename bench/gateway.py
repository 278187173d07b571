#!/usr/bin/env python3
"""Loads one real gateway in a ring of 20,000, and checks every answer.

    cargo build --release -p ringkeep -p ringkeep-load -p ringkeep-puppets
    unshare --net bench/gateway.py resp:100000 http:68000

One process plays all the members. Each step is PROTOCOL:RATE, and gets a line with the rate served,
the waits in ms as p50/p99, the gateway's CPU a request, in all and by thread, and its mean waits in ms.

A step of import:RECORDS runs that command instead, export:RECORDS then checks them all, and
restore:RECORDS imports that export. bare:RECORDS does so without its manifest.
"""

import argparse
import json
import os
import resource
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from archivist import digest_of_catalog, digest_of_export, records_of_catalog, write_catalog
from meters import middle_rate
from puppets import HTTP, IP, PORT, RELEASE, enter_network, mebibytes, metrics

BESIDE_SECONDS = 30
SEED, WARM_UP_SECONDS, JOIN_SECONDS_MAX, SETTLING_SECONDS = 1, 3, 90, 5
COMMANDS = {
    "import": "import catalog.txt",
    "export": "export --out export.jsonl --prefix /books/",
    "restore": "import export.jsonl",
    "bare": "import bare.jsonl",
}

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
parser.add_argument("steps", nargs="*", default=["resp:100000", "http:68000"])
parser.add_argument("--node", type=Path, default=RELEASE / "ringkeep")
parser.add_argument("--tools", type=Path, default=RELEASE, help="the folder of the load tool and the puppets")
parser.add_argument("--cpus", default="0-7", help="for the gateway")
parser.add_argument("--rig-cpus", default="8-31", help="for the puppets and the load")
parser.add_argument("--rig-threads", type=int, default=12)
parser.add_argument("--load-threads", type=int, default=4)
parser.add_argument("--connections", type=int, default=128, help="of each load thread, by Redis")
parser.add_argument("--members", type=int, default=20_000)
parser.add_argument("--lateness-ms", type=float, default=0, help="the mean by which members reply late")
parser.add_argument("--hot-keys", type=int, default=300, help="of the busiest keys, so many are hot")
parser.add_argument("--stolen-percent", type=int, default=7, help="of its time, a member stands still")
parser.add_argument("--keys", type=int, default=5_000_000)
parser.add_argument("--workload", default="catalog")
parser.add_argument("--max-age", type=int, help="that all gets allow; by Redis it must be 10")
parser.add_argument("--seconds", type=int, default=8, help="of each step, after a warm-up")
parser.add_argument("--perf", type=Path, help="a file for perf's record of the last step")
parser.add_argument(
    "--beside", type=int, help="requests a second by Redis, beside a last step that is a command"
)
args = parser.parse_args()


@dataclass
class Reading:
    at: float
    tally: dict[str, int]
    socket_drops: int
    # Each thread's name, and the nanoseconds that it has run.
    threads: dict[Path, tuple[str, int]]


def start(cpus: str, *command: object, log: str) -> subprocess.Popen[str]:
    process = subprocess.Popen(
        ["taskset", "--cpu-list", cpus, *map(str, command)],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=stack.enter_context((folder / log).open("a")),
        text=True,
    )
    stack.enter_context(process)
    stack.callback(process.kill)
    return process


def ask_rig(*prompt: str) -> str:
    assert rig.stdin
    assert rig.stdout
    print(*prompt, end="", file=rig.stdin, flush=True)
    return rig.stdout.readline().strip()


def read_at(when: float) -> Reading:
    time.sleep(max(0, when - time.time()))
    sockets = [line.split() for line in Path("/proc/net/udp").read_text().splitlines()]
    threads = {}
    for task in Path(f"/proc/{node.pid}/task").iterdir():
        with suppress(OSError):
            threads[task] = (
                (task / "comm").read_text().strip(),
                int((task / "schedstat").read_text().split()[0]),
            )
    drops = sum(int(fields[-1]) for fields in sockets if fields[1].endswith(f":{PORT:04X}"))
    return Reading(time.time(), json.loads(ask_rig("\n")), drops, threads)


def begin_load(protocol: str, rate: int, at: int, seconds: int) -> subprocess.Popen[str]:
    options = {
        "seed": SEED,
        "keys": args.keys,
        "nodes": HTTP,
        "workload": args.workload,
        "protocol": protocol,
        "rate": rate,
        "threads": args.load_threads,
        "connections": args.connections,
        "start": at,
        "seconds": seconds,
        "summary": folder / f"summary-{at}",
        "history": folder / "histories" / str(at),
    }
    options |= {"max-age": args.max_age} if args.max_age else {}
    words = [f"--{name}={value}" for name, value in options.items()]
    return start(args.rig_cpus, args.tools / "ringkeep-load", "run", *words, log="load.log")


def thread_micros(first: Reading, last: Reading) -> Counter[str]:
    micros: Counter[str] = Counter()
    for task, (name, ran) in last.threads.items():
        micros[name] += (ran - first.threads.get(task, (name, 0))[1]) // 1000
    return micros


def differences(catalog: Path, export: Path) -> str:
    wanted = Counter(records_of_catalog(catalog))
    with export.open(encoding="utf-8") as lines:
        found = Counter[tuple[str, ...]]((it["key"], it["value"]) for it in map(json.loads, lines))
    lacking, extra = ([key for key, _ in it] for it in (wanted - found, found - wanted))
    return f"the export lacks {len(lacking)}, as {lacking[:20]}, and has {len(extra)} more, as {extra[:20]}"


def waits_of(at: int, began: int, ends: int) -> Any:
    span = [folder / f"summary-{at}", "--from", began, "--to", ends]
    merge = start(args.rig_cpus, args.tools / "ringkeep-load", "merge", *span, log="load.log")
    return json.loads(merge.communicate()[0])


def show_waits(waits: Any) -> str:
    def wait(kind: str) -> str:
        return "/".join(
            "-" if waits[kind][it] is None else f"{waits[kind][it]:.0f}" for it in ("p50_ms", "p99_ms")
        )

    return f"gets {wait('gets')}, writes {wait('writes')}"


def show_delays(before: dict[str, float], after: dict[str, float], requests: float) -> str:
    grown = {name: it - before.get(name, 0) for name, it in after.items()}
    inbox, line = (1000 * grown.get(f"{it}_wait_seconds_total", 0) / requests for it in ("inbox", "line"))
    causes = [it.split('"')[1] for it, count in grown.items() if it.startswith("line_holds") and count]
    return f"inbox {inbox:.1f}, line {line:.1f}, held by {'+'.join(causes) or 'nothing'}"


def measure_command(name: str, records: int, is_last: bool) -> str:
    catalog, export = folder / "catalog.txt", folder / "export.jsonl"
    if name == "import":
        write_catalog(catalog, range(records), 500)
    elif name == "bare":
        (folder / "bare.jsonl").hardlink_to(export)
    at = int(time.time() + 1.5)
    load = begin_load("resp", args.beside, at, BESIDE_SECONDS) if args.beside and is_last else None
    words = [folder / it if "." in it else it for it in COMMANDS[name].split()]
    first, usage = read_at(0), resource.getrusage(resource.RUSAGE_CHILDREN)
    command = start(args.rig_cpus, args.node, *words, "--json", "--node", HTTP, log="command.log")
    record = ["perf", "record", "-F", 499, "--call-graph", "dwarf", "-o", args.perf, "-p", node.pid]
    perf = start(args.rig_cpus, *record, log="perf.log") if args.perf and is_last else None
    readings = [first]
    while command.poll() is None:
        readings.append(read_at(time.time() + 0.25))
    said, last = command.communicate()[0], readings[-1]
    progress = [(it.at, it.tally["bytes_in" if name == "export" else "bytes_out"]) for it in readings]
    own = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - sum(usage[:2])
    if perf:
        perf.terminate()
        perf.wait()
    if command.returncode:
        sys.exit(f"{name} exited {command.returncode}\n{(folder / 'command.log').read_text()}")
    if name == "export" and digest_of_export(export) != digest_of_catalog(catalog):
        sys.exit(f"WRONG ANSWERS: {differences(catalog, export)}")
    beside = ""
    if load:
        load.communicate()
        least, most = progress[0][1], progress[-1][1]
        middle = [int(when) for when, sent in progress if 0.25 < (sent - least) / (most - least) < 0.75]
        waits = waits_of(at, middle[0], middle[-1])
        beside = f"; beside its middle, {show_waits(waits)}, failed {waits['failures']}"
    submits = max(1, last.tally["submits"] - first.tally["submits"])
    micros, sent = (thread_micros(first, last), last.tally["bytes_out"] - first.tally["bytes_out"])
    threads = " ".join(f"{name} {us / records:.1f}" for name, us in micros.most_common() if us > records / 5)
    return (
        f"{name} {records / json.loads(said)['seconds']:.0f} a second, "
        f"middle {middle_rate(progress, records):.0f}, "
        f"{micros.total() / records:.1f} us ({threads}), {mebibytes(node.pid, 'VmHWM'):.0f} MiB; "
        f"command {1e6 * own / records:.1f} us; "
        f"out {sent / records:.0f} B, {records / submits:.1f} records a submit, "
        f"dropped {last.socket_drops - first.socket_drops}, rig late {last.tally['late_ms']} ms{beside}"
    )


def measure(protocol: str, rate: int, is_last: bool) -> str:
    if protocol in COMMANDS:
        return measure_command(protocol, rate, is_last)
    at = int(time.time() + 1.5)
    began, ends = at + WARM_UP_SECONDS, at + WARM_UP_SECONDS + args.seconds
    load = begin_load(protocol, rate, at, ends - at)
    first, before = read_at(began), metrics()
    if args.perf and is_last:
        record = ["perf", "record", "-g", "-o", args.perf, "-p", node.pid, "sleep", args.seconds - 1]
        start(args.rig_cpus, *record, log="perf.log").wait()
    last, after = read_at(ends - 0.1), metrics()
    load.communicate()

    waits = waits_of(at, began, ends)
    served = (waits["all"]["count"] - waits["all"]["failed"]) / args.seconds
    requests = max(served, 1) * (last.at - first.at)
    micros = thread_micros(first, last)
    each = {name: (count - first.tally[name]) / requests for name, count in last.tally.items()}
    threads = " ".join(
        f"{name} {us / requests:.1f}" for name, us in micros.most_common() if us > requests / 5
    )
    return (
        f"{protocol}:{rate} served {served:.0f}, {show_waits(waits)}, "
        f"{micros.total() / requests:.1f} us ({threads}), {mebibytes(node.pid, 'VmHWM'):.0f} MiB; "
        f"{show_delays(before, after, requests)}; "
        f"out {each['datagrams_out']:.2f} of {each['bytes_out']:.0f} B, "
        f"in {each['datagrams_in']:.2f} of {each['bytes_in']:.0f} B, reads {each['reads']:.2f}, "
        f"dropped {last.socket_drops - first.socket_drops}, rig late {last.tally['late_ms']} ms, "
        f"load late {waits['generator_late_max_ms']:.0f} ms, failed {waits['failures']}"
    )


enter_network(parser)
steps = [(protocol, int(rate)) for protocol, rate in (step.split(":") for step in args.steps)]
with ExitStack() as stack:
    folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=args.tools)))
    (folder / "histories").mkdir()
    os.environ["XDG_STATE_HOME"] = str(folder)
    is_older = (
        " 0.4." in subprocess.run([args.node, "--version"], capture_output=True, text=True, check=True).stdout
    )
    sizes = [
        f"--members={args.members}",
        f"--keys={args.keys}",
        f"--threads={args.rig_threads}",
        f"--seed={SEED}",
        f"--lateness-ms={args.lateness_ms}",
        f"--hot-keys={args.hot_keys}",
        f"--stolen-percent={args.stolen_percent}",
    ]
    sizes += ["--before-switch"] * is_older
    rig = start(args.rig_cpus, args.tools / "ringkeep-puppets", "serving", folder, *sizes, log="rig.log")
    ring = ["--data", folder / "node", "--invite", folder / "invitation", "--join", ask_rig()]
    ports = [
        "--listen",
        f"{IP}:{PORT}",
        "--advertise",
        f"{IP}:{PORT}",
        "--http",
        HTTP,
        "--resp",
        "127.0.0.1:7501",
    ]
    node = start(args.cpus, args.node, "node", "--gateway", *ring, *ports, log="node.log")
    give_up_at = time.monotonic() + JOIN_SECONDS_MAX
    while metrics().get("known_peers", 0) < args.members - 1:
        if time.monotonic() > give_up_at:
            sys.exit("the gateway did not fill its table:\n" + (folder / "node.log").read_text())
        time.sleep(0.25)
    time.sleep(SETTLING_SECONDS)
    # It meets its members, and opens its lanes.
    protocol, rate = ("resp", 3000) if steps[0][0] in COMMANDS else steps[0]
    begin_load(protocol, rate // 3, int(time.time() + 1.5), WARM_UP_SECONDS).communicate()
    for number, (protocol, rate) in enumerate(steps, 1):
        print(measure(protocol, rate, number == len(steps)), flush=True)
    check = start(args.rig_cpus, args.tools / "ringkeep-load", "check", folder / "histories", log="check.log")
    verdict = check.communicate()[0]
    if check.returncode:
        sys.exit(f"WRONG ANSWERS\n{(folder / 'check.log').read_text()}{verdict}")
    print("every answer was right")
