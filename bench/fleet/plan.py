#!/usr/bin/env python3
"""Shares a ring's nodes among machines, and writes the folder that each of them needs.

Each region gets its share of wan.json. Within it a slower machine gets fewer nodes, since volunteers don't
queue for each other's processors, and three crowded machines in a hundred would set the ring's p99.
"""

import argparse
import json
import random
import secrets
import shutil
import statistics
import subprocess
from dataclasses import asdict, dataclass
from pathlib import Path

GATEWAY, JUDGE = "gateway", "judge"
# As times the median machine's. Memory and disk don't grow with speed.
SPEED_MAX = 1.25


@dataclass
class Machine:
    address: str
    role: str
    nodes: int = 1


@dataclass
class Plan:
    seed: int
    keys: int
    machines: list[Machine]

    @property
    def members(self) -> list[Machine]:
        return [it for it in self.machines if it.role not in (GATEWAY, JUDGE)]

    @staticmethod
    def load(folder: Path) -> "Plan":
        plan = json.loads((folder / "plan.json").read_text())
        return Plan(plan["seed"], plan["keys"], [Machine(**it) for it in plan["machines"]])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("machines", type=Path, help="`IP ROLE` lines: regions first, then gateway and judge")
    parser.add_argument("gauges", type=Path, help="a folder with each machine's --out in it")
    parser.add_argument("out", type=Path)
    parser.add_argument("--tools", type=Path, required=True, help="the folder of ringkeep")
    parser.add_argument("--nodes", type=int, default=20_000)
    parser.add_argument("--keys", type=int, default=5_000_000)
    args = parser.parse_args()

    lines = [line.split() for line in args.machines.read_text().splitlines()]
    plan = Plan(random.getrandbits(32), args.keys, [Machine(address, role) for address, role in lines])
    gauges = [json.loads(path.read_text()) for path in args.gauges.glob("*/gauge.json")]
    limit = SPEED_MAX * statistics.median(it["speed"] for it in gauges)
    speeds = {plan.machines[it["index"]].address: min(it["speed"], limit) for it in gauges}
    args.out.mkdir()
    wan = Path(shutil.copy(Path(__file__).parents[2] / "crates/load/data/wan.json", args.out))
    network = json.loads(wan.read_text())
    shares = dict(zip(network["regions"], network["share"], strict=True))
    whole = sum(shares[region] for region in {it.role for it in plan.members})
    for machine in plan.members:
        region = sum(speeds[it.address] for it in plan.members if it.role == machine.role)
        machine.nodes = round(args.nodes * shares[machine.role] / whole * speeds[machine.address] / region)
    plan.members[0].nodes += args.nodes - sum(it.nodes for it in plan.members)
    (args.out / "plan.json").write_text(json.dumps(asdict(plan)))
    (args.out / "token").write_text(secrets.token_hex())
    founder = ["--data", args.out / "founder"]
    for command in (["init", *founder], ["invite", *founder, "--out", args.out / "invitation"]):
        subprocess.run([args.tools / "ringkeep", *command], check=True, capture_output=True)
    print("nodes:", *sorted(it.nodes for it in plan.members))


if __name__ == "__main__":
    main()
