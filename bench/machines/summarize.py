#!/usr/bin/env python3
"""Prints where the time of a run on separate machines went. RUN_DIRECTORY has every machine's --output-dir of record.py.

Time 0 is the end of the warm-up. The machines' wall clocks must agree within a fraction of an interval.
"""

import argparse
import csv
import json
import math
import os
import re
import subprocess
from collections import Counter, defaultdict
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from statistics import quantiles
from typing import Any

MAX_QUIET_FLOOR_PERCENT = 0.05
THREAD_GROUP_COUNT = 8
REPORT_FIGURES = (
    "valid", "violation_count", "refused_write_count", "context_age_p50_ms", "context_age_p999_ms", "read_p50_ms", "read_p99_ms",
    "ack_p50_ms", "ack_p99_ms", "ack_p999_ms", "ack_max_ms", "client_frames_per_decision", "not_fresh_by_partition", "not_fresh_by_node")

POSITION_COUNTER = re.compile(r"(?P<decision>timely|late)_position_(?P<cause>\w+)_fallback_(?P<fallback>\w+)_count")

Record = dict[str, Any]


@dataclass(frozen=True)
class Window:
    """The seconds from start to end of a run whose warm-up ended at the wall time origin."""

    origin: float
    start: float
    end: float

    def read_records(self, directories: list[Path], name: str) -> list[Record]:
        records = [
            json.loads(line) for directory in directories if (directory / name).exists()
            for line in (directory / name).read_text().splitlines() if line.endswith("}")]
        return self.select_records([{**record, "time": record["time"] - self.origin} for record in records])

    def read_metrics(self, nodes: list[Path]) -> list[list[Record]]:
        return [self.read_records([node], "metrics.jsonl") for node in nodes]

    def read_timelines(self, generators: list[Path]) -> list[Record]:
        return self.select_records([
            {"time" if name == "time_s" else name: float(value or 0) for name, value in row.items()}
            for directory in generators for row in csv.DictReader((directory / "timeline.csv").read_text().splitlines())])

    def select_records(self, records: list[Record]) -> list[Record]:
        return [record for record in records if self.start <= record["time"] < self.end]


def read_schedule(generator: Path) -> Window:
    """Returns the window from the start of the warm-up to the end of the load."""
    match = re.search(r"([\d.]+) sending .* (\d+) s of warm-up, then (\d+) s", (generator / "generator.log").read_text())
    if not match:
        raise SystemExit(f"{generator}/generator.log shows no start of the load")
    return Window(float(match[1]) + int(match[2]), -int(match[2]), int(match[3]))


def merge_reports(generators: list[Path]) -> Record:
    command = [os.environ["FRESHPIPE"], "bench", "--json", "--merge", *(generator / "result.json" for generator in generators)]
    # The exit status is 1 after a violation, which the report counts.
    return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)


def sum_counts(generators: list[Path]) -> Record:
    return sum((Counter(json.loads((generator / "result.json").read_text())["counts"]) for generator in generators), Counter())


def group_records(records: list[Record], interval_seconds: int) -> dict[int, list[Record]]:
    groups = defaultdict(list)
    for record in records:
        groups[int(record["time"] // interval_seconds) * interval_seconds].append(record)
    return groups


def compute_percent(count: float, total_count: float) -> float:
    return 100 * count / total_count if total_count else math.nan


def summarize_load(rows: list[Record]) -> Record:
    decision_count = sum(row["decision_count"] for row in rows)
    return {
        "decisions": round(decision_count),
        "not_fresh_%": compute_percent(sum(row["not_fresh_count"] for row in rows), decision_count),
        "events": round(sum(row["acknowledged_event_count"] for row in rows)),
        **{name: max((row[column] for row in rows), default=math.nan) for name, column in (
            ("bound_max", "staleness_bound_max_ms"), ("ack_max", "ack_max_ms"))}}


def summarize_echoes(records: list[Record], deadline_ms: int) -> Record:
    hedged, unhedged = ([latency for record in records for latency in record[name]] for name in ("hedged_ms", "unhedged_ms"))
    percentiles = quantiles(hedged, n=100) if len(hedged) > 1 else [math.nan] * 99
    return {
        "floor_%": compute_percent(sum(latency > deadline_ms for latency in hedged), len(hedged)),
        "unhedged_%": compute_percent(sum(latency > deadline_ms for latency in unhedged), len(unhedged)),
        "floor_p50": percentiles[49], "floor_p99": percentiles[98]}


def average_rates(records: list[Record], group: str) -> Counter[str]:
    totals = sum((Counter(record[group]) for record in records), Counter())
    return Counter({name: total / len(records) for name, total in totals.items()})


def summarize_cores(records: list[Record]) -> Record:
    """Divides a machine's cores among the JVM's code, its system calls, other processes, the hypervisor and idle time."""
    machine, process = (average_rates(records, group) for group in ("machine_cores", "process_cores"))
    return {
        "computing": process["user"], "system_calls": process["system"], "outside_jvm": machine["busy"] - process.total(),
        "stolen": machine["steal"], "idle": machine["idle"]}


def summarize_threads(records: list[Record]) -> list[Record]:
    running, waiting = (average_rates(records, group) for group in ("thread_cores", "thread_waiting_cores"))
    return [{"threads": name, "running": cores, "waiting": waiting[name]} for name, cores in running.most_common(THREAD_GROUP_COUNT)]


def sum_increases(node_metrics: list[list[Record]], prefix: str) -> Counter[str]:
    """Returns the increase of each counter whose name starts with prefix, by the rest of its name. A restart resets a node's counters."""
    increases: Counter[str] = Counter()
    for metrics in node_metrics:
        for earlier, later in pairwise(metrics):
            increases.update({
                name.removeprefix(prefix): max(0, value - earlier.get(name, 0)) for name, value in later.items() if name.startswith(prefix)})
    return increases


def summarize_waits(node_metrics: list[list[Record]]) -> list[Record]:
    """Returns each wait of a decision with write, in ms. A percentile is the upper limit of its bucket."""
    sums, counts, buckets = (sum_increases(node_metrics, f"decision_wait_seconds_{suffix}") for suffix in ("sum", "count", "bucket"))

    def find_limit_ms(labels: str, count: float) -> float:
        return min(
            1000 * float(re.search(r'le="(.*?)"', bucket)[1]) for bucket, bucket_count in buckets.items()
            if labels.strip("{}") in bucket and bucket_count >= count)

    return [
        {"step": labels.split('"')[1], "count": round(count), "mean": 1000 * sums[labels] / count,
         **{f"p{percent}": find_limit_ms(labels, count * percent / 100) for percent in (50, 90, 99, 99.9)}}
        for labels, count in counts.items() if count]


def summarize_replays(node_metrics: list[list[Record]]) -> list[Record]:
    """Returns the time at which half, 90% and all of the nodes had finished each view version. A later restart does not count."""
    end_times: dict[str, dict[int, float]] = defaultdict(dict)
    for node_index, metrics in enumerate(node_metrics):
        finished_labels: set[str] = set()
        for record in metrics:
            for name, planned_count in record.items():
                labels = name.removeprefix("replay_planned_records")
                if labels == name or labels in finished_labels:
                    continue
                if record.get(f"replay_done_records{labels}", 0) < planned_count:
                    end_times[labels][node_index] = math.inf if record is metrics[-1] else record["time"]
                elif node_index in end_times.get(labels, {}):
                    finished_labels.add(labels)
    return [
        {"replay": "/".join(re.findall(r'"(.*?)"', labels)),
         **{f"{percent}%_finished": sorted(times.values())[math.ceil(len(times) * percent / 100) - 1] for percent in (50, 90, 100)}}
        for labels, times in sorted(end_times.items())]


def format_value(value: object) -> str:
    if isinstance(value, float):
        return f"{value:.0f}" if abs(value) >= 100 else f"{value:.3g}" if abs(value) >= 1 else f"{value:.3f}"
    return str(value)


def print_table(title: str, rows: list[Record]) -> None:
    if rows:
        lines = [list(rows[0]), *([format_value(value) for value in row.values()] for row in rows)]
        widths = [max(map(len, column)) for column in zip(*lines)]
        print(title, *("  ".join(cell.rjust(width) for cell, width in zip(line, widths)) for line in lines), "", sep="\n")


def print_intervals(schedule: Window, interval_seconds: int, nodes: list[Path], generators: list[Path], deadline_ms: int) -> None:
    load, echoes, usage = (group_records(records, interval_seconds) for records in (
        schedule.read_timelines(generators), schedule.read_records(generators, "echo.jsonl"), schedule.read_records(nodes, "usage.jsonl")))
    print_table("Each interval, with a mean node's cores", [
        {"second": second, **summarize_load(load[second]), **summarize_echoes(echoes[second], deadline_ms), **summarize_cores(usage[second])}
        for second in sorted(load)])


def print_decisions(window: Window, generators: list[Path], deadline_ms: int) -> None:
    def summarize_generators(name: str, members: list[Path]) -> Record:
        return {
            "generators": name, **summarize_load(window.read_timelines(members)),
            **summarize_echoes(window.read_records(members, "echo.jsonl"), deadline_ms),
            **summarize_cores(window.read_records(members, "usage.jsonl"))}

    rows = [summarize_generators(generator.name, [generator]) for generator in generators]
    quiet = [generator for generator, row in zip(generators, rows) if row["floor_%"] <= MAX_QUIET_FLOOR_PERCENT]
    print_table("Decisions beside the floor, with a generator's cores", [
        *rows, summarize_generators("all", generators), summarize_generators(f"{len(quiet)} quiet", quiet)])
    if quiet:
        report = sum_counts(quiet)
        print_table("The quiet generators' causes", [
            {"figure": name, "value": value} for name, value in report.items() if name.startswith("cause_")])
        print_missed_positions("The quiet generators' decisions without all positions", report)


def print_nodes(window: Window, nodes: list[Path]) -> None:
    def summarize_nodes(name: str, members: list[Path]) -> Record:
        usage = window.read_records(members, "usage.jsonl")
        rates = average_rates(usage, "io_rates")
        running, waiting = (average_rates(usage, group)["shard"] for group in ("thread_cores", "thread_waiting_cores"))
        return {
            "node": name, **summarize_cores(usage), "loop_running": running, "loop_waiting": waiting,
            **{rate: rates[rate] for rate in ("segments_in", "segments_out", "disk_read_mb", "disk_written_mb", "disk_busy")},
            "transfers": sum_increases(window.read_metrics(members), "leadership_transfers_total").total() / len(members),
            "peak_mib": max((record["resident_mib"] for record in usage), default=0),
            "restart_s": max((record["ready_seconds"] for record in window.read_records(members, "starts.jsonl")), default="")}

    print_table("Nodes: cores, and rates for each second", [*(summarize_nodes(node.name, [node]) for node in nodes), summarize_nodes("mean", nodes)])
    print_table("A mean node's threads: cores, and time in a run queue", summarize_threads(window.read_records(nodes, "usage.jsonl")))


def print_missed_positions(title: str, report: Record) -> None:
    counts = Counter({name: count for name, count in report.items() if POSITION_COUNTER.fullmatch(name)})
    print_table(title, [
        {**POSITION_COUNTER.fullmatch(name).groupdict(), "count": count} for name, count in counts.most_common()])


def print_report(report: Record) -> None:
    hedge_rates = {
        f"{name}_per_decision": report.get(f"{name}_count", 0) / report["sent_decision_count"] for name in ("hedge_sent", "hedge_won", "hedge_refused")}
    details = {
        name: value for name, value in report.items()
        if name.startswith(("cause_", "timely_", "step_", "fallback_")) and value and not POSITION_COUNTER.fullmatch(name)}
    figures = {name: report.get(name) for name in REPORT_FIGURES} | hedge_rates | details
    print_table("The whole run", [{"figure": name, "value": value} for name, value in figures.items() if not isinstance(value, dict)])
    print(*(f"{name}: {value}" for name, value in figures.items() if isinstance(value, dict)), sep="\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("run_directory", type=Path, metavar="RUN_DIRECTORY")
    parser.add_argument("--interval-seconds", type=int, default=10)
    parser.add_argument("--from-second", type=float, default=0, help="the start of the tables of machines and threads")
    parser.add_argument("--to-second", type=float, help="their end; default: the end of the load")
    options = parser.parse_args()
    nodes, generators = (
        sorted((log.parent for log in options.run_directory.glob(f"*/{role}.log")), key=lambda path: (len(path.name), path.name))
        for role in ("node", "generator"))
    if not nodes or not generators:
        parser.error(f"expected a directory with node.log and one with generator.log in {options.run_directory}")
    if "FRESHPIPE" not in os.environ:
        parser.error("expected the freshpipe command in the environment variable FRESHPIPE")
    schedule = read_schedule(generators[0])
    window = Window(schedule.origin, options.from_second, schedule.end if options.to_second is None else options.to_second)
    report = merge_reports(generators)
    deadline_ms = 100 if report["decide"] else 50

    print_intervals(schedule, options.interval_seconds, nodes, generators, deadline_ms)
    print_decisions(window, generators, deadline_ms)
    print_nodes(window, nodes)
    metrics = window.read_metrics(nodes)
    print_table("The nodes' waits of a decision with write, in ms", summarize_waits(metrics))
    print_table("Refused positions and leadership transfers", [
        {"counter": prefix + labels, "count": round(count)} for prefix in ("refused_positions_total", "leadership_transfers_total")
        for labels, count in sum_increases(metrics, prefix).most_common() if count])
    print_table("Replays", summarize_replays(schedule.read_metrics(nodes)))
    print_missed_positions("Decisions without all positions", report)
    print_report(report)


if __name__ == "__main__":
    main()
