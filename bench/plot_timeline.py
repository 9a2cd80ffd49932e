#!/usr/bin/env python3
"""Plots the file that `freshpipe bench --timeline` writes, with the highest value of each second."""

import argparse
import csv
import math
from collections import defaultdict
from pathlib import Path

import matplotlib.pyplot as pyplot

COLUMN_LABELS = {
    "staleness_bound_max_ms": "staleness bound\nat the client (ms)",
    "read_max_ms": "read latency (ms)",
    "ack_max_ms": "acknowledgment\nlatency (ms)",
}


def read_maxima(rows: list[dict[str, str]], column: str) -> dict[int, float]:
    maxima: dict[int, float] = defaultdict(float)
    for row in rows:
        second = math.floor(float(row["time_s"]))
        if second >= 0 and row[column]:
            maxima[second] = max(maxima[second], float(row[column]))
    return maxima


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("timeline", type=Path)
    parser.add_argument("image", type=Path)
    parser.add_argument("--title", default="")
    arguments = parser.parse_args()
    with arguments.timeline.open() as file:
        rows = list(csv.DictReader(file))

    figure, grid = pyplot.subplots(len(COLUMN_LABELS), figsize=(11, 6), sharex=True)
    for axes, (column, label) in zip(grid, COLUMN_LABELS.items()):
        maxima = read_maxima(rows, column)
        axes.plot(list(maxima), list(maxima.values()), color="#0072B2", linewidth=0.8)
        axes.set_yscale("log")
        axes.set_ylabel(label)
        axes.spines[["top", "right"]].set_visible(False)
    grid[0].axhline(2000, color="black", linestyle=":", label="2 s budget")
    grid[0].legend(frameon=False)
    grid[0].set_title(arguments.title)
    grid[-1].set_xlabel("seconds; each point is the highest value in that second")
    figure.tight_layout()
    figure.savefig(arguments.image, dpi=100)


if __name__ == "__main__":
    main()
