#!/usr/bin/env python3
"""Plot a run's p50, p99 and errors over time, with its faults marked. Needs matplotlib."""

import argparse
import json
import math
import sys
from pathlib import Path
from typing import Any

from matplotlib.axes import Axes
from matplotlib.figure import Figure

Second = dict[str, Any]
Mark = tuple[float, str]

# What the churn driver logs for single nodes. These get a tick, and all else a labelled line.
ROUTINE = {"kill", "join", "leave", "return", "move"}
COLOURS = {"gets": "#1f6fb2", "writes": "#d1701a"}


def read_marks(paths: list[Path]) -> list[Mark]:
    """Each line is a Unix time and a label. A machine getting ready is no fault."""
    lines = [line for path in paths for line in path.read_text().splitlines()]
    pairs = (line.partition(" ") for line in lines if line.strip())
    marks = ((float(time), label) for time, _, label in pairs)
    return sorted(mark for mark in marks if not mark[1].startswith("ready "))


def is_routine(label: str) -> bool:
    verb, _, subject = label.partition(" ")
    return verb in ROUTINE and (":" in subject or subject.startswith("node "))


def draw_waits(axes: Axes, times: list[float], series: list[Second], name: str) -> None:
    """A percentile that falls among failed requests is infinite: a cross at the top."""
    for kind, colour in COLOURS.items():
        waits = [second[kind][f"{name}_ms"] or math.nan for second in series]
        axes.plot(times, waits, color=colour, linewidth=0.9, label=kind)
        infinite = [
            time
            for time, second in zip(times, series, strict=True)
            if second[kind]["count"] and second[kind][f"{name}_ms"] is None
        ]
        top = axes.get_xaxis_transform()
        axes.plot(infinite, [0.97] * len(infinite), "x", color=colour, transform=top)
    axes.set_yscale("log")
    axes.yaxis.set_major_formatter("{x:g}")
    axes.set_ylabel(f"{name} (ms)")


def draw_errors(axes: Axes, times: list[float], series: list[Second]) -> None:
    failed = [second["all"]["failed"] for second in series]
    lost = [second["lost_with_entry_node"] for second in series]
    axes.plot(times, lost, color="#999999", linewidth=0.9, label="entry node killed")
    axes.plot(times, failed, color="#c0271d", linewidth=0.9, label="failed")
    axes.set_yscale("symlog", linthresh=1)
    axes.set_ylim(0, max(10, *failed, *lost) * 1.5)
    axes.yaxis.set_major_formatter("{x:g}")
    axes.set_ylabel("errors a second")


def draw_marks(panels: list[Axes], marks: list[Mark]) -> None:
    ticks = [time for time, label in marks if is_routine(label)]
    edge = panels[-1].get_xaxis_transform()
    panels[-1].plot(ticks, [0.97] * len(ticks), "k|", markersize=4, transform=edge)
    drawn: dict[str, float] = {}
    for time, label in marks:
        # Every machine logs the same change of phase.
        if is_routine(label) or time - drawn.get(label, -math.inf) < 5:
            continue
        drawn[label] = time
        for axes in panels:
            axes.axvline(time, color="#555555", linestyle=":", linewidth=0.8)
        edge = panels[0].get_xaxis_transform()
        style: dict[str, Any] = {"rotation": 40, "fontsize": 8, "parse_math": False}
        panels[0].text(time, 1.02, label[:32], transform=edge, **style)


def plot(series: list[Second], marks: list[Mark], title: str) -> Figure:
    start, end = series[0]["time"], series[-1]["time"]
    times = [second["time"] - start for second in series]
    figure = Figure(figsize=(11, 7), layout="constrained")
    panels: list[Axes] = list(figure.subplots(3, sharex=True))
    draw_waits(panels[0], times, series, "p50")
    draw_waits(panels[1], times, series, "p99")
    draw_errors(panels[2], times, series)
    draw_marks(panels, [(t - start, label) for t, label in marks if start <= t <= end])
    for axes in panels:
        axes.grid(alpha=0.25)
        axes.legend(loc="upper left", bbox_to_anchor=(1, 1), fontsize=8, frameon=False)
    panels[2].set_xlabel("seconds (ticks: single nodes joining, leaving or killed)")
    figure.suptitle(title, parse_math=False)
    return figure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("series", type=Path, help="from `ringkeep-load merge --series`")
    parser.add_argument("events", type=Path, nargs="*", help="lines: UNIX_TIME LABEL")
    parser.add_argument("--out", type=Path, default=Path("run.svg"), help="svg or png")
    parser.add_argument("--start", type=float, default=0, help="the first Unix time")
    parser.add_argument("--end", type=float, default=math.inf, help="the last one")
    parser.add_argument("--title", default="")
    args = parser.parse_args()
    try:
        series = [json.loads(line) for line in args.series.read_text().splitlines()]
        series = [second for second in series if args.start <= second["time"] < args.end]
        if not series:
            sys.exit(f"error: {args.series} has no seconds in that time")
        plot(series, read_marks(args.events), args.title).savefig(args.out, dpi=110)
    except (OSError, ValueError, KeyError) as error:
        sys.exit(f"error: {error!r}")


if __name__ == "__main__":
    main()
