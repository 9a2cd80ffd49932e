#!/usr/bin/env python3
"""Prints freshness and acknowledgment delays for each phase of a run, as a Markdown table."""

import argparse
import bisect
import csv
from collections import Counter, defaultdict
from pathlib import Path

from model import ACKNOWLEDGED, read_records


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--phases", required=True, type=Path,
                        help="a line for each phase: start in epoch seconds, index of the faulty URL or -1, name")
    parser.add_argument("--record", required=True, type=Path, help="from record.py")
    parser.add_argument("--timeline", required=True, type=Path, help="from freshpipe bench --timeline")
    parser.add_argument("--timeline-start", required=True, type=float, help="the timeline's time 0, in epoch seconds")
    arguments = parser.parse_args()
    phases = [line.split(maxsplit=2) for line in arguments.phases.read_text().splitlines()]
    starts = [float(phase[0]) for phase in phases]
    counts: defaultdict[int, Counter[str]] = defaultdict(Counter)
    maxima: defaultdict[tuple[int, str], float] = defaultdict(float)

    def record_maximum(index: int, name: str, value: float) -> None:
        maxima[index, name] = max(maxima[index, name], value)

    with arguments.timeline.open() as file:
        for row in csv.DictReader(file):
            index = bisect.bisect(starts, arguments.timeline_start + float(row["time_s"])) - 1
            counts[index].update(decisions=int(row["decision_count"]), not_fresh=int(row["not_fresh_count"]))
            for name in ("ack_max_ms", "read_max_ms", "staleness_bound_max_ms"):
                record_maximum(index, name, float(row[name] or 0))
    for record in read_records(arguments.record):
        if record["kind"] not in ("read", "write") or "results" not in record["response"]:
            continue
        index = bisect.bisect(starts, record["sent_epoch"] / 1000) - 1
        if index < 0 or record["node"] == int(phases[index][1]):
            continue
        statuses = {result["status"] for result in record["response"]["results"]}
        if record["kind"] == "write":
            is_acknowledged = statuses <= {*ACKNOWLEDGED, "REJECTED"}
            record_maximum(index, "http_ack", record["received"] - record["sent"] if is_acknowledged else float("inf"))
        elif record["request"].get("max_staleness_ms", 2000) == 2000:
            consistency = record["request"].get("consistency", "session")
            counts[index].update({consistency: 1, f"{consistency}_not_fresh": int(statuses != {"FRESH"})})
    print("| phase | Java: not fresh in 50 ms | longest read, ms | highest bound, ms | longest ack, ms "
          "| HTTP: `session` not fresh | `latest` not fresh | longest ack, ms |\n" + "| --- " * 8 + "|")
    for index, (_, _, name) in enumerate(phases):
        count = counts[index]
        print(f"| {name} | {count['not_fresh']:,} of {count['decisions']:,} | {maxima[index, 'read_max_ms']:,.0f} "
              f"| {maxima[index, 'staleness_bound_max_ms']:,.0f} | {maxima[index, 'ack_max_ms']:,.0f} "
              f"| {count['session_not_fresh']:,} of {count['session']:,} | {count['latest_not_fresh']:,} of {count['latest']:,} "
              f"| {maxima[index, 'http_ack']:,.0f} |")


if __name__ == "__main__":
    main()
