#!/usr/bin/env python3
"""Runs uncapped replays, promotions, a backfill and retention under checked load, and tests that usage stays flat.

The workload is kestrel.yaml with its windows and retention shortened to minutes, so that records and keys expire
during the run. Exits 1 if a resource grows, nothing expires, or the checker finds a violation.
"""

import argparse
import csv
import itertools
import json
import operator
import os
import re
import statistics
import subprocess
import sys
import threading
import time
from contextlib import suppress
from datetime import datetime
from pathlib import Path

from cluster import LocalCluster, run_cluster
from harness import LAUNCHER, REPOSITORY_ROOT, Drill, Json, wait_until

MIB = 1 << 20
WARM_UP_SECONDS = 30
SAMPLE_INTERVAL_SECONDS = 5
# Retention keeps a record for up to 8 minutes, and the heaps reach their size in that time too.
SETTLING_SECONDS = 15 * 60
# A series is flat if its trend over the settled part is within this share of its mean, or within MIN_GROWTH_MIB.
MAX_GROWTH_SHARE = 0.05
MIN_GROWTH_MIB = 8
# The checker holds over 1 GiB. A large, touched heap keeps its collector from delaying the generator's requests.
GENERATOR_JAVA_OPTIONS = "-Xms8g -Xmx8g -XX:+AlwaysPreTouch"
SHORT_DURATIONS = {"5m": "10s", "1h": "30s", "24h": "2m", "30d": "5m", "35d": "7m"}
METRICS = {"row_mib": "row_memory_bytes", "id_table_mib": "recent_id_bytes", "log_tail_mib": "log_tail_bytes"}
FILE_SUFFIXES = {"history_mib": ".segment", "base_mib": ".base", "wal_mib": ".wal", "disk_mib": ""}

Sample = dict[str, float]


def create_workload() -> str:
    """Only the merchants, which are few, have a windowless `last`, since it keeps a key forever."""
    text = (REPOSITORY_ROOT / "bench/workloads/kestrel.yaml").read_text()
    text = re.sub(r"(function: last, value: \w+)}", r"\1, window: 30d}", text)
    text = re.sub(r"\b(window|retention): (\w+)", lambda match: f"{match[1]}: {SHORT_DURATIONS[match[2]]}", text)
    text = text.replace("\nload:\n", f"\nload:\n  expiry_window: {SHORT_DURATIONS['30d']}\n")
    return text + "        last_channel: {stream: payments, function: last, value: channel}\n"


def sample_node(cluster: LocalCluster, node_id: int) -> Sample:
    process = Path(f"/proc/{cluster.get_node(node_id)['pid']}")
    metrics = dict(re.findall(r"^freshpipe_(\w+) (\S+)$", cluster.send_request(node_id, "/metrics")[1], re.M))
    sample = {name: float(metrics[metric]) / MIB for name, metric in METRICS.items()}
    sample["rss_mib"] = int(re.findall(r"VmRSS:\s+(\d+)", (process / "status").read_text())[0]) / 1024
    # The heap in use is mostly garbage, so this is what the latest collection left.
    jvm_log = (cluster.drill.directory / f"node-{process.name}-jvm.log").read_text()
    sample["heap_mib"] = float(jvm_log.rpartition("%)->")[2].partition("M")[0])
    sample["history_records"] = float(metrics["history_records"])
    sample["open_files"] = len(list((process / "fd").iterdir()))
    sample.update(dict.fromkeys(FILE_SUFFIXES, 0.0))
    for file in cluster.get_data_directory(node_id).rglob("*.*"):
        with suppress(FileNotFoundError):
            size_mib = file.stat().st_size / MIB
            for name, suffix in FILE_SUFFIXES.items():
                sample[name] += size_mib if file.name.endswith(suffix) else 0
    return sample


def collect_samples(cluster: LocalCluster, duration_seconds: int, load: subprocess.Popen[bytes]) -> list[Sample]:
    """Samples every node until the load's end, and appends each sample to samples.csv."""
    start = time.monotonic() + WARM_UP_SECONDS + 0.5
    samples: list[Sample] = []
    with (cluster.drill.directory / "samples.csv").open("w", buffering=1) as file:
        writer = csv.writer(file)
        while time.monotonic() - start < duration_seconds and load.poll() is None:
            for node_id in cluster.get_node_ids():
                sample = {"time_s": time.monotonic() - start, "node_id": node_id, **sample_node(cluster, node_id)}
                if not samples:
                    writer.writerow(sample)
                writer.writerow(round(value, 1) for value in sample.values())
                samples.append(sample)
            time.sleep(SAMPLE_INTERVAL_SECONDS)
    return samples


def check_trends(drill: Drill, samples: list[Sample]) -> None:
    """Fits a line to each node's settled samples of each size, and records the node with the highest growth."""
    settled = [sample for sample in samples if sample["time_s"] >= SETTLING_SECONDS]
    nodes = [[sample for sample in settled if sample["node_id"] == node_id] for node_id in (1, 2, 3)]
    for name in ("rss_mib", "heap_mib", *METRICS, *FILE_SUFFIXES, "open_files"):
        trends = []
        for node in nodes:
            times, values = [sample["time_s"] for sample in node], [sample[name] for sample in node]
            growth = statistics.linear_regression(times, values).slope * (times[-1] - times[0])
            trends.append({"growth": round(growth, 1), "mean": round(statistics.mean(values)), "max": round(max(values))})
        worst = max(trends, key=lambda trend: trend["growth"])
        drill.record_figure(name, worst)
        limit = max(MAX_GROWTH_SHARE * worst["mean"], MIN_GROWTH_MIB)
        drill.check_condition(worst["growth"] <= limit, f"{name} grows by at most {limit:.0f}")
    drill.record_figure("history_bytes_per_record", statistics.mean(
        sample["history_mib"] * MIB / sample["history_records"] for sample in settled))


def record_steal_time(intervals: list[tuple[float, int]]) -> None:
    """Appends the Unix time and the most milliseconds that the hypervisor withheld from one CPU, every 100 ms."""
    previous: list[int] = []
    while True:
        lines = re.findall(r"^cpu\d+ (.*)", Path("/proc/stat").read_text(), re.M)
        current = [int(line.split()[7]) * 1000 // os.sysconf("SC_CLK_TCK") for line in lines]
        intervals.append((time.time(), max(map(operator.sub, current, previous), default=0)))
        previous = current
        time.sleep(0.1)


def list_pauses(*log_files: Path) -> list[tuple[float, int]]:
    """Returns the Unix time and the milliseconds of each JVM pause, allocation stall and event loop stall."""
    pattern = r"^\[?([\d-]+T[\d:.]+).*?(?:Allocation Stall .* ([\d.]+)ms|stalled for (\d+) ms|Total: (\d+)\d{6} ns)"
    return [
        (datetime.fromisoformat(timestamp + "+00:00").timestamp(), int(float("".join(durations))))
        for log_file in log_files for timestamp, *durations in re.findall(pattern, log_file.read_text(), re.M)]


def list_episodes(timeline_file: Path, start_time: float, causes: dict[str, list[tuple[float, int]]]) -> list[Json]:
    """Returns each run of 100 ms intervals with decisions that were not fresh, and the longest of each cause near it."""
    with timeline_file.open() as file:
        rows = [{name: float(value or 0) for name, value in row.items()} for row in csv.DictReader(file)]
    groups = itertools.groupby(rows, lambda row: row["time_s"] >= 0 and row["not_fresh_count"] > 0)
    return [
        {
            "time_s": episode[0]["time_s"], "not_fresh_count": sum(row["not_fresh_count"] for row in episode),
            **{name: max(row[name] for row in episode) for name in ("read_max_ms", "ack_max_ms", "staleness_bound_max_ms")},
            **{
                name: max((millis for end_time, millis in pauses
                           if episode[0]["time_s"] - 0.3 < end_time - start_time < episode[-1]["time_s"] + 0.7), default=0)
                for name, pauses in causes.items()},
        }
        for episode in (list(group) for is_episode, group in groups if is_episode)]


def run_soak(drill: Drill, duration_seconds: int) -> None:
    workload_file, output_file = drill.directory / "workload.yaml", drill.directory / "bench.log"
    workload_file.write_text(create_workload())
    log_option = f"-Xlog:gc,safepoint:file={drill.directory}/{{}}-jvm.log:utctime:filecount=0"
    environment = {**os.environ, "FRESHPIPE_JAVA_OPTIONS": f"{GENERATOR_JAVA_OPTIONS} {log_option.format('generator')}"}
    steal_intervals: list[tuple[float, int]] = []
    threading.Thread(target=record_steal_time, args=(steal_intervals,), daemon=True).start()
    with run_cluster(drill, node_java_options=log_option.format("node-%p")) as cluster, output_file.open("w") as output:
        command = [
            LAUNCHER, "bench", "--workload", workload_file, "--json", "--url", cluster.get_node(1)["http_url"],
            "--history-events", drill.history_event_count, "--warm-up", f"{WARM_UP_SECONDS}s",
            "--duration", f"{duration_seconds}s", "--replay-rate", "max", "--backfill-rate", 1,
            "--timeline", drill.directory / "timeline.csv"]
        load = subprocess.Popen(list(map(str, command)), stdout=output, stderr=output, env=environment)
        try:
            wait_until(lambda: "of warm-up" in output_file.read_text() or load.poll() is not None, "the history", 600)
            start_time = time.time() + WARM_UP_SECONDS + 0.5
            samples = collect_samples(cluster, duration_seconds, load)
            load.wait()
        finally:
            load.kill()
        cluster.check_nodes_running()
    episodes = list_episodes(drill.directory / "timeline.csv", start_time, {
        "steal_ms": steal_intervals,
        "generator_pause_ms": list_pauses(drill.directory / "generator-jvm.log"),
        "node_pause_ms": list_pauses(*drill.directory.glob("node-*-jvm.log"), *drill.directory.rglob("node.log")),
    })
    (drill.directory / "not-fresh.jsonl").write_text("".join(json.dumps(episode) + "\n" for episode in episodes))
    drill.record_figure("start_unix_time", start_time)
    check_result(drill, output_file, samples)


def check_result(drill: Drill, output_file: Path, samples: list[Sample]) -> None:
    lines = [line for line in output_file.read_text().splitlines() if line.startswith("{")]
    if not lines:
        raise RuntimeError(f"the load printed no result: {output_file.read_text()[-2000:]}")
    result = json.loads(lines[-1])
    drill.record_figure("load", result)
    drill.check_condition(result["violation_count"] == 0, "the checker finds no violation")
    drill.check_condition(result["refused_write_count"] == 0, "no live write is refused")
    drill.check_condition(result["promoted_version_count"] >= samples[-1]["time_s"] / 60, "a promotion each minute")
    drill.check_condition(
        samples[-1]["history_records"] < result["stored_record_count"] / 2, "retention deletes most records")
    check_trends(drill, samples)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("output_directory", type=Path, help="a new directory for data, logs and samples.csv")
    parser.add_argument("--minutes", type=int, default=60)
    parser.add_argument("--base-port", type=int, default=7001)
    parser.add_argument("--server-cpus", help="pins the nodes, such as 0-5")
    arguments = parser.parse_args()
    if arguments.minutes * 60 < SETTLING_SECONDS + 300:
        parser.error(f"--minutes must be at least {SETTLING_SECONDS // 60 + 5}")

    arguments.output_directory.mkdir(parents=True)
    drill = Drill(arguments.output_directory.resolve(), arguments.base_port, arguments.server_cpus, 1_000_000)
    run_soak(drill, arguments.minutes * 60)
    (drill.directory / "result.json").write_text(json.dumps({**drill.figures, "failures": drill.failures}, indent=2))
    print(f"{len(drill.failures)} expectations failed")
    return 1 if drill.failures else 0


if __name__ == "__main__":
    sys.exit(main())
