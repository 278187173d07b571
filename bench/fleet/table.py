#!/usr/bin/env python3
"""Prints where the time went in a run on many machines, from what each left in its --out."""

import argparse
import gzip
import json
import statistics
import subprocess
import zlib
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from plan import GATEWAY, Machine, Plan

CPU = ["user", "user", "system", "idle", "iowait", "system", "system", "stolen"]
NETWORK_CALLS = ("send", "recv", "write", "read", "accept", "shutdown")
DISK_CALLS = ("fdatasync", "fsync", "pwrite", "pread", "stat", "getdents", "open", "fallocate", "ioctl")
# A machine has healed once no later second has this share of its requests failed or over 1 s.
HEALED_PERCENT = 1


@dataclass
class Record:
    """What one machine left."""

    machine: Machine
    folder: Path
    gauge: dict[str, Any]
    marks: dict[str, tuple[float, float]]
    watch: list[dict[str, Any]]

    @staticmethod
    def load(folder: Path) -> "Record":
        gauge = json.loads((folder / "gauge.json").read_text())
        marks = {it["name"]: (it["began"], it["ended"]) for it in lines_of(folder / "marks.jsonl")}
        return Record(
            plan.machines[gauge["index"]], folder, gauge, marks, lines_of(folder / "watch.jsonl.gz")
        )

    def spent(self, began: float, ended: float) -> Counter[str]:
        """Seconds by use, and counts, between the readings within that time."""
        first, *lines = [it for it in self.watch if began <= it["time"] <= ended]
        spent: dict[str, float] = defaultdict(float)
        for use, then, now in zip(CPU, first["cpu"], lines[-1]["cpu"], strict=True):
            spent[use] += (now - then) / 100
        spent["seconds"] = lines[-1]["time"] - first["time"]
        spent["core seconds"] = spent["seconds"] * self.gauge["cores"]
        spent["node seconds"] = spent["seconds"] * self.machine.nodes
        spent["udp drops"] = lines[-1]["udp"]["RcvbufErrors"] - first["udp"]["RcvbufErrors"]
        for disk, counts in first["disks"].items():
            spent["disk bytes"] += 512 * (lines[-1]["disks"][disk][6] - counts[6])
        for line in lines:
            for name, (ran, queued, turns) in line["threads"].items():
                for group in {name, use_of(name), "nodes" if name.startswith("ringkeep:") else "rig"}:
                    spent[f"ran {group}"] += ran / 1e6
                    spent[f"queued {group}"] += queued / 1e6
                    spent[f"turns {group}"] += turns
            for name, count in line["counted"].items():
                spent[name] += count
        return Counter(spent)


def use_of(thread: str) -> str:
    program, _, name = thread.partition(":")
    if program == "ringkeep":
        return "storing" if name in ("sync", "upkeep") else "computing"
    return "sending" if "line" in name else "otherwise"


def lines_of(path: Path) -> list[dict[str, Any]]:
    """A file may have been copied while it grew."""
    data = path.read_bytes() if path.exists() else b""
    data = zlib.decompressobj(wbits=31).decompress(data) if path.suffix == ".gz" else data
    return [json.loads(line) for line in data.split(b"\n")[:-1]]


def spread(values: Iterable[float], digits: int = 0) -> str:
    """The median, the 90th percentile and the greatest."""
    ordered = sorted(values)
    return " / ".join(f"{ordered[int(at * (len(ordered) - 1))]:,.{digits}f}" for at in (0.5, 0.9, 1))


def merge(summaries: Iterable[Path], *options: object) -> dict[str, Any]:
    command = [args.tools / "ringkeep-load", "merge", *summaries, *map(str, options)]
    return dict(json.loads(subprocess.run(command, capture_output=True, check=True).stdout))


def describe_waits(summaries: Iterable[Path], began: float, ended: float) -> str:
    figures = merge(summaries, "--from", round(began), "--to", round(ended))
    waits = ", ".join(
        f"{kind} " + " / ".join(f"{figures[kind][it] or float('inf'):.0f}" for it in ("p50_ms", "p99_ms"))
        for kind in ("gets", "cold_gets", "writes")
    )
    served = (figures["all"]["count"] - figures["all"]["failed"]) / (round(ended) - round(began))
    slow = f"{figures['failed_or_over_1s_percent']:.4f}% failed or over 1 s"
    return f"served {served:,.0f} a second; {waits}; {slow}; {figures['failures']}"


def describe_use(records: list[Record], began: float, ended: float) -> None:
    each = [it.spent(began, ended) for it in records]
    spent = sum(each, Counter[str]())
    whole, node_seconds = spent["core seconds"], spent["node seconds"]
    uses = ["ran computing", "ran sending", "ran storing", "ran otherwise", "stolen", "iowait", "idle"]
    print("  of all cores:", ", ".join(f"{use} {100 * spent[use] / whole:.1f}%" for use in uses))
    threads = [(name[4:], ran) for name, ran in spent.most_common() if name[:4] == "ran " and ":" in name]
    for name, ran in threads[:9]:
        turns = spent[f"turns {name}"]
        print(
            f"    {name}: {100 * ran / whole:.1f}%, {turns / node_seconds:.1f} turns a node-second,",
            f"each {1e6 * ran / turns:.0f} us after {1e6 * spent[f'queued {name}'] / turns:.0f} in the queue",
        )
    print(
        "  machines: busy %",
        spread(100 - 100 * (it["idle"] + it["iowait"]) / it["core seconds"] for it in each),
        "; stolen %",
        spread(100 * it["stolen"] / it["core seconds"] for it in each),
        "; ms queued a turn",
        spread((1e3 * it["queued nodes"] / it["turns nodes"] for it in each), 2),
        "; ms a commit",
        spread((1e3 * it["disk_sync_seconds_total"] / (it["disk_syncs_total"] or 1) for it in each), 1),
    )
    rates = {name: count / node_seconds for name, count in spent.items() if "_total" in name}
    rates |= {name: spent[name] / node_seconds for name in ("disk bytes", "udp drops", "ran nodes")}
    print("  a node-second:", ", ".join(f"{name} {rate:.3g}" for name, rate in sorted(rates.items())))


def describe_last(ends: list[tuple[float, Record]], began: float, ended: float) -> None:
    for end, record in sorted(ends, key=lambda it: -it[0])[:5]:
        spent, machine = record.spent(began, ended), record.machine
        print(
            f"  last: {end:.0f}, {machine.role}, {machine.nodes} nodes,",
            f"{100 * spent['stolen'] / spent['core seconds']:.0f}% stolen,",
            f"{100 * spent['idle'] / spent['core seconds']:.0f}% idle,",
            f"{1e3 * spent['queued nodes'] / spent['turns nodes']:.2f} ms queued a turn,",
            f"{1e3 * spent['disk_sync_seconds_total'] / (spent['disk_syncs_total'] or 1):.1f} ms a commit",
        )


def describe_phase(name: str, began: float, ends: list[tuple[float, Record]]) -> None:
    print(f"{name}: machines were done after {spread(end - began for end, _ in ends)} s")
    most = sorted(end for end, _ in ends)[int(0.9 * (len(ends) - 1))]
    describe_use([record for _, record in ends], began, max(most, began + 12))
    describe_last([(end - began, record) for end, record in ends], began, max(most, began + 12))


def describe_piles(began: float, ended: float) -> None:
    """A burst of joins leaves ranges piled up on the first nodes, which must go on serving them."""
    for at in range(int(began), int(ended), 20):
        lines = [[line for line in it.watch if at <= line["time"] < at + 20] for it in members]
        most = max((line["ranges_max"] for own in lines for line in own), default=0)
        stuck = sum(own[-1]["levels"].get('ranges{phase="no_quorum"}', 0) for own in lines if own)
        print(f"  second {at - int(began)}: at most {most:.0f} ranges on a node; {stuck:.0f} with no quorum")


def describe_load(name: str, records: list[Record], watched: list[list[Record]], skip: float) -> None:
    began = max(it.marks[name][0] for it in records) + skip
    ended = min(it.marks[name][1] for it in records)
    is_checked = (records[0].folder / f"{name}.summary").exists()
    print(f"{name}:", describe_waits(fine, began, ended) if is_checked else f"{ended - began + skip:.1f} s")
    if ended - began >= 8:
        for group in watched:
            describe_use(group, began, ended)


def describe_serving(began: float, ended: float) -> None:
    print("serving:", describe_waits(fine, began, ended))
    describe_use(members, began, ended)
    span = ["--from", round(began), "--to", round(ended)]
    tails = [(merge([it.folder / "serving.summary"], *span)["gets"]["p99_ms"] or 1e9, it) for it in members]
    print("  machines' p99 of gets:", spread(tail for tail, _ in tails))
    describe_last(tails, began, ended)
    for region in dict.fromkeys(it.machine.role for it in members):
        summaries = [it.folder / "serving.summary" for it in members if it.machine.role == region]
        print(f"  {region}:", describe_waits(summaries, began, ended))
    costs = [json.loads(gzip.decompress((it.folder / "costs.json.gz").read_bytes())) for it in members]
    spans = [span for log in costs for span in log if began <= span["from"] and span["to"] <= ended]
    for name in sorted({name for span in spans for name in span} - {"from", "to"}):
        print(f"  nodes' {name}:", spread((value for span in spans for value in span[name]), 1))


def describe_cut(region: str, cut: float, healed: float) -> None:
    ended = min(it.marks["cut"][1] for it in members)
    outside = [it for it in members if it.machine.role != region]
    summaries = [it.folder / "cut.summary" for it in outside]
    print("cut, first 10 s, outside:", describe_waits(summaries, cut, cut + 10))
    describe_use(outside, cut, cut + 12)
    print("cut, from then on:", describe_waits(summaries, cut + 10, healed))
    print("45 s after it, everywhere:", describe_waits(fine, healed, healed + 45))
    print("after that:", describe_waits(fine, healed + 45, ended))
    ends = []
    for record in members:
        series = record.folder / "series.jsonl"
        merge([record.folder / "cut.summary"], "--series", series)
        bad = [it["time"] + 1 for it in lines_of(series) if it["failed_or_over_1s_percent"] > HEALED_PERCENT]
        ends.append((max([healed, *bad]), record))
    describe_phase("healing", healed, ends)


def describe_profiles(records: list[Record]) -> None:
    samples: Counter[str] = Counter()
    for path in (path for it in records for path in it.folder.glob("profile-*.json.gz")):
        samples.update(json.loads(gzip.decompress(path.read_bytes())))
    uses: Counter[str] = Counter()
    for key, count in samples.items():
        thread, call, _ = key.split("\t")
        if thread != "swapper":
            is_disk = any(word in call for word in DISK_CALLS)
            use = "disk" if is_disk else "sending" if call.startswith(NETWORK_CALLS) else "other kernel"
            uses[f"{thread} {'computing' if call == 'user' else use}"] += count
    print(
        "profile:",
        ", ".join(f"{use} {100 * count / uses.total():.1f}%" for use, count in uses.most_common(24)),
    )


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("plan", type=Path)
parser.add_argument("outs", type=Path, help="a folder with each machine's --out in it")
parser.add_argument("--tools", type=Path, required=True, help="the folder of ringkeep-load")
parser.add_argument(
    "--calm", type=int, nargs=2, default=[40, 100], help="the seconds of `serving` that count"
)
parser.add_argument(
    "--cut", nargs=3, metavar=("REGION", "FROM", "TO"), help="of the load `cut`, in Unix time"
)
args = parser.parse_args()
plan = Plan.load(args.plan)
everyone = [Record.load(folder) for folder in args.outs.iterdir()]
members = [it for it in everyone if it.machine in plan.members]
gateways = [it for it in everyone if it.machine.role == GATEWAY]
fine = list(args.outs.glob("*/fine.summary"))

speeds = [it.gauge["speed"] for it in members]
print(
    f"speeds: {min(speeds) / statistics.median(speeds):.2f} to {max(speeds) / statistics.median(speeds):.2f}"
)
describe_piles(min(it.marks["forming"][0] for it in members), members[0].marks["serving"][0])
for name in members[0].marks:
    start = min(it.marks[name][0] for it in members)
    if name == "serving":
        describe_serving(start + args.calm[0], start + args.calm[1])
        describe_profiles(members)
    elif name == "cut":
        describe_cut(args.cut[0], float(args.cut[1]), float(args.cut[2]))
    elif (members[0].folder / f"{name}.summary").exists():
        describe_load(name, members, [members], skip=2)
    else:
        describe_phase(name, start, [(it.marks[name][1], it) for it in members])
for record in (it for it in everyone if it not in members):
    for name in (it for it in record.marks if it not in members[0].marks):
        describe_load(name, [record], [*([it] for it in gateways), members], skip=1)
describe_profiles(gateways)
