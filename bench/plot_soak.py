#!/usr/bin/env python3
"""Plots the samples.csv of bench/drills/soak.py, with one line for each node."""

import argparse
import csv
from pathlib import Path

import matplotlib.pyplot as pyplot

COLUMN_LABELS = {
    "rss_mib": "resident memory", "heap_mib": "heap after a collection", "row_mib": "rows", "id_table_mib": "recent event ids",
    "disk_mib": "all files", "history_mib": "history", "base_mib": "bases", "wal_mib": "WAL",
}
NODE_COLORS = {"1": "#0072B2", "2": "#E69F00", "3": "#009E73"}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("samples", type=Path)
    parser.add_argument("image", type=Path)
    arguments = parser.parse_args()
    with arguments.samples.open() as file:
        samples = list(csv.DictReader(file))

    figure, grid = pyplot.subplots(2, 4, figsize=(12, 5), sharex=True)
    for axes, (column, label) in zip(grid.flat, COLUMN_LABELS.items()):
        for node_id, color in NODE_COLORS.items():
            node_samples = [sample for sample in samples if sample["node_id"] == node_id]
            axes.plot(
                [float(sample["time_s"]) / 60 for sample in node_samples],
                [float(sample[column]) for sample in node_samples], color=color, linewidth=0.6, label=f"node {node_id}")
        axes.set_title(f"{label} (MiB)", fontsize=10)
        axes.set_ylim(bottom=0)
        axes.spines[["top", "right"]].set_visible(False)
    grid[0][0].legend(frameon=False)
    figure.supxlabel("minutes")
    figure.tight_layout()
    figure.savefig(arguments.image, dpi=100)


if __name__ == "__main__":
    main()
