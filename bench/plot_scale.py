#!/usr/bin/env python3
"""Plots waits, hops and upkeep against ring size, from the output of `ringkeep-sim scale`."""

import argparse
import json
from pathlib import Path
from typing import Any

from matplotlib.axes import Axes
from matplotlib.figure import Figure

PANELS: list[tuple[str, str, list[tuple[str, ...]]]] = [
    ("Gets (ms)", "catalog", [("gets", "ms", "p50"), ("gets", "ms", "p99")]),
    ("Writes (ms)", "catalog", [("writes", "ms", "p50"), ("writes", "ms", "p99")]),
    ("Hops by fingers", "catalog", [("finger_hops", "mean"), ("finger_hops", "log2_nodes")]),
    ("Idle upkeep (bytes/s)", "idle", [("bytes_sent_per_s", "p50"), ("bytes_sent_per_s", "max")]),
]
MEMORY_MEASURES = ["rss_mib", "pss_mib", "anonymous_mib"]


def figure_at(run: Any, path: tuple[str, ...]) -> float:
    return figure_at(run[path[0]], path[1:]) if path else float(run)


def plot_memory(axes: Axes, rings: list[dict[str, float]]) -> None:
    """Draws one line for each measure, through the rings that have it."""
    for measure in MEMORY_MEASURES:
        points = sorted((ring["nodes"], ring[measure]) for ring in rings if measure in ring)
        if points:
            sizes, figures = zip(*points, strict=True)
            axes.plot(sizes, figures, marker="o", label=measure.removesuffix("_mib"))
    axes.set(title="Idle memory (MiB)", xscale="log", xlabel="real processes", ylim=(0, None))
    axes.legend()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("runs", type=Path, nargs="+", help="runs of `catalog` and of `idle`")
    parser.add_argument(
        "--memory",
        type=Path,
        help=f"adds a panel from a JSON list of real rings: nodes, {', '.join(MEMORY_MEASURES)}",
    )
    parser.add_argument("--out", type=Path, default=Path("scale.png"))
    args = parser.parse_args()
    runs = [json.loads(path.read_text()) for path in args.runs]
    runs.sort(key=lambda run: run["options"]["nodes"])

    columns = len(PANELS) + (args.memory is not None)
    figure = Figure(figsize=(3 * columns, 3), layout="constrained")
    for place, (title, workload, paths) in enumerate(PANELS, 1):
        axes = figure.add_subplot(1, columns, place, title=title, xscale="log")
        chosen = [run for run in runs if run["options"]["workload"] == workload]
        sizes = [run["options"]["nodes"] for run in chosen]
        for path in paths:
            axes.plot(sizes, [figure_at(run, path) for run in chosen], marker="o", label=path[-1])
        axes.set(xlabel="simulated nodes", ylim=(0, None))
        axes.legend()
    if args.memory:
        plot_memory(figure.add_subplot(1, columns, columns), json.loads(args.memory.read_text()))
    figure.savefig(args.out, dpi=100)


if __name__ == "__main__":
    main()
