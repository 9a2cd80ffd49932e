#!/usr/bin/env python3
"""Prints a run's decisions, echoes and CPU use for each interval. Each DIRECTORY is an --output-dir of record.py.

Time 0 is the end of the warm-up. The machines' wall clocks must agree within a fraction of an interval.
"""

import argparse
import csv
import json
import math
import re
from collections import Counter, defaultdict
from pathlib import Path
from statistics import fmean
from typing import Any

LATE_ECHO_MS = 50

Record = dict[str, Any]


def read_records(directories: list[Path], name: str, start_time: float) -> list[Record]:
    """Returns the records of each directory's file name, with times relative to start_time."""
    records = [
        json.loads(line) for directory in directories if (directory / name).exists()
        for line in (directory / name).read_text().splitlines() if line.endswith("}")]
    return [{**record, "time": record["time"] - start_time} for record in records]


def read_timelines(directories: list[Path]) -> list[Record]:
    return [
        {"time" if name == "time_s" else name: float(value or 0) for name, value in row.items()}
        for directory in directories for row in csv.DictReader((directory / "timeline.csv").read_text().splitlines())]


def read_schedule(generator: Path) -> tuple[float, int]:
    """Returns the wall time at which the warm-up ended, and the measured seconds."""
    match = re.search(r"([\d.]+) sending .* (\d+) s of warm-up, then (\d+) s", (generator / "generator.log").read_text())
    if not match:
        raise SystemExit(f"{generator}/generator.log shows no start of the load")
    return float(match[1]) + int(match[2]), int(match[3])


def group_records(records: list[Record], interval_seconds: int) -> dict[int, list[Record]]:
    groups = defaultdict(list)
    for record in records:
        groups[int(record["time"] // interval_seconds) * interval_seconds].append(record)
    return groups


def summarize_load(rows: list[Record]) -> Record:
    return {
        "decisions": round(sum(row["decision_count"] for row in rows)),
        "not_fresh": round(sum(row["not_fresh_count"] for row in rows)),
        "events": round(sum(row["acknowledged_event_count"] for row in rows)),
        **{name: max((row[column] for row in rows), default=math.nan) for name, column in (
            ("bound_max", "staleness_bound_max_ms"), ("read_max", "read_max_ms"), ("ack_max", "ack_max_ms"))}}


def summarize_echoes(records: list[Record]) -> Record:
    latencies_ms = sorted(latency for record in records for latency in record["latencies_ms"])
    return {
        "echoes": len(latencies_ms),
        "echo_late": sum(latency > LATE_ECHO_MS for latency in latencies_ms),
        "echo_failed": sum(record["failed_count"] for record in records),
        **{name: latencies_ms[int(len(latencies_ms) * quantile)] if latencies_ms else math.nan
           for name, quantile in (("echo_p50", 0.5), ("echo_p99", 0.99), ("echo_p999", 0.999))}}


def summarize_usage(records: list[Record]) -> Record:
    """Returns the mean cores of the process and of its whole machine, and the cores that the hypervisor withheld."""
    return {
        "process": fmean([sum(record["thread_cores"].values()) for record in records] or [math.nan]),
        **{name: fmean([record["machine_cores"].get(name, 0) for record in records] or [math.nan]) for name in ("busy", "steal")}}


def print_table(rows: list[Record]) -> None:
    lines = [list(rows[0]), *([f"{value:.2f}" if isinstance(value, float) else str(value) for value in row.values()] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*lines)]
    print("\n".join(" ".join(cell.rjust(width) for cell, width in zip(line, widths)) for line in lines), end="\n\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directories", type=Path, nargs="+", metavar="DIRECTORY")
    parser.add_argument("--interval-seconds", type=int, default=10)
    options = parser.parse_args()
    nodes, generators = ([path for path in options.directories if (path / f"{role}.log").exists()] for role in ("node", "generator"))
    if not nodes or not generators:
        parser.error("expected at least one directory with node.log, and one with generator.log")
    start_time, duration_seconds = read_schedule(generators[0])

    def read_measured_records(directories: list[Path], name: str) -> list[Record]:
        return [record for record in read_records(directories, name, start_time) if 0 <= record["time"] < duration_seconds]

    load, echoes, usage = (group_records(records, options.interval_seconds) for records in (
        read_timelines(generators), read_records(generators, "echo.jsonl", start_time), read_records(nodes, "usage.jsonl", start_time)))
    print_table([
        {"second": second, **summarize_load(load[second]), **summarize_echoes(echoes[second]), **summarize_usage(usage[second])}
        for second in sorted(echoes) if second < duration_seconds])
    print_table([summarize_echoes(read_measured_records(generators, "echo.jsonl"))])
    print_table([
        {"machine": directory, **summarize_usage(read_measured_records([directory], "usage.jsonl")),
         "peak_mib": max((record["resident_mib"] for record in read_records([directory], "usage.jsonl", 0)), default=0),
         "ready_seconds": [record["ready_seconds"] for record in read_records([directory], "starts.jsonl", 0)]}
        for directory in nodes + generators])
    records = read_measured_records(nodes, "usage.jsonl")
    thread_cores = sum((Counter(record["thread_cores"]) for record in records), Counter())
    print("cores of a node:", ", ".join(f"{name} {cores / len(records):.2f}" for name, cores in thread_cores.most_common(12)))


if __name__ == "__main__":
    main()
