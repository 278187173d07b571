#!/usr/bin/env python3
"""Removes the protocol's clauses from a copy of the core, and reports how soon each is caught."""

import argparse
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from queue import SimpleQueue

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[2]
CORE = Path("crates/core/src")


class Broken(Exception):
    """The simulator did not build or did not finish, which says nothing about the clause."""


@dataclass(frozen=True)
class Clause:
    name: str
    rule: int
    file: str
    find: str
    replace: str
    scenario: str | None = None

    def remove_from(self, source: str) -> str:
        """Matches whatever the layout, so that reformatting the core breaks nothing here."""
        pattern = r"\s*".join(map(re.escape, re.findall(r"\w+|\S", self.find)))
        mutant, count = re.subn(pattern, lambda _: self.replace, source)
        if count != 1:
            sys.exit(f"{self.name}: its text occurs {count} times in {self.file}; update clauses.toml")
        return mutant


def cargo(tree: Path, verb: str, *arguments: str) -> subprocess.CompletedProcess[str]:
    flags = ["--profile=sim", "--package=ringkeep-sim", "--no-default-features", "--target-dir=target"]
    command = ["cargo", verb, *flags, *arguments]
    return subprocess.run(command, cwd=tree, capture_output=True, text=True, check=False)


def scenario_failure(tree: Path, scenario: str) -> str | None:
    """The promise that a test of `clauses.rs` finds broken."""
    ran = cargo(tree, "test", "--test=clauses", "--", "--exact", scenario)
    if "running 1 test" not in ran.stdout:
        raise Broken(f"{scenario} did not run: {ran.stderr}")
    kind = re.search(r'kind: "(promise .*?)"', ran.stdout)
    if ran.returncode != 0 and not kind:
        raise Broken(f"{scenario} strayed from its script: {ran.stdout}")
    return kind[1] if kind else None


def failures(tree: Path, flags: list[str], threads: int | None) -> list[tuple[int, str]]:
    """The seeds that fail, in order, and how."""
    built = cargo(tree, "build")
    if built.returncode != 0:
        sys.exit(built.stderr)
    command = [str(tree / "target/sim/ringkeep-sim"), "campaign", *flags]
    command += [f"--threads={threads}"] if threads else []
    ran = subprocess.run(command, capture_output=True, text=True, check=False)
    failed = re.findall(r"^seed (\d+) failed: (.*)", ran.stderr, re.MULTILINE)
    if ran.returncode != 0 and not failed:
        raise Broken(f"the simulator ended with status {ran.returncode}: {ran.stderr}")
    return sorted((int(seed), kind) for seed, kind in failed)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the clauses to remove (default: all)")
    parser.add_argument("--seeds", type=int, default=20_000, help="how many to try for each")
    parser.add_argument("--jobs", type=int, default=1, help="how many clauses to try at once")
    parser.add_argument("--threads", type=int, help="for each job (default: one for each core)")
    parser.add_argument(
        "--check", action="store_true", help="only check that each clause is still in the core"
    )
    args = parser.parse_args()

    clauses = [
        Clause(name, **fields) for name, fields in tomllib.loads((HERE / "clauses.toml").read_text()).items()
    ]
    if unknown := set(args.names) - {clause.name for clause in clauses}:
        parser.error(f"not in clauses.toml: {', '.join(sorted(unknown))}")
    clauses = [clause for clause in clauses if not args.names or clause.name in args.names]
    mutants = [clause.remove_from((ROOT / CORE / clause.file).read_text()) for clause in clauses]
    if args.check:
        return 0

    trees: SimpleQueue[Path] = SimpleQueue()
    flags = [f"--seeds=0..{args.seeds}"]

    def try_mutant(clause: Clause, mutant: str) -> str | None:
        """How soon it is caught, and by what."""
        tree = trees.get()
        path = tree / CORE / clause.file
        intact = path.read_text()
        try:
            path.write_text(mutant)
            if clause.scenario:
                kind = scenario_failure(tree, clause.scenario)
                return kind and f"scripted | {kind}"
            failed = failures(tree, [*flags, "--fail-fast"], args.threads)
            return next((f"{seed + 1:,} | {kind}" for seed, kind in failed), None)
        except Broken as error:
            print(f"{clause.name} was not tried: {error}", file=sys.stderr)
            return None
        finally:
            path.write_text(intact)
            trees.put(tree)

    missed = 0
    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor(args.jobs) as pool:
        original = Path(scratch, "original")
        shutil.copytree(ROOT / "crates", original / "crates")
        for name in ("Cargo.toml", "Cargo.lock"):
            shutil.copy(ROOT / name, original)
        # A seed that fails anyway would pass for a catch.
        unsound = failures(original, flags, args.threads and args.threads * args.jobs)
        for seed, kind in unsound:
            print(f"The intact core fails seed {seed}, which is left out: {kind}")
            flags.append(f"--skip={seed}")
        if (scripted := cargo(original, "test", "--test=clauses")).returncode != 0:
            sys.exit(f"The intact core fails a scenario:\n{scripted.stdout}{scripted.stderr}")
        for job in range(args.jobs):
            trees.put(shutil.copytree(original, Path(scratch, str(job))))
        print("| clause | rule | seeds until caught | by |\n| --- | --- | --- | --- |")
        for clause, failure in zip(clauses, pool.map(try_mutant, clauses, mutants), strict=True):
            missed += failure is None
            print(f"| `{clause.name}` | {clause.rule} | {failure or 'not caught |'} |", flush=True)
    return 1 if missed or unsound else 0


if __name__ == "__main__":
    sys.exit(main())
