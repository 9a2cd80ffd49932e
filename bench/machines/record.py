#!/usr/bin/env python3
"""Runs a node or a generator, and records its log and its machine's usage for summarize.py.

  record.py node --output-dir DIR --url NODE_URL -- freshpipe node --config node.yaml
  record.py generator --output-dir DIR -- freshpipe bench --url URL ...

A node needs root for its CPU weight, FRESHPIPE_CA_FILE and FRESHPIPE_TOKEN. A restarted node appends to the same files.
"""

import argparse
import http.client
import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import sys
import threading
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlsplit

SAMPLE_INTERVAL_SECONDS = 2
METRICS_INTERVAL_SECONDS = 10
READINESS_INTERVAL_SECONDS = 0.25
NODE_AUTOGROUP_NICE = -10
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def append_record(path: Path, record: dict[str, object]) -> None:
    with path.open("a") as stream:
        print(json.dumps({"time": round(time.time(), 2), **record}, separators=(",", ":")), file=stream)


def read_machine_seconds() -> Counter[str]:
    user, nice, system, idle, iowait, irq, softirq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    ticks = {"busy": user + nice + system + irq + softirq, "idle": idle + iowait, "steal": steal}
    return Counter({name: count / TICKS_PER_SECOND for name, count in ticks.items()})


def read_process_seconds(pid: int) -> Counter[str]:
    user, system = map(int, Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[11:13])
    return Counter(user=user / TICKS_PER_SECOND, system=system / TICKS_PER_SECOND)


def read_thread_seconds(pid: int) -> tuple[Counter[str], Counter[str]]:
    """Returns the time on a CPU and the time in a run queue of each group of threads whose names differ only in digits."""
    running: Counter[str] = Counter()
    waiting: Counter[str] = Counter()
    for task in Path(f"/proc/{pid}/task").iterdir():
        with suppress(OSError):
            name = re.sub(r"[-#]?\d+", "", (task / "comm").read_text().strip())
            running_nanos, waiting_nanos, _ = map(int, (task / "schedstat").read_text().split())
            running[name] += running_nanos / 1e9
            waiting[name] += waiting_nanos / 1e9
    return running, waiting


def read_io_counts() -> Counter[str]:
    """Returns the totals of the machine's disks and of its TCP segments."""
    names, values = (line.split()[1:] for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:"))
    tcp = dict(zip(names, map(int, values)))
    counts = Counter(segments_in=tcp["InSegs"], segments_out=tcp["OutSegs"], retransmitted_segments=tcp["RetransSegs"])
    for device in Path("/sys/block").glob("*/device"):
        fields = list(map(int, device.with_name("stat").read_text().split()))
        counts.update(disk_read_mb=fields[2] * 512e-6, disk_written_mb=fields[6] * 512e-6, disk_busy=fields[9] / 1000)
    return counts


def read_counters(pid: int) -> dict[str, Counter[str]]:
    running, waiting = read_thread_seconds(pid)
    return {
        "machine_cores": read_machine_seconds(), "process_cores": read_process_seconds(pid),
        "thread_cores": running, "thread_waiting_cores": waiting, "io_rates": read_io_counts()}


def record_usage(pid: int, path: Path) -> None:
    # The process's files disappear when it exits.
    with suppress(OSError):
        previous_time, previous = time.monotonic(), read_counters(pid)
        while True:
            time.sleep(SAMPLE_INTERVAL_SECONDS)
            current_time, current = time.monotonic(), read_counters(pid)
            append_record(path, {
                **{group: {
                    name: rate for name, count in (counts - previous[group]).items()
                    if (rate := round(count / (current_time - previous_time), 3))} for group, counts in current.items()},
                "resident_mib": int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") >> 20,
                "disk_free_mib": shutil.disk_usage(path.parent).free >> 20})
            previous_time, previous = current_time, current


def raise_cpu_weight() -> None:
    """Gives the calling process a scheduling group of its own, with about the systemd unit's CPUWeight."""
    os.setsid()
    Path("/proc/self/autogroup").write_text(str(NODE_AUTOGROUP_NICE))


def fetch_text(connection: http.client.HTTPConnection, path: str) -> str | None:
    """Returns None unless the node answers with status code 200."""
    try:
        connection.request("GET", path, headers={"Authorization": f"Bearer {os.environ['FRESHPIPE_TOKEN']}"})
        response = connection.getresponse()
        text = response.read().decode()
        return text if response.status == 200 else None
    except (OSError, http.client.HTTPException):
        connection.close()
        return None


def record_node_state(url: str, output_directory: Path) -> None:
    """Records the time until the node is ready, and then its metrics, apart from those of partitions and routes."""
    start = time.monotonic()
    context = ssl.create_default_context(cafile=os.environ["FRESHPIPE_CA_FILE"])
    connection = http.client.HTTPSConnection(urlsplit(url).netloc, timeout=5, context=context)
    while fetch_text(connection, "/readyz") is None:
        time.sleep(READINESS_INTERVAL_SECONDS)
    append_record(output_directory / "starts.jsonl", {"ready_seconds": round(time.monotonic() - start, 1)})
    while True:
        if text := fetch_text(connection, "/metrics"):
            pairs = re.findall(r"^freshpipe_(?!partition_|http_|view_state)(.+) ([-+.\dE]+)$", text, re.MULTILINE)
            append_record(output_directory / "metrics.jsonl", {name: float(value) for name, value in pairs if float(value)})
        time.sleep(METRICS_INTERVAL_SECONDS)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    roles = parser.add_subparsers(dest="role", required=True)
    node, generator = roles.add_parser("node"), roles.add_parser("generator")
    node.add_argument("--url", required=True, help="this node's HTTPS URL")
    for role in (node, generator):
        role.add_argument("--output-dir", type=Path, required=True)
        role.add_argument("command", nargs="+")
    options = parser.parse_args()
    directory, command = options.output_dir, options.command
    directory.mkdir(parents=True, exist_ok=True)

    if options.role == "generator":
        command += ["--result-file", directory / "result.json", "--timeline", directory / "timeline.csv"]
    process = subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, errors="replace",
        preexec_fn=raise_cpu_weight if options.role == "node" else None)
    (directory / "pid").write_text(str(process.pid))
    signal.signal(signal.SIGTERM, lambda *_: process.terminate())
    threading.Thread(target=record_usage, args=(process.pid, directory / "usage.jsonl"), daemon=True).start()
    if options.role == "node":
        threading.Thread(target=record_node_state, args=(options.url, directory), daemon=True).start()
    with (directory / f"{options.role}.log").open("a") as log:
        for line in process.stdout:
            print(f"{time.time():.2f} {line}", end="", file=log, flush=True)
    return process.wait()


if __name__ == "__main__":
    sys.exit(main())
