#!/usr/bin/env python3
"""Times import, check, export, scan and a backup of changes on a local ring, and prints a Markdown table.

Needs GNU time at /usr/bin/time. Every step's record count is checked. Bytes moved are all those on
loopback, so run it on a quiet machine, or in a network namespace of its own.
"""

import argparse
import base64
import json
import random
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

TITLES = ["Middlemarch", "Война и мир", "こころ", "ثلاثية القاهرة", "Cien años de soledad"]


def write_catalog(path: Path, numbers: range, value_bytes: int) -> None:
    """Made-up lines in the layout of an Open Library dump, or JSON Lines if the values are too short."""
    rng = random.Random(numbers.step)
    with path.open("w", encoding="utf-8") as out:
        for number in numbers:
            key = f"/books/OL{number}M"
            if value_bytes < 100:
                out.write(f'{{"key": "{key}", "value": "{rng.randbytes(value_bytes // 2).hex()}"}}\n')
                continue
            head = f'{{"key": "{key}", "title": "{rng.choice(TITLES)}", "notes": "'
            room = max(0, value_bytes - len(head.encode()) - 2)
            notes = base64.b64encode(rng.randbytes(room)).decode()[:room]
            out.write(f'/type/edition\t{key}\t1\t2026-01-01T00:00:00\t{head}{notes}"}}\n')


def records_of_catalog(path: Path) -> Iterator[tuple[str, ...]]:
    with path.open(encoding="utf-8") as lines:
        for line in lines:
            yield tuple(json.loads(line).values() if line[0] == "{" else line[:-1].split("\t")[1::3])


def digest_of_catalog(path: Path) -> int:
    return sum(map(hash, records_of_catalog(path)))


def digest_of_export(path: Path) -> int:
    with path.open(encoding="utf-8") as lines:
        return sum(hash((it["key"], it["value"])) for it in map(json.loads, lines))


def scan(port: int) -> int:
    """Counts the keys that Redis SCAN returns."""
    with socket.create_connection(("127.0.0.1", port)) as link, link.makefile("rb") as replies:
        cursor, keys = b"0", 0
        while True:
            link.sendall(b"SCAN %s COUNT 1000\r\n" % cursor)
            if (head := replies.readline()) != b"*2\r\n":
                raise SystemExit(f"SCAN failed: {head!r}")
            replies.readline()
            cursor = replies.readline().strip()
            count = int(replies.readline()[1:])
            for _ in range(2 * count):
                replies.readline()
            keys += count
            if cursor == b"0":
                return keys


def nodes_peak_mib(dev: int) -> float:
    """The highest peak of any node since the last call."""
    peak = 0
    for listing in Path(f"/proc/{dev}/task").glob("*/children"):
        for node in listing.read_text().split():
            status = Path(f"/proc/{node}/status").read_text()
            peak = max(peak, int(status.split("VmHWM:")[1].split()[0]))
            Path(f"/proc/{node}/clear_refs").write_text("5")
    return peak / 1024


def traffic(work: Callable[[], object]) -> int:
    """Every byte that crosses loopback meanwhile, headers included."""

    def total() -> int:
        return int(Path("/proc/net/dev").read_text().split("lo:")[1].split()[0])

    before = total()
    work()
    return total() - before


def measure(args: argparse.Namespace, folder: Path, dev: int) -> None:
    def report(name: str, records: int, seconds: float, memory: str) -> None:
        if records != args.records:
            raise SystemExit(f"{name} saw {records} records, not {args.records}")
        nodes = f"{nodes_peak_mib(dev):.0f} MiB"
        print(f"| {name} | {seconds:.2f} s | {records / seconds:,.0f} | {memory} | {nodes} |", flush=True)

    def run(line: str) -> Any:
        command = [str(args.binary), *line.split(), "--json", "--node", f"127.0.0.1:{args.port}"]
        timed = ["/usr/bin/time", "-f", "%M", "-o", "peak", *command]
        return json.loads(subprocess.run(timed, cwd=folder, check=True, stdout=subprocess.PIPE).stdout)

    def peak() -> str:
        return f"{int((folder / 'peak').read_text()) / 1024:.0f} MiB"

    def step(line: str, field: str = "records") -> None:
        started = time.monotonic()
        report(f"`{line}`", run(line)[field], time.monotonic() - started, peak())

    print("| step | time | records a second | command's peak memory | largest node's peak |")
    print("| --- | --- | --- | --- | --- |")
    step("import catalog.txt")
    (folder / "catalog.txt").unlink()
    step("check --wait 120", "keys")
    for line in ["export --out all.jsonl", "export --out all.jsonl.gz", "export --keys-only --out keys"]:
        step(line)
        (folder / line.split()[-1]).unlink()
    started = time.monotonic()
    keys = scan(args.port + 1)
    report("Redis `SCAN`, `COUNT 1000`", keys, time.monotonic() - started, "")
    if args.no_changes:
        return

    changed = range(0, args.records, 100)
    write_catalog(folder / "changes.txt", changed, args.value_bytes)
    whole = traffic(lambda: step("export --out all.zst"))
    run("import changes.txt")
    started = time.monotonic()
    summary: dict[str, Any] = {}
    part = traffic(lambda: summary.update(run("export --out new.zst --since all.zst")))
    counts = summary["changes"]
    if (counts["changed"], summary["records"]) != (len(changed), len(changed)):
        raise SystemExit(f"--since saw {counts}")
    seen = counts["changed"] + counts["unchanged"]
    report("`export --since`, 1% changed", seen, time.monotonic() - started, peak())
    print(f"\n`--since` moved {part:,} bytes on loopback, {part / whole:.1%} of a whole export's {whole:,}.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=lambda text: Path(text).resolve(), default="target/release/ringkeep")
    parser.add_argument("--records", type=int, default=1_000_000)
    parser.add_argument("--value-bytes", type=int, default=500)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--replicas", type=int, default=3)
    parser.add_argument("--port", type=int, default=7400)
    parser.add_argument("--no-changes", action="store_true", help="for a version with no `export --since`")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        write_catalog(folder / "catalog.txt", range(args.records), args.value_bytes)
        flags = f"dev --dir ring --nodes {args.nodes} --replicas {args.replicas} --base-port {args.port}"
        with subprocess.Popen([args.binary, *flags.split()], cwd=folder, stdout=subprocess.PIPE) as dev:
            try:
                if not any(line.startswith(b"ready") for line in dev.stdout or []):
                    raise SystemExit("the ring did not start")
                measure(args, folder, dev.pid)
            finally:
                dev.terminate()


if __name__ == "__main__":
    main()
