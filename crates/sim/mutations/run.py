#!/usr/bin/env python3
"""Takes each named clause out of the core in turn, and reports what notices."""

import argparse
import json
import os
import re
import subprocess
import sys
import time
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
# A script may stage its race on only some seeds, and any change of the protocol changes which.
RESHUFFLES = 40
# Of processor time, so that a crowded machine cuts no script short.
SCRIPT_SECONDS_MAX = 20
# For one clause, so that the search for a new catch does not outlast all the rest.
SEARCH_THREADS = 8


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

    def failed_script(self, without: str, name: str, reshuffle: int) -> Catch | None:
        """Not one that fails with every clause in place."""
        command = [self.scripts[name], "--exact", name]
        # Without a clause, a script may wait for ever. With all in place, it must run to its end.
        output = run(["prlimit", f"--cpu={SCRIPT_SECONDS_MAX}", *command], without, reshuffle).stdout
        if "FAILED" not in output or STRAYED.search(output) or run(command, reshuffle=reshuffle).returncode:
            return None
        broken = re.search(r'kind: "(.*?)"', output)
        return Catch.of(f"`{name}`", broken[1] if broken else "an assertion")

    def failed_scripts(self, without: str, tries: list[tuple[str, int]]) -> Iterator[Catch]:
        """Each try is a script and a reshuffle."""
        pool = ThreadPoolExecutor(SEARCH_THREADS)
        try:
            yield from filter(None, pool.map(lambda it: self.failed_script(without, *it), tries))
        finally:
            pool.shutdown(cancel_futures=True)

    def best_script(self, without: str) -> Iterator[Catch]:
        catches = []
        for catch in self.failed_scripts(without, [(name, 0) for name in self.scripts]):
            catches.append(catch)
            if catch.rank == 0:
                break
        yield from sorted(catches)[:1]

    def failed_seeds(self, without: str, first: int, end: int) -> Iterator[Catch]:
        """Not those that fail with every clause in place."""
        while first < end:
            flags = [f"--seeds={first}..{end}", f"--threads={SEARCH_THREADS}", "--fail-fast"]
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
        recorded = rows.get(clause, "")
        named = [
            it
            for it in simulator.scripts
            if f"`{it}`" in recorded or f"`{it.partition('::')[2]}`" in recorded
        ]
        is_modelled = f'"{clause}"' in modelled
        # A model's catch needs no luck, so nothing is searched for in its place.
        reshuffles = 1 if is_modelled and not args.record else RESHUFFLES
        for some in (range(1), range(1, reshuffles)):
            yield from simulator.failed_scripts(clause, [(name, it) for it in some for name in named])
        if not args.record and (seed := re.match(r"seed (\d+)", recorded)):
            yield from simulator.failed_seeds(clause, int(seed[1]), int(seed[1]) + 1)
        if args.record or not is_modelled:
            yield from simulator.best_script(clause)
        if is_modelled:
            yield Catch.of("the model checker", "a counterexample")
        yield from simulator.failed_seeds(clause, 0, args.seeds)

    def catch(clause: str) -> tuple[Catch | None, float]:
        began = time.monotonic()
        return next(attempts(clause), None), time.monotonic() - began

    chosen, missed = args.names or clauses, []
    with ThreadPoolExecutor(args.jobs) as pool:
        for clause, (caught, seconds) in zip(chosen, pool.map(catch, chosen), strict=True):
            missed += [] if caught else [clause]
            rows[clause] = f"{caught.by} | {caught.kind}" if caught else "nothing | -"
            print(f"{clause}: {rows[clause]} ({seconds:.0f} s)", flush=True)
    if args.record:
        table = "".join(f"| `{clause}` | {rows[clause]} |\n" for clause in clauses if clause in rows)
        CATCHES.write_text(f"| clause | caught by | as |\n| --- | --- | --- |\n{table}")
    print(f"{len(chosen) - len(missed)} of {len(chosen)} clauses caught", *missed, sep="\nMISSED ")
    return 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main())
