#!/usr/bin/env python3
"""One machine's part in a run on many. Run each step on all machines, and wait for all before the next.

docs/internals/load-tool.md has the order of the steps. It needs only Python's own library.
"""

import argparse
import gzip
import json
import math
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from pathlib import Path
from urllib.request import urlopen

from plan import GATEWAY, JUDGE, Machine, Plan

sys.path.append(str(Path(__file__).parents[1]))
from archivist import digest_of_catalog, digest_of_export, write_catalog

BASE_PORT, BUNDLE_PORT, COLLECTOR_PORT = 15000, 14999, 7399
GATEWAY_MBIT_S = 1000
BURST_SHARE = 0.1
BULK_SECONDS_MAX = 150
SLOW_LINES_KEPT = 150
COSTS = ["sent_bytes_per_second", "addresses_met_in_30s", "cpu_percent", "rss_mib"]


def log_of(name: str) -> Path:
    return Path(args.out / f"{name}.log")


def spawn(name: str, *command: object) -> subprocess.Popen[bytes]:
    with log_of(name).open("ab") as log:
        words = [str(word) for word in command]
        return subprocess.Popen(
            words, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
        )


def mark(name: str, began: float, ended: float) -> None:
    with (args.out / "marks.jsonl").open("a") as marks:
        print(json.dumps({"name": name, "began": began, "ended": ended}), file=marks)


def entrance(machine: Machine) -> list[object]:
    """A gateway serves other machines, so that it need not share its cores with its load."""
    if machine.role == GATEWAY:
        return ["--nodes", f"{machine.address}:{BASE_PORT}", "--token-file", args.plan / "token"]
    return ["--node-list", ring / "nodes"]


def generate(command: str, name: str, *options: object, count: int) -> subprocess.Popen[bytes]:
    """Starts a generator that sends its history to the judges."""
    judges = ",".join(f"{it.address}:{COLLECTOR_PORT}" for it in plan.machines if it.role == JUDGE)
    run = ["--seed", plan.seed, "--keys", plan.keys]
    share = ["--index", args.index, "--count", count, "--collectors", judges]
    return spawn(name, load_tool, command, *run, *share, "--history", histories / name, *options)


def finish(name: str, process: subprocess.Popen[bytes]) -> None:
    if process.wait():
        sys.exit(log_of(name).read_text()[-300:])


def spin(until: float) -> int:
    """Counts turns of a mix of system calls and scattered reads, as a node's work is."""
    (reader, writer), table, turns = os.pipe(), list(range(1 << 20)), 0
    while time.time() < until:
        os.write(writer, b"x")
        turns += len(os.read(reader, 1)) + 0 * table[turns * 40503 % len(table)]
    return turns


def gauge() -> None:
    """Measures this machine with all its cores busy, so that `plan.py` can give it its share of nodes."""
    cores = len(os.sched_getaffinity(0))
    with ProcessPoolExecutor(cores) as pool:
        speed = sum(pool.map(spin, [time.time() + 4] * cores))
    model = re.search(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())
    facts = {"index": args.index, "speed": speed, "cores": cores, "model": model and model[1]}
    (args.out / "gauge.json").write_text(json.dumps(facts))


def form() -> None:
    histories.mkdir(parents=True)
    if me.role == JUDGE:
        listen = f"{me.address}:{COLLECTOR_PORT}"
        spawn("collect", load_tool, "collect", "--listen", listen, "--dir", args.dir / "collected")
        return
    began, network = time.time(), json.loads((args.plan / "wan.json").read_text())
    if me.role == GATEWAY:
        network["uplink_mbit_s"] = GATEWAY_MBIT_S
        # As docs/website.md asks.
        Path("/proc/sys/net/core/rmem_max").write_text(str(32 << 20))
    (args.dir / "network.json").write_text(json.dumps(network))
    regions = [
        f"{it.address}={network['regions'][0] if it.role == GATEWAY else it.role}"
        for it in plan.machines
        if it.role != JUDGE
    ]
    seeds = plan.members[:: max(1, len(plan.members) // 3)][:3]
    options = {
        "dir": ring,
        "invite": shutil.copy(args.plan / "invitation", args.dir),
        "join": ",".join(f"{it.address}:{BASE_PORT + 2}" for it in seeds),
        "ip": me.address,
        "base-port": BASE_PORT,
        "bundle-port": BUNDLE_PORT,
        "host": f"m{args.index}",
        "nodes": me.nodes,
        "start-over": args.words[0],
        "network": args.dir / "network.json",
        "machines": ",".join(regions),
        "churn": "none" if me.role == GATEWAY else "none,steady,rough,steady",
        "burst": round(BURST_SHARE * me.nodes),
        "costs-every": 30,
    }
    if args.index == 0:
        options["founder"] = shutil.copytree(args.plan / "founder", args.dir / "founder")
        finish("found", spawn("found", args.tools / "ringkeep", "found", "--data", options["founder"]))
    words, token = [f"--{name}={value}" for name, value in options.items()], []
    if me.role == GATEWAY:
        token = [shutil.copy(args.plan / "token", args.dir)]
        words += ["--client-ip", me.address, "--", "--gateway", "--allow-plaintext", "--token-file", *token]
    host = spawn("host", load_tool, "host", *words)
    spawn("watch", sys.executable, Path(__file__).with_name("watch.py"), host.pid, ring, args.out, *token)
    while not re.search(r"^ready", log_of("host").read_text(), re.MULTILINE):
        if host.poll() is not None:
            sys.exit(log_of("host").read_text()[-300:])
        time.sleep(0.2)
    mark("forming", began, time.time())


def preload() -> None:
    if me in plan.members:
        began = time.time()
        finish("loading", generate("preload", "loading", *entrance(me), count=len(plan.members)))
        mark("loading", began, time.time())


def host_pid() -> int:
    return int((ring / "pid").read_text())


def node_pids() -> list[str]:
    return subprocess.check_output(["pgrep", "-P", str(host_pid())], text=True).split()


def churn() -> None:
    """Steps to the next style: steady, rough, and steady again."""
    if me in plan.members:
        os.kill(host_pid(), signal.SIGUSR2)


def burst() -> None:
    """A tenth as many nodes again join within a minute, all through one seed. It does not wait for them."""
    if me in plan.members:
        os.kill(host_pid(), signal.SIGUSR1)


def pin() -> None:
    """Takes the cores of each gateway and of its emulated line, as lists for taskset.

    The line runs at real-time priority, so on a core that they share it interrupts the gateway.
    """
    if me.role == GATEWAY:
        for cores, pid in zip(args.words, [*node_pids(), host_pid()], strict=True):
            subprocess.run(["taskset", "-apc", cores, str(pid)], check=True, stdout=subprocess.DEVNULL)


def send_load(steps: list[str], share: float, *options: object) -> None:
    """The steps follow each other without a pause. Each is NAME:RATE:SECONDS[:OPTION=VALUE]."""
    # Summaries count by whole seconds.
    at, count, running = math.ceil(time.time()) + 1.0, len(plan.machines), []
    for step in steps:
        name, rate, seconds, *extras = step.split(":")
        time.sleep(max(0, at - 1 - time.time()))
        span = ["--start", f"{at:.3f}", "--seconds", seconds, "--summary", args.out / f"{name}.summary"]
        pace = ["--rate", float(rate) * share * count, *(f"--{it}" for it in extras)]
        running.append((name, generate("run", name, *span, *pace, *options, count=count)))
        mark(name, at, at := at + float(seconds))
    for name, process in running:
        finish(name, process)


def load() -> None:
    if me in plan.members:
        send_load(args.words, me.nodes / sum(it.nodes for it in plan.members), *entrance(me))


def gateway() -> None:
    """Takes the places in the plan of the machine that sends and of the gateway, and then the steps."""
    sender, target = (plan.machines[int(it)] for it in args.words[:2])
    if me == sender:
        send_load(args.words[2:], 1, *entrance(target), "--threads", 4, "--connections", 128)


def catalog() -> None:
    """Writes so many records for `bulk`. It needs no plan, so it can precede the other machines."""
    args.dir.mkdir(parents=True, exist_ok=True)
    write_catalog(args.dir / "catalog.txt", range(int(args.words[0])), 500)


def bulk() -> None:
    """Takes two places, as `gateway` does, and then `import` of the catalog, `export` or `restore` of that.

    No load may run from the export on. Later gets show whether the load's records came through unchanged.
    """
    sender, target = (plan.machines[int(it)] for it in args.words[:2])
    if me == sender:
        os.environ["XDG_STATE_HOME"] = str(args.dir)
        program = ["timeout", BULK_SECONDS_MAX, args.tools / "ringkeep"]
        commands = {
            "import": ["import", args.dir / "catalog.txt"],
            "export": ["export", "--out", args.dir / "export.jsonl"],
            "restore": ["import", args.dir / "export.jsonl"],
        }
        for name in args.words[2:]:
            began, words = time.time(), commands[name]
            process = spawn(name, *program, *words, "--json", "--node", *entrance(target)[1:])
            process.wait()
            mark(name, began, time.time())
            finish(name, process)
            print(log_of(name).read_text().splitlines()[-1], flush=True)


def check_export() -> None:
    """The export must hold exactly the catalog, beside the load's own records."""
    if (export := args.dir / "export.jsonl").exists():
        with export.open("rb") as lines, (args.dir / "books").open("wb") as books:
            books.writelines(it for it in lines if it.lstrip().startswith(b'{"key":"/books/'))
        if digest_of_export(args.dir / "books") != digest_of_catalog(args.dir / "catalog.txt"):
            sys.exit("WRONG ANSWERS: the export differs from the catalog")
        print("the export holds the catalog")


def profile() -> None:
    """Samples the whole machine, and then counts four nodes' system calls. Needs perf and strace."""
    seconds, record = args.words[0], args.dir / "perf.data"
    name = f"profile-{int(time.time())}"
    finish(name, spawn(name, "perf", "record", "-ag", "-F", 499, "-o", record, "sleep", seconds))
    script = ["perf", "script", "-i", str(record), "-F", "comm,ip,sym"]
    samples: Counter[str] = Counter()
    for sample in subprocess.run(script, capture_output=True, text=True, check=True).stdout.split("\n\n"):
        thread, *frames = [line.strip() for line in sample.strip().splitlines()] or [""]
        symbols = [frame.partition(" ")[2] for frame in frames]
        if frames:
            outside = "kernel" if frames[0].startswith("ffff") else "user"
            call = next((it[10:] for it in symbols if it.startswith("__x64_sys_")), outside)
            samples[f"{thread}\t{call}\t{symbols[0][:120]}"] += 1
    (args.out / f"{name}.json.gz").write_bytes(gzip.compress(json.dumps(samples).encode()))
    if me in plan.members:
        targets = [f"--attach={pid}" for pid in node_pids()[-4:]]
        spawn(f"calls-{int(time.time())}", "timeout", "-sINT", seconds, "strace", "-cfq", *targets).wait()


def positions() -> None:
    """Counts the nodes that have no position yet. Until few lack one, the ring has not finished forming."""
    if me in plan.members:
        lines = [it.split() for it in (ring / "nodes").read_text().splitlines() if not it.endswith("killed")]
        lacking = 0
        for address, _ in lines:
            with suppress(OSError), urlopen(f"http://{address}/v1/status", timeout=2) as reply:
                lacking += json.load(reply).get("position") is None
        with log_of("positions").open("a") as log:
            print(int(time.time()), lacking, len(lines), file=log)


def read_back() -> None:
    if written := list(histories.iterdir()):
        began, gateways = time.time(), [it for it in plan.machines if it.role == GATEWAY]
        entry = gateways[args.index % len(gateways)] if me.role == JUDGE else me
        options = [*entrance(entry), "--window", 2 * me.nodes if me in plan.members else 4096, *written]
        finish("back", generate("read-back", "back", *options, count=len(plan.machines)))
        mark("reading back", began, time.time())


def gather() -> None:
    """Leaves in --out what is worth keeping of the nodes' logs."""
    if me.role == JUDGE:
        return
    kinds: Counter[str] = Counter()
    slow = []
    for log in ring.glob("node*.log"):
        for line in log.read_text(errors="replace").splitlines():
            is_slow = " took " in line
            kinds[re.sub(r"\b[0-9a-f]*\d[\w.:]*", "#", line)[: 40 if is_slow else 130]] += 1
            slow += [line[:900]] * is_slow
    notes = {"kinds": kinds.most_common(60), "slow": sorted(slow)[:: len(slow) // SLOW_LINES_KEPT + 1]}
    (args.out / "logs.json.gz").write_bytes(gzip.compress(json.dumps(notes).encode()))
    spans = [json.loads(line) for line in (ring / "costs.jsonl").read_text().splitlines()]
    for span in spans:
        nodes = span.pop("nodes")
        span |= {name: [float(f"{node[name]:.3g}") for node in nodes] for name in COSTS}
    (args.out / "costs.json.gz").write_bytes(gzip.compress(json.dumps(spans).encode()))
    shutil.copy(ring / "events", args.out)


def check() -> None:
    """Takes the clocks' skew in ms, and the Unix time at which reading back began."""
    if me.role == JUDGE:
        skew, since = args.words
        options = ["--skew-ms", skew, "--read-since", since, "--summary", args.out / "fine.summary"]
        finish("check", spawn("check", load_tool, "check", args.dir / "collected", *options))
        print(log_of("check").read_text().splitlines()[-1])


UNPLANNED = [gauge, catalog]
STEPS = [
    form,
    preload,
    churn,
    burst,
    pin,
    load,
    gateway,
    bulk,
    profile,
    positions,
    read_back,
    gather,
    check,
    check_export,
]

if __name__ == "__main__":
    steps = {step.__name__.replace("_", "-"): step for step in UNPLANNED + STEPS}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--index", type=int, required=True, help="this machine's place in the plan")
    parser.add_argument("--plan", type=Path, required=True, help="the folder that plan.py wrote")
    parser.add_argument("--tools", type=Path, required=True, help="the folder of ringkeep and ringkeep-load")
    parser.add_argument("--dir", type=Path, required=True, help="for the nodes' data")
    parser.add_argument("--out", type=Path, required=True, help="for what table.py reads")
    parser.add_argument("step", choices=steps)
    parser.add_argument("words", nargs="*")
    args = parser.parse_args()
    args.out.mkdir(parents=True, exist_ok=True)
    ring, histories, load_tool = args.dir / "ring", args.dir / "histories", args.tools / "ringkeep-load"
    if steps[args.step] in STEPS:
        plan = Plan.load(args.plan)
        me = plan.machines[args.index]
    steps[args.step]()
