#!/usr/bin/env python3
"""Times bulk commands on a local ring, beside another client's gets, and checks what they give.

Each step gets a line with its rate, that client's waits in ms as p50/p99/most, and the microseconds of CPU
that a record took: of the command, of each thread of the first node, to which it talks, of the others' `ring`
threads, and of all nodes. The line ends with the most memory that a node has had so far.
"""

import argparse
import csv
import gzip
import json
import os
import socket
import subprocess
import tempfile
import time
from pathlib import Path

from archivist import digest_of_catalog, digest_of_export, records_of_catalog, write_catalog
from meters import children_time, peak_mib, thread_times

GET_GAP = 0.002

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
parser.add_argument("steps", nargs="*", default=["import", "count", "export", "restore", "delete"])
parser.add_argument("--binary", type=lambda text: Path(text).resolve(), default="target/release/ringkeep")
parser.add_argument(
    "--command", type=lambda text: Path(text).resolve(), help="another build, for the commands"
)
parser.add_argument("--records", type=int, default=1_000_000)
parser.add_argument("--value-bytes", type=int, default=500)
parser.add_argument("--nodes", type=int, default=3)
parser.add_argument("--port", type=int, default=7400)
parser.add_argument("--perf", type=Path, help="a file for perf's record of the nodes in the last step")
args = parser.parse_args()

COMMANDS = {
    "import": "import catalog.txt",
    "csv": "import catalog.csv.gz",
    "count": "count",
    "export": "export --out all.jsonl",
    "restore": "import all.jsonl",
    "verify": "verify all.jsonl",
    "follow": "follow --all --once",
    "archive": "follow --all --once --quiet --out archive",
    "history": "history --archive archive /books/OL0M",
    "delete": "delete --yes --prefix /books/",
    "delete-from": "delete --from all.jsonl",
}


def waits_beside(command: subprocess.Popen[bytes]) -> str:
    """Of gets that are due at even gaps, each counted from then."""
    waits: list[float] = []
    with socket.create_connection(("127.0.0.1", args.port + 1)) as link, link.makefile("rb") as replies:
        due = time.monotonic()
        while command.poll() is None:
            time.sleep(max(0, due - time.monotonic()))
            link.sendall(b"GET missing/%d\r\n" % len(waits))
            assert replies.readline() == b"$-1\r\n"
            waits.append(time.monotonic() - due)
            due = max(due + GET_GAP, time.monotonic())
    waits.sort()
    return "/".join(f"{1000 * waits[(len(waits) - 1) * it // 100]:.1f}" for it in (50, 99, 100))


def digest_of_changes(paths: list[Path]) -> int:
    changes = (json.loads(line) for path in paths for line in path.open(encoding="utf-8"))
    return sum({hash((it["key"], it["value"])) for it in changes if "value" in it})


def check(step: str) -> None:
    said, catalog = Path("said"), Path("catalog.txt")
    if step in ("follow", "archive"):
        paths = [said] if step == "follow" else list(Path("archive").glob("changes-*.jsonl"))
        assert digest_of_changes(paths) == digest_of_catalog(catalog)
    elif step == "history":
        assert digest_of_changes([said]) == hash(next(records_of_catalog(catalog)))
    elif step != "verify":
        summary = json.loads(said.read_text())
        assert summary.get("records", summary.get("deleted")) == args.records, summary
    if step == "export":
        assert digest_of_export(Path("all.jsonl")) == digest_of_catalog(catalog)


def measure(step: str, nodes: list[int], profiles: bool) -> str:
    before, own, began = [thread_times(it) for it in nodes], children_time(), time.monotonic()
    pids = ",".join(map(str, nodes))
    record = f"perf record -F 499 --call-graph dwarf,32000 -o {args.perf} -p {pids}".split()
    perf = subprocess.Popen(record, stderr=subprocess.DEVNULL) if profiles else None
    line = [args.command or args.binary, *COMMANDS[step].split(), "--json"]
    with Path("said").open("w") as said, subprocess.Popen(line, stdout=said) as command:
        waits = waits_beside(command)
    took, own = time.monotonic() - began, children_time() - own
    used = [thread_times(pid) - then for pid, then in zip(nodes, before, strict=True)]
    if perf:
        perf.terminate()
        perf.wait()
    assert command.returncode == 0
    check(step)
    threads = " ".join(f"{name} {us / args.records:.1f}" for name, us in used[0].most_common(4))
    others = "".join(f" {it['ring'] / args.records:.1f}" for it in used[1:])
    return (
        f"{step}: {args.records / took:.0f}/s, gets {waits}, command {own / args.records:.1f}, "
        f"first ({threads}), rings{others}, all {sum(it.total() for it in used) / args.records:.1f}, "
        f"{max(map(peak_mib, nodes))} MiB"
    )


with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    os.environ.update(XDG_STATE_HOME=folder, RINGKEEP_NODE=f"127.0.0.1:{args.port}")
    write_catalog(Path("catalog.txt"), range(args.records), args.value_bytes)
    if "csv" in args.steps:
        with gzip.open("catalog.csv.gz", "wt", compresslevel=1, encoding="utf-8", newline="") as table:
            csv.writer(table).writerows([("key", "value"), *records_of_catalog(Path("catalog.txt"))])
    flags = f"dev --dir ring --nodes {args.nodes} --replicas {min(args.nodes, 7)} --base-port {args.port}"
    with subprocess.Popen([args.binary, *flags.split()], stdout=subprocess.PIPE) as dev:
        try:
            assert any(line.startswith(b"ready") for line in dev.stdout or [])
            listings = Path(f"/proc/{dev.pid}/task").glob("*/children")
            nodes = sorted(int(pid) for it in listings for pid in it.read_text().split())
            for number, step in enumerate(args.steps, 1):
                print(measure(step, nodes, bool(args.perf) and number == len(args.steps)), flush=True)
        finally:
            dev.terminate()
