"""A local cluster and a checked load, both driven through ./freshpipe and HTTP."""

from __future__ import annotations

import csv
import json
import os
import re
import shutil
import signal
import subprocess
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
LAUNCHER = str(REPOSITORY_ROOT / "freshpipe")
WARM_UP_SECONDS = 10
LOAD_FIGURES = (
    "decision_count", "not_fresh_count", "not_fresh_late_count", "context_age_p999_ms", "ack_p999_ms",
    "longest_ack_gap_ms", "acknowledged_event_count", "refused_write_count", "violation_count", "replay_multiple",
    "backfill_events_per_second", "generator_lateness_max_ms",
)

Json = dict[str, Any]


@dataclass
class Drill:
    """One drill's settings, and the figures and failed expectations that it has recorded."""

    directory: Path
    base_port: int
    server_cpus: str | None
    history_event_count: int
    figures: Json = field(default_factory=dict)
    failures: list[str] = field(default_factory=list)

    def record_figure(self, name: str, value: object) -> None:
        self.figures[name] = round(value, 2) if isinstance(value, float) else value
        print(f"{name}: {self.figures[name]}", flush=True)

    def check_condition(self, condition: bool, expectation: str) -> None:
        if not condition:
            self.failures.append(expectation)
            print(f"FAILED: {expectation}", flush=True)


def wait_until(condition: Callable[[], object], description: str, timeout_seconds: float = 120) -> float:
    """Returns the seconds until condition is true. A node that does not answer counts as false."""
    start = time.monotonic()
    while time.monotonic() - start < timeout_seconds:
        try:
            if condition():
                return time.monotonic() - start
        except OSError:
            pass
        time.sleep(0.1)
    raise TimeoutError(f"timed out after {timeout_seconds} s waiting for {description}")


def measure_directory_bytes(directory: Path, pattern: str = "*") -> int:
    return sum(file.stat().st_size for file in directory.rglob(pattern) if file.is_file())


class Cluster:
    def __init__(self, drill: Drill, node_java_options: str) -> None:
        self.drill = drill
        self.directory = drill.directory / "cluster"
        self.launcher = LAUNCHER
        self.environment = {**os.environ, "FRESHPIPE_NODE_JAVA_OPTIONS": node_java_options}

    def run_command(self, *arguments: object) -> str:
        command = [self.launcher, *map(str, arguments)]
        result = subprocess.run(command, env=self.environment, capture_output=True, text=True, check=False)
        if result.returncode != 0:
            raise RuntimeError(f"{command} exited with {result.returncode}: {result.stderr}")
        return result.stdout

    def run_cluster_command(self, *arguments: object) -> None:
        self.run_command("cluster", *arguments, "--data-dir", self.directory)

    def get_nodes(self) -> list[Json]:
        return list(json.loads((self.directory / "cluster.json").read_text())["nodes"])

    def get_node_ids(self) -> list[int]:
        return [node["id"] for node in self.get_nodes()]

    def get_node(self, node_id: int) -> Json:
        return self.get_nodes()[node_id - 1]

    def get_data_directory(self, node_id: int) -> Path:
        return Path(self.get_node(node_id)["data_dir"])

    def read_log(self, node_id: int) -> str:
        return Path(self.get_node(node_id)["log_file"]).read_text(errors="replace")

    def is_running(self, node_id: int) -> bool:
        node = self.get_node(node_id)
        try:
            return bool(node["config_file"] in Path(f"/proc/{node['pid']}/cmdline").read_text())
        except OSError:
            return False

    def stop_nodes(self, *node_ids: int, signal_number: int = signal.SIGKILL) -> None:
        for node_id in filter(self.is_running, node_ids):
            os.kill(self.get_node(node_id)["pid"], signal_number)
        wait_until(lambda: not any(map(self.is_running, node_ids)), f"nodes {node_ids} to exit")

    def start_node(self, node_id: int) -> float:
        """Returns the seconds from the command until the node is ready."""
        start = time.monotonic()
        self.run_cluster_command("start-node", "--node", node_id)
        self.wait_until_ready(node_id)
        return time.monotonic() - start

    def wait_until_ready(self, *node_ids: int) -> float:
        return wait_until(
            lambda: all(self.send_request(node_id, "/readyz")[0] == 200 for node_id in node_ids),
            f"nodes {node_ids} to be ready", 240)

    def send_request(self, node_id: int, path: str, body: object = None) -> tuple[int, str]:
        """Sends a GET, or a POST if there is a body, and returns the status code and the text."""
        data = None if body is None else (body if isinstance(body, str) else json.dumps(body)).encode()
        try:
            with urllib.request.urlopen(self.get_node(node_id)["http_url"] + path, data, timeout=20) as response:
                return response.status, response.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()

    def fetch_json(self, node_id: int, path: str, body: object = None) -> Json:
        status_code, text = self.send_request(node_id, path, body)
        if status_code != 200:
            raise OSError(f"{path} on node {node_id} returned {status_code}: {text}")
        return dict(json.loads(text))

    def fetch_metric(self, node_id: int, name: str) -> float:
        match = re.search(rf"^freshpipe_{re.escape(name)} (\S+)$", self.send_request(node_id, "/metrics")[1], re.M)
        if match is None:
            raise OSError(f"node {node_id} has no metric {name}")
        return float(match.group(1))

    def check_nodes_running(self) -> None:
        stopped_ids = [node_id for node_id in self.get_node_ids() if not self.is_running(node_id)]
        self.drill.check_condition(not stopped_ids, f"every node runs, but {stopped_ids} have exited")


@contextmanager
def run_cluster(drill: Drill, *options: object, node_java_options: str = "") -> Iterator[Cluster]:
    """Starts a cluster with options of `cluster up`. Afterwards it deletes the data and keeps the logs."""
    cluster = Cluster(drill, node_java_options)
    cpu_options = ["--cpus", drill.server_cpus] if drill.server_cpus else []
    try:
        cluster.run_cluster_command(
            "up", "--base-port", drill.base_port, "--enable-fault-injection", *cpu_options, *options)
        yield cluster
    finally:
        if (cluster.directory / "cluster.json").exists():
            cluster.stop_nodes(*cluster.get_node_ids())
            for node_id in cluster.get_node_ids():
                shutil.rmtree(cluster.get_data_directory(node_id), ignore_errors=True)


class Load:
    """`freshpipe bench` with a workload and its checker, beside the drill."""

    def __init__(self, cluster: Cluster, duration_seconds: int, options: tuple[object, ...], workload: str) -> None:
        self.drill = cluster.drill
        self.output_file = self.drill.directory / "bench.log"
        self.timeline_file = self.drill.directory / "timeline.csv"
        self.phase_starts: dict[str, float] = {}
        self.start = 0.0
        command = [
            LAUNCHER, "bench", "--workload", REPOSITORY_ROOT / "bench/workloads" / workload, "--json",
            "--url", cluster.get_node(1)["http_url"], "--history-events", self.drill.history_event_count,
            "--warm-up", f"{WARM_UP_SECONDS}s", "--duration", f"{duration_seconds}s",
            "--timeline", self.timeline_file, *options]
        with self.output_file.open("w") as output:
            self.process = subprocess.Popen(list(map(str, command)), stdout=output, stderr=output)

    def wait_for_warm_up(self) -> None:
        wait_until(
            lambda: "of warm-up" in self.output_file.read_text() or self.process.poll() is not None,
            "the history to load", 3600)
        if self.process.poll() is not None:
            raise RuntimeError(f"the load exited early: {self.output_file.read_text()}")
        time.sleep(WARM_UP_SECONDS + 0.5)
        self.start = time.monotonic()

    def begin_phase(self, name: str) -> None:
        """Attributes the timeline from now on to the named phase."""
        self.phase_starts[name] = time.monotonic() - self.start
        print(f"[{self.phase_starts[name]:.1f} s] {name}", flush=True)

    def collect_result(self, must_be_running: bool = True) -> Json:
        """Waits for the read-back, records the figures, and checks that no promise was broken."""
        self.drill.check_condition(not must_be_running or self.process.poll() is None, "the load outlasts the faults")
        self.process.wait()
        lines = [line for line in self.output_file.read_text().splitlines() if line.startswith("{")]
        if not lines:
            raise RuntimeError(f"the load printed no result: {self.output_file.read_text()[-2000:]}")
        result = dict(json.loads(lines[-1]))
        self.drill.record_figure("load", {name: result[name] for name in LOAD_FIGURES if name in result})
        self.drill.check_condition(result["violation_count"] == 0, "the checker finds no violation")
        self.record_phases()
        return result

    def record_phases(self) -> None:
        with self.timeline_file.open() as file:
            rows = [{name: float(value or 0) for name, value in row.items()} for row in csv.DictReader(file)]
        ends = [*list(self.phase_starts.values())[1:], float("inf")]
        for (name, start), end in zip(self.phase_starts.items(), ends):
            # The two clocks agree to about 0.2 s, so each phase starts that much earlier.
            phase_rows = [row for row in rows if start <= row["time_s"] + 0.2 < end]
            self.drill.record_figure(f"phase {name}", {
                "seconds": len(phase_rows) / 10,
                "not_fresh_count": int(sum(row["not_fresh_count"] for row in phase_rows)),
                "ack_max_ms": max((row["ack_max_ms"] for row in phase_rows), default=None),
            })


@contextmanager
def run_load(cluster: Cluster, duration_seconds: int, *options: object, workload: str = "kestrel.yaml") -> Iterator[Load]:
    """Starts the load with options of `bench`, and yields after its warm-up."""
    load = Load(cluster, duration_seconds, options, workload)
    try:
        load.wait_for_warm_up()
        yield load
    finally:
        load.process.kill()
        load.process.wait()
