#!/usr/bin/env python3
"""Takes each named clause out of the core in turn, and reports how soon the simulator notices."""

import argparse
import json
import os
import re
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]
# These run no scripts.
UNSCRIPTED = {"seeds", "scale"}


def sources(crate: str) -> str:
    return "".join(path.read_text() for path in sorted((ROOT / "crates" / crate).rglob("*.rs")))


def run(command: list[str], without: str = "") -> subprocess.CompletedProcess[str]:
    environment = os.environ | {"RINGKEEP_WITHOUT": without}
    return subprocess.run(command, cwd=ROOT, env=environment, capture_output=True, text=True, check=False)


@dataclass(frozen=True)
class Simulator:
    program: str
    scripts: list[str]
    threads: int

    def failed_scripts(self, without: str) -> Iterator[str]:
        """A script that strays from its story, rather than finding a promise broken, shows nothing."""
        for tests in self.scripts:
            output = run([tests, f"--test-threads={self.threads}"], without).stdout
            for name, text in re.findall(
                r"^---- (\S+) stdout ----$(.*?)(?=^----|^failures)", output, re.M | re.S
            ):
                if broken := re.search(r'kind: "(promise .*?)"', text):
                    yield f"`{name}` | {broken[1]}"

    def failed_seeds(self, without: str, first: int, end: int) -> Iterator[str]:
        """Leaves out the seeds that fail with every clause in place."""
        while first < end:
            flags = [
                f"--seeds={first}..{end}",
                f"--threads={self.threads}",
                "--fail-fast",
            ]
            output = run([self.program, "campaign", *flags], without).stderr
            failed = [
                (int(seed), kind) for seed, kind in re.findall(r"^seed (\d+) failed: (.*)", output, re.M)
            ]
            if not failed:
                return
            seed, kind = min(failed)
            if run([self.program, "run", str(seed)]).returncode == 0:
                yield f"seed {seed:,} | {kind}"
            first = seed + 1


def build(threads: int) -> Simulator:
    flags = [
        "--package=ringkeep-sim",
        "--features=mutations",
        "--message-format=json-render-diagnostics",
    ]
    command = ["cargo", "build", "--bins", "--tests", *flags]
    built = subprocess.run(command, cwd=ROOT, stdout=subprocess.PIPE, text=True, check=True)
    made = [it for it in map(json.loads, built.stdout.splitlines()) if it.get("executable")]
    (program,) = (it["executable"] for it in made if not it["profile"]["test"])
    tests = {it["target"]["name"]: it["executable"] for it in made if it["target"]["kind"] == ["test"]}
    names = sorted(tests.keys() - UNSCRIPTED, key=lambda name: (name != "clauses", name))
    return Simulator(program, [tests[name] for name in names], threads)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the clauses to remove (default: all)")
    parser.add_argument("--seeds", type=int, default=20_000, help="how many to try for each")
    parser.add_argument("--jobs", type=int, default=4, help="how many clauses to try at once")
    parser.add_argument("--threads", type=int, default=os.cpu_count(), help="for each job")
    args = parser.parse_args()

    clauses = sorted(set(re.findall(r'\bkept\(\s*"([^"]+)"', sources("core"))))
    if unknown := set(args.names) - set(clauses):
        parser.error(f"not in the core: {', '.join(sorted(unknown))}")
    simulator = build(args.threads)
    if failure := next(simulator.failed_scripts(""), None):
        sys.exit(f"The intact core fails {failure}")
    modelled = sources("model")

    def catch(clause: str) -> str | None:
        """Tries what is cheapest first. The model checker's own tests remove the clauses that it names."""
        few = min(args.seeds, 64)
        return (
            next(simulator.failed_seeds(clause, 0, few), None)
            or next(simulator.failed_scripts(clause), None)
            or ("the model checker |" if f'"{clause}"' in modelled else None)
            or next(simulator.failed_seeds(clause, few, args.seeds), None)
        )

    chosen, missed = args.names or clauses, 0
    print("| clause | caught by | as |\n| --- | --- | --- |")
    with ThreadPoolExecutor(args.jobs) as pool:
        for clause, caught in zip(chosen, pool.map(catch, chosen), strict=True):
            missed += caught is None
            print(f"| `{clause}` | {caught or 'NOTHING |'} |", flush=True)
    return 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main())
