#!/usr/bin/env python3
"""One real node joins a ring of 100,000 under steady churn, over a line of 10 Mbit/s.

    cargo build --release -p ringkeep -p ringkeep-net --bins --example crowd
    unshare --net bench/crowd.py DIR

One process plays all the other members.
This prints how long the node takes to fill its table, and its memory, upload and processor time at rest.
"""

import argparse
import json
import os
import re
import subprocess
import time
import urllib.request
from contextlib import ExitStack
from pathlib import Path

RELEASE = Path(__file__).resolve().parent.parent / "target/release"
IP, HTTP = "198.18.0.1", "127.0.0.1:7500"
IP_AND_UDP_HEADERS = 28
JOIN_SECONDS_MAX, SETTLING_SECONDS = 120, 45

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
parser.add_argument("dir", type=Path)
parser.add_argument("--node", type=Path, default=RELEASE / "ringkeep")
parser.add_argument("--crowd", type=Path, default=RELEASE / "examples/crowd")
parser.add_argument("--members", type=int, default=100_000)
parser.add_argument("--seconds", type=int, default=120, help="of rest")
parser.add_argument("node_args", nargs="*")
args = parser.parse_intermixed_args()


def metrics() -> dict[str, float]:
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            f"http://{HTTP}/metrics"
        ) as page:
            text = page.read().decode()
    except OSError:
        return {}
    return {name: float(value) for name, value in re.findall(r"^ringkeep_(\S+) (\S+)$", text, re.MULTILINE)}


def processor_seconds(pid: int) -> float:
    return sum(map(int, Path(f"/proc/{pid}/stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")


def mebibytes(pid: int, field: str) -> float:
    return round(int(re.findall(rf"{field}:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) / 1024, 1)


if subprocess.run(["ip", "route"], capture_output=True, check=True).stdout:
    parser.error("run it under `unshare --net`")
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
subprocess.run(["ip", "address", "add", f"{IP}/15", "dev", "lo"], check=True)
args.dir.mkdir(parents=True)
with ExitStack() as stack:
    crowd = stack.enter_context(
        subprocess.Popen([args.crowd, str(args.members), args.dir, IP], stdout=subprocess.PIPE)
    )
    stack.callback(crowd.kill)
    assert crowd.stdout
    command = [
        args.node,
        "node",
        "--data",
        args.dir / "node",
        "--invite",
        args.dir / "invitation",
        *args.node_args,
    ]
    command += ["--join", crowd.stdout.readline().decode().strip(), "--listen", f"{IP}:7502", "--http", HTTP]
    began = time.monotonic()
    node = stack.enter_context(
        subprocess.Popen(command, stderr=stack.enter_context((args.dir / "log").open("w")))
    )
    stack.callback(node.kill)
    while (
        metrics().get("known_peers", 0) < 0.999 * args.members and time.monotonic() - began < JOIN_SECONDS_MAX
    ):
        time.sleep(0.25)
    report = {"join_s": round(time.monotonic() - began, 1), "join_cpu_s": processor_seconds(node.pid)}
    time.sleep(SETTLING_SECONDS)
    before, cpu_before = metrics(), processor_seconds(node.pid)
    time.sleep(args.seconds)
    cpu, after = processor_seconds(node.pid) - cpu_before, metrics()
    rates = {name: (after[name] - before.get(name, 0)) / args.seconds for name in after if "_sent_" in name}
    report |= {
        "known_peers": after["known_peers"],
        "mib": mebibytes(node.pid, "VmRSS"),
        "peak_mib": mebibytes(node.pid, "VmHWM"),
        "cpu_percent": round(100 * cpu / args.seconds, 3),
        "sent_bytes_a_second": round(
            rates["peer_sent_bytes_total"] + IP_AND_UDP_HEADERS * rates["peer_sent_packets_total"]
        ),
    }
    print(json.dumps(report | {name: round(rate, 1) for name, rate in rates.items() if rate}))
