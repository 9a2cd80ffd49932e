#!/usr/bin/env python3
"""Plots one round of run_experiment.py, and prints every round as a Markdown table."""

import argparse
import csv
import json
import math
from pathlib import Path

import matplotlib.pyplot as pyplot
from matplotlib.axes import Axes
from matplotlib.ticker import ScalarFormatter

from run_experiment import DISTURBANCE_SECONDS, DISTURBANCE_START_SECONDS, SCENARIOS

COLORS = {"none": "#D55E00", "static-rate": "#CC79A7", "priority": "#E69F00", "slack": "#0072B2"}
NO_REPLAY_COLOR = "#888888"
ROW_LABELS = {
    "staleness_bound_max_ms": "context age (ms)\nhighest bound in 100 ms",
    "log_watermark_age_ms": "log-level lag (ms)",
    "read_max_ms": "read latency (ms)\nhighest in 100 ms",
    "replay_events_per_second": "replay rate\n(million events/s)",
}
TABLE_COLUMNS = {
    "context_age_p999_ms": "age p99.9",
    "not_fresh_count": "not fresh",
    "read_p99_ms": "read p99",
    "read_p999_ms": "read p99.9",
    "ack_p999_ms": "ack p99.9",
    "replay_multiple": "replay multiple",
}


def get_style(variant: str) -> tuple[str, str]:
    """Returns a variant's label and color."""
    policy, _, replay_rate = variant.partition("@")
    if replay_rate == "0":
        return "no replay", NO_REPLAY_COLOR
    return f"{policy} at {replay_rate}x" if replay_rate else policy, COLORS[policy]


def plot_column(axes: Axes, path: Path, column: str, variant: str) -> None:
    with path.open() as file:
        rows = [row for row in csv.DictReader(file) if float(row["time_s"]) >= 0]
    scale = 1e-6 if column == "replay_events_per_second" else 1
    label, color = get_style(variant)
    axes.plot(
        [float(row["time_s"]) for row in rows],
        [float(row[column] or math.nan) * scale for row in rows],
        label=label.partition(" at ")[0],
        color=color,
        linewidth=1.6 if variant == "slack" else 0.9,
    )


def find_variants(directory: Path, scenario: str) -> list[str]:
    """Returns the variants that have results, in the order of COLORS after the one with no replay."""
    variants = {path.name.split(".")[0] for path in directory.glob(f"*.{scenario}.*.json")}
    return sorted(
        variants, key=lambda name: (name != "slack@0", list(COLORS).index(name.split("@")[0]), name)
    )


def plot_round(directory: Path, scenarios: list[str], round_name: str, image_path: Path) -> None:
    figure, grid = pyplot.subplots(
        len(ROW_LABELS), len(scenarios), figsize=(16, 9), sharex=True, sharey="row", squeeze=False
    )
    for row, (column, row_label) in zip(grid, ROW_LABELS.items()):
        for axes, scenario in zip(row, scenarios):
            for variant in find_variants(directory, scenario):
                path = directory / f"{variant}.{scenario}.{round_name}.csv"
                plot_column(axes, path, column, variant)
            if scenario not in ("steady", "slow-disk"):
                end_seconds = DISTURBANCE_START_SECONDS + DISTURBANCE_SECONDS
                axes.axvspan(DISTURBANCE_START_SECONDS, end_seconds, color="#F0F0F0", zorder=0)
            axes.spines[["top", "right"]].set_visible(False)
        row[0].set_ylabel(row_label)
        if column.endswith("_ms"):
            row[0].set_yscale("log")
            row[0].yaxis.set_major_formatter(ScalarFormatter())
    for top_axes, bottom_axes, scenario in zip(grid[0], grid[-1], scenarios):
        top_axes.set_title(scenario.replace("-", " "))
        top_axes.axhline(2000, color="black", linestyle=":", linewidth=1, label="2 s budget")
        bottom_axes.set_xlabel("time (s)")
    grid[1][0].set_ylim(grid[0][0].get_ylim())
    figure.legend(*grid[0][0].get_legend_handles_labels(), loc="upper center", ncol=6)
    figure.tight_layout(rect=(0, 0, 1, 0.96))
    figure.savefig(image_path, dpi=100)


def print_table(directory: Path, scenarios: list[str]) -> None:
    print("| scenario | policy |", " | ".join(TABLE_COLUMNS.values()), "|")
    print("| --- " * (len(TABLE_COLUMNS) + 2) + "|")
    for scenario in scenarios:
        for variant in find_variants(directory, scenario):
            paths = sorted(directory.glob(f"{variant}.{scenario}.*.json"))
            reports = [json.loads(path.read_text()) for path in paths]
            cells = [
                ", ".join(f"{report[key]:.{int(key == 'read_p99_ms')}f}" for report in reports)
                for key in TABLE_COLUMNS
            ]
            print(f"| {scenario} | {get_style(variant)[0]} |", " | ".join(cells), "|")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="the output directory of run_experiment.py")
    parser.add_argument("image", type=Path, help="the PNG file to write")
    parser.add_argument("--round", default="1", help="the round to plot")
    arguments = parser.parse_args()
    scenarios = [name for name in SCENARIOS if find_variants(arguments.directory, name)]
    plot_round(arguments.directory, scenarios, arguments.round, arguments.image)
    print_table(arguments.directory, scenarios)


if __name__ == "__main__":
    main()
