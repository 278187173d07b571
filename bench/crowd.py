#!/usr/bin/env python3
"""One real node joins a ring of 100,000 under steady churn, over a line of 10 Mbit/s.

    cargo build --release -p ringkeep -p ringkeep-puppets
    unshare --net bench/crowd.py DIR

One process plays all the other members.
This prints how long the node takes to fill its table, and its memory, upload and processor time at rest.
"""

import argparse
import json
import os
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

from puppets import HTTP, IP, PORT, RELEASE, enter_network, mebibytes, metrics

IP_AND_UDP_HEADERS = 28
JOIN_SECONDS_MAX, SETTLING_SECONDS = 120, 45

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
parser.add_argument("dir", type=Path)
parser.add_argument("--node", type=Path, default=RELEASE / "ringkeep")
parser.add_argument("--puppets", type=Path, default=RELEASE / "ringkeep-puppets")
parser.add_argument("--members", type=int, default=100_000)
parser.add_argument("--seconds", type=int, default=120, help="of rest")
parser.add_argument("node_args", nargs="*")
args = parser.parse_intermixed_args()


def processor_seconds(pid: int) -> float:
    return sum(map(int, Path(f"/proc/{pid}/stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")


enter_network(parser)
args.dir.mkdir(parents=True)
with ExitStack() as stack:
    crowd = stack.enter_context(
        subprocess.Popen([args.puppets, "joining", str(args.members), args.dir, IP], stdout=subprocess.PIPE)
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
    command += [
        "--join",
        crowd.stdout.readline().decode().strip(),
        "--listen",
        f"{IP}:{PORT}",
        "--http",
        HTTP,
    ]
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
