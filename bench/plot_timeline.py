#!/usr/bin/env python3
"""Plots the files that `freshpipe bench --timeline` writes, one for each generator of a run."""

import argparse
import csv
import math
import statistics
from collections import defaultdict
from pathlib import Path

import matplotlib.pyplot as pyplot
from matplotlib.axes import Axes

Timeline = list[dict[str, str]]
ValuesBySecond = dict[int, list[float]]

LATENCY_LABELS = {
    "staleness_bound_max_ms": "highest staleness\nbound (ms)",
    "read_max_ms": "slowest\nread (ms)",
    "ack_max_ms": "slowest\nacknowledgment (ms)",
}
MAIN_COLOR = "#0072B2"
WORST_COLOR = "#E69F00"


def read_timeline(path: Path) -> Timeline:
    with path.open() as file:
        return list(csv.DictReader(file))


def group_by_second(timeline: Timeline, column: str) -> ValuesBySecond:
    values: ValuesBySecond = defaultdict(list)
    for row in timeline:
        second = math.floor(float(row["time_s"]))
        if second >= 0 and row[column]:
            values[second].append(float(row[column]))
    return values


def plot_latency(axes: Axes, timelines: list[Timeline], column: str) -> None:
    maxima: ValuesBySecond = defaultdict(list)
    for timeline in timelines:
        for second, values in group_by_second(timeline, column).items():
            maxima[second].append(max(values))
    seconds = sorted(maxima)
    worst = [max(maxima[second]) for second in seconds]
    medians = [statistics.median(maxima[second]) for second in seconds]
    axes.plot(seconds, worst, color=WORST_COLOR, linewidth=0.8, label="worst generator")
    axes.plot(seconds, medians, color=MAIN_COLOR, linewidth=0.8, label="median generator")
    axes.set_yscale("log")
    axes.set_ylabel(LATENCY_LABELS[column])


def plot_not_fresh(axes: Axes, timelines: list[Timeline]) -> None:
    rows = [row for timeline in timelines for row in timeline]
    decision_counts = group_by_second(rows, "decision_count")
    not_fresh_counts = group_by_second(rows, "not_fresh_count")
    seconds = sorted(second for second, counts in decision_counts.items() if sum(counts) > 0)
    percentages = [100 * sum(not_fresh_counts[second]) / sum(decision_counts[second]) for second in seconds]
    axes.plot(seconds, percentages, color="black", linewidth=0.8)
    axes.set_ylabel("decisions not\nfresh (% of all)")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("timelines", type=Path, nargs="+")
    parser.add_argument("image", type=Path)
    parser.add_argument("--title", default="")
    parser.add_argument("--mark", nargs=2, action="append", default=[], metavar=("SECOND", "LABEL"))
    arguments = parser.parse_args()
    timelines = [read_timeline(path) for path in arguments.timelines]

    figure, grid = pyplot.subplots(len(LATENCY_LABELS) + 1, figsize=(11, 7.5), sharex=True)
    for axes, column in zip(grid, LATENCY_LABELS):
        plot_latency(axes, timelines, column)
    plot_not_fresh(grid[-1], timelines)
    for axes in grid:
        axes.spines[["top", "right"]].set_visible(False)
        for second, _ in arguments.mark:
            axes.axvline(float(second), color="gray", linewidth=0.6, linestyle="--", zorder=0)
    for second, label in arguments.mark:
        grid[-1].text(float(second), 1, f" {label}", transform=grid[-1].get_xaxis_transform(), va="top")
    grid[0].axhline(2000, color="black", linestyle=":", label="2 s budget")
    grid[0].legend(frameon=False, ncols=3, loc="lower center", bbox_to_anchor=(0.5, 0.98))
    grid[-1].set_xlabel("seconds; one point a second")
    figure.suptitle(arguments.title)
    figure.tight_layout()
    figure.savefig(arguments.image, dpi=100)


if __name__ == "__main__":
    main()
