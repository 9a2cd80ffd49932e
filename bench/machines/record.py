#!/usr/bin/env python3
"""Runs a node or a generator beside a bare echo, and records its log and its machine's usage for summarize.py.

  record.py node --output-dir DIR --url NODE_URL -- freshpipe node --config node.yaml
  record.py generator --output-dir DIR [--echo-hosts A,B,C] -- freshpipe bench --url URL ...

Both read FRESHPIPE_CA_FILE and FRESHPIPE_TOKEN. A restarted node appends to the same files.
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
MAX_RUN_SECONDS = 7 * 86400
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def append_record(path: Path, record: dict[str, object]) -> None:
    with path.open("a") as stream:
        print(json.dumps({"time": round(time.time(), 2), **record}, separators=(",", ":")), file=stream)


def read_machine_seconds() -> Counter[str]:
    user, nice, system, _, iowait, irq, softirq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    ticks = {"busy": user + nice + system + irq + softirq, "iowait": iowait, "steal": steal}
    return Counter({name: count / TICKS_PER_SECOND for name, count in ticks.items()})


def read_thread_seconds(pid: int) -> Counter[str]:
    """Returns the CPU time of each group of threads whose names differ only in digits."""
    seconds: Counter[str] = Counter()
    for task in Path(f"/proc/{pid}/task").iterdir():
        with suppress(OSError):
            name = re.sub(r"[-#]?\d+", "", (task / "comm").read_text().strip())
            seconds[name] += int((task / "schedstat").read_text().split()[0]) / 1e9
    return seconds


def record_usage(pid: int, path: Path) -> None:
    previous = None
    # The process's files disappear when it exits.
    with suppress(OSError):
        while True:
            current = time.monotonic(), read_machine_seconds(), read_thread_seconds(pid)
            if previous:
                elapsed_seconds = current[0] - previous[0]
                machine_cores, thread_cores = (
                    {name: cores for name, seconds in (new - old).items() if (cores := round(seconds / elapsed_seconds, 3))}
                    for new, old in zip(current[1:], previous[1:]))
                append_record(path, {
                    "machine_cores": machine_cores,
                    "thread_cores": thread_cores,
                    "resident_mib": int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") >> 20,
                    "disk_free_mib": shutil.disk_usage(path.parent).free >> 20})
            previous = current
            time.sleep(SAMPLE_INTERVAL_SECONDS)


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
    generator.add_argument("--echo-hosts", help="the nodes' hosts, separated by commas; without them, no echo runs")
    for role in (node, generator):
        role.add_argument("--output-dir", type=Path, required=True)
        role.add_argument("--echo-port", type=int, default=7000)
        role.add_argument("command", nargs="+")
    options = parser.parse_args()
    directory, command = options.output_dir, options.command
    directory.mkdir(parents=True, exist_ok=True)

    if options.role == "node":
        echo_arguments = ["serve", f"{urlsplit(options.url).hostname}:{options.echo_port}"]
        threading.Thread(target=record_node_state, args=(options.url, directory), daemon=True).start()
    else:
        echo_arguments = options.echo_hosts and [
            "measure", *(f"{host}:{options.echo_port}" for host in options.echo_hosts.split(",")), f"--seconds={MAX_RUN_SECONDS}"]
        command += ["--result-file", directory / "result.json", "--timeline", directory / "timeline.csv"]
    with (directory / "echo.jsonl").open("a") as echo_output, (directory / f"{options.role}.log").open("a") as log:
        process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, errors="replace")
        echo = echo_arguments and subprocess.Popen([sys.executable, Path(__file__).with_name("echo.py"), *echo_arguments], stdout=echo_output)
        signal.signal(signal.SIGTERM, lambda *_: process.terminate())
        threading.Thread(target=record_usage, args=(process.pid, directory / "usage.jsonl"), daemon=True).start()
        try:
            for line in process.stdout:
                print(f"{time.time():.2f} {line}", end="", file=log, flush=True)
        finally:
            if echo:
                echo.terminate()
    return process.wait()


if __name__ == "__main__":
    sys.exit(main())
