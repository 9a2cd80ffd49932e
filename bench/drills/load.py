"""The checked load that runs beside a drill."""

import csv
import json
import statistics
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager

from cluster import Cluster
from harness import REPOSITORY_ROOT, Drill, Json, wait_until

WARM_UP_SECONDS = 10
LOAD_FIGURES = (
    "decision_count", "not_fresh_count", "not_fresh_late_count", "context_age_p999_ms", "ack_p999_ms",
    "longest_ack_gap_ms", "acknowledged_event_count", "refused_write_count", "refused_late_write_count",
    "refused_behind_late_write_count", "violation_count", "replay_multiple",
    "backfill_events_per_second", "generator_lateness_max_ms", "not_fresh_by_second",
)


class Load:
    """`freshpipe bench` with a workload and its checker, beside the drill."""

    def __init__(
        self, drill: Drill, url: str, duration_seconds: int, options: tuple[object, ...], workload: str, warm_up_seconds: int,
    ) -> None:
        self.duration_seconds = duration_seconds
        self.drill = drill
        self.output_file = self.drill.directory / "bench.log"
        self.timeline_file = self.drill.directory / "timeline.csv"
        self.phase_starts: dict[str, float] = {}
        self.start = 0.0
        command = [
            self.drill.get_launcher(), "bench", "--workload", REPOSITORY_ROOT / "bench/workloads" / workload, "--json",
            "--url", url, "--history-events", self.drill.history_event_count,
            "--warm-up", f"{warm_up_seconds}s", "--duration", f"{duration_seconds}s",
            "--timeline", self.timeline_file, *options]
        if self.drill.load_factor and "--load-factor" not in options:
            command += ["--load-factor", self.drill.load_factor]
        with self.output_file.open("w") as output:
            self.process = subprocess.Popen(list(map(str, command)), stdout=output, stderr=output)

    def wait_for_history(self) -> None:
        wait_until(
            lambda: "of warm-up" in self.output_file.read_text() or self.process.poll() is not None,
            "the history to load", 3600)
        if self.process.poll() is not None:
            raise RuntimeError(f"the load exited early: {self.output_file.read_text()}")

    def start_clock(self) -> None:
        """Must be called when the warm-up ends."""
        self.start = time.monotonic()

    def stop_process(self) -> None:
        self.process.kill()
        self.process.wait()

    def begin_phase(self, name: str) -> None:
        """Attributes the timeline from now on to the named phase."""
        self.phase_starts[name] = time.monotonic() - self.start
        print(f"[{time.strftime('%T')}, {self.phase_starts[name]:.1f} s] {name}", flush=True)

    def collect_result(self, must_be_running: bool = True) -> Json:
        """Waits for the read-back, records the figures, and checks that no promise was broken."""
        # The process also runs during the read-back, when it sends no load.
        is_running = self.process.poll() is None and time.monotonic() - self.start < self.duration_seconds
        self.drill.check_condition(is_running or not must_be_running, "the load outlasts the faults")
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
                # The median of each 100 ms's maximum, which is at least the median of all.
                "typical_read_ms": statistics.median([row["read_max_ms"] for row in phase_rows if row["read_max_ms"]] or [0]),
            })


@contextmanager
def run_load(
    cluster: Cluster, duration_seconds: int, *options: object, workload: str = "kestrel.yaml",
    warm_up_seconds: int = WARM_UP_SECONDS,
) -> Iterator[Load]:
    """Starts the load with options of `bench`, and yields after its warm-up."""
    load = Load(cluster.drill, cluster.get_url(1), duration_seconds, options, workload, warm_up_seconds)
    try:
        load.wait_for_history()
        time.sleep(warm_up_seconds + 0.5)
        load.start_clock()
        yield load
    finally:
        load.stop_process()
