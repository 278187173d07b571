#!/usr/bin/env python3
"""Takes each named clause out of the core in turn, and reports what notices."""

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
# What caught each clause when this last ran with --record. That script or seed is tried first.
CATCHES = Path(__file__).with_name("catches.md")
# These run no scripts, have no replicas in them, or take too long.
UNSCRIPTED = re.compile("^(seeds|long_runs|ring)::|known_issue_")
# A script that strays from its story shows nothing, and nor does a known issue that stops showing.
STRAYED = re.compile(r'kind: "(a snare never fired|a script)| - should panic ')
FIRST_SEEDS = 256
# A script may stage its race on only some seeds, and any change of the protocol changes which.
RESHUFFLES = 40
# Of processor time, so that a crowded machine cuts no script short.
SCRIPT_SECONDS_MAX = 20


def sources(crate: str) -> str:
    return "".join(path.read_text() for path in sorted((ROOT / "crates" / crate).rglob("*.rs")))


def run(command: list[str], without: str = "", reshuffle: int = 0) -> subprocess.CompletedProcess[str]:
    environment = os.environ | {
        "RINGKEEP_WITHOUT": without,
        "RINGKEEP_RESHUFFLE": str(reshuffle),
        "RAYON_NUM_THREADS": "1",
    }
    return subprocess.run(command, cwd=ROOT, env=environment, capture_output=True, text=True, check=False)


@dataclass(frozen=True, order=True)
class Catch:
    """The best sorts first: a wrong answer or a lost write, then any broken promise, then an assertion."""

    rank: int
    by: str
    kind: str

    @staticmethod
    def of(by: str, kind: str) -> "Catch":
        return Catch(0 if re.match("promise [124]:", kind) else 1 if "promise" in kind else 2, by, kind)


@dataclass(frozen=True)
class Simulator:
    program: str
    scripts: dict[str, str]
    """For each test, the program that has it."""

    def failed_scripts(self, without: str, names: list[str], reshuffle: int = 0) -> Iterator[Catch]:
        """Leaves out those that fail with every clause in place."""
        for name in names:
            command = [self.scripts[name], "--exact", name]
            # Without a clause, a script may wait for ever. With all in place, it must run to its end.
            result = run(["prlimit", f"--cpu={SCRIPT_SECONDS_MAX}", *command], without, reshuffle)
            if (
                "FAILED" in result.stdout
                and not STRAYED.search(result.stdout)
                and not run(command, reshuffle=reshuffle).returncode
            ):
                broken = re.search(r'kind: "(.*?)"', result.stdout)
                yield Catch.of(f"`{name}`", broken[1] if broken else "an assertion")

    def best_script(self, without: str) -> Iterator[Catch]:
        catches = []
        for catch in self.failed_scripts(without, list(self.scripts)):
            catches.append(catch)
            if catch.rank == 0:
                break
        yield from sorted(catches)[:1]

    def failed_seeds(self, without: str, first: int, end: int) -> Iterator[Catch]:
        """Likewise."""
        while first < end:
            flags = [f"--seeds={first}..{end}", "--threads=1", "--fail-fast"]
            output = run([self.program, "campaign", *flags], without).stderr
            failed = re.search(r"^seed (\d+) failed: (.*)", output, re.M)
            if not failed:
                return
            if not run([self.program, "run", failed[1]]).returncode:
                yield Catch.of(f"seed {failed[1]}", failed[2])
            first = int(failed[1]) + 1


def build(profile: str) -> Simulator:
    # As the README's test command does, so that the two share one build.
    command = ["cargo", "test", "--no-run", "--workspace", "--all-features", f"--profile={profile}"]
    command.append("--message-format=json-render-diagnostics")
    built = subprocess.run(command, cwd=ROOT, stdout=subprocess.PIPE, text=True, check=True)
    made = [it for it in map(json.loads, built.stdout.splitlines()) if it.get("executable")]
    made = [it for it in made if Path(it["manifest_path"]).parent.name in ("core", "sim")]
    (program,) = (it["executable"] for it in made if not it["profile"]["test"])
    tests = [it["executable"] for it in made if it["profile"]["test"]]
    listed = ((re.findall(r"^(\S+): test$", run([it, "--list"]).stdout, re.M), it) for it in tests)
    scripts = [(name, it) for names, it in listed for name in names if not UNSCRIPTED.search(name)]
    return Simulator(program, dict(sorted(scripts, key=lambda it: not it[0].startswith("clauses::"))))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the clauses to remove (default: all)")
    parser.add_argument("--seeds", type=int, default=5_000, help="the most to try for each")
    parser.add_argument(
        "--jobs", type=int, default=len(os.sched_getaffinity(0)), help="how many clauses to try at once"
    )
    parser.add_argument("--profile", default="test", help="to build with")
    parser.add_argument(
        "--record", action="store_true", help=f"prefer scripts to seeds, and rewrite {CATCHES.name}"
    )
    args = parser.parse_args()

    clauses = sorted(set(re.findall(r'\bkept\(\s*"([^"]+)"', sources("core"))))
    if unknown := set(args.names) - set(clauses):
        parser.error(f"not in the core: {', '.join(sorted(unknown))}")
    simulator, modelled = build(args.profile), sources("model")
    rows = dict(re.findall(r"^\| `(\S+)` \| (.*) \|$", CATCHES.read_text(), re.M))

    def attempts(clause: str) -> Iterator[Catch]:
        """The cheapest first. The model checker's own tests remove the clauses that it names."""
        few, recorded = min(args.seeds, FIRST_SEEDS), rows.get(clause, "")
        named = [
            it
            for it in simulator.scripts
            if f"`{it}`" in recorded or f"`{it.partition('::')[2]}`" in recorded
        ]
        for reshuffle in range(RESHUFFLES):
            yield from simulator.failed_scripts(clause, named, reshuffle)
        if not args.record and (seed := re.match(r"seed (\d+)", recorded)):
            yield from simulator.failed_seeds(clause, int(seed[1]), int(seed[1]) + 1)
        is_modelled = f'"{clause}"' in modelled
        if not args.record and not is_modelled:
            yield from simulator.failed_seeds(clause, 0, few)
        if args.record or not is_modelled:
            yield from simulator.best_script(clause)
        if is_modelled:
            yield Catch.of("the model checker", "a counterexample")
        yield from simulator.failed_seeds(clause, 0 if args.record else few, args.seeds)

    def catch(clause: str) -> Catch | None:
        return next(attempts(clause), None)

    chosen, missed = args.names or clauses, []
    with ThreadPoolExecutor(args.jobs) as pool:
        for clause, caught in zip(chosen, pool.map(catch, chosen), strict=True):
            missed += [] if caught else [clause]
            rows[clause] = f"{caught.by} | {caught.kind}" if caught else "nothing | -"
            print(f"{clause}: {rows[clause]}", flush=True)
    if args.record:
        table = "".join(f"| `{clause}` | {rows[clause]} |\n" for clause in clauses if clause in rows)
        CATCHES.write_text(f"| clause | caught by | as |\n| --- | --- | --- |\n{table}")
    print(f"{len(chosen) - len(missed)} of {len(chosen)} clauses caught", *missed, sep="\nMISSED ")
    return 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main())
