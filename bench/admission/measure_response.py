#!/usr/bin/env python3
"""Measures how replay on real nodes follows the slack, and exits 1 if it misses a limit.

Runs kestrel.yaml with uncapped replays against a cluster that has fault injection enabled. It first
samples the undisturbed nodes. Then it repeatedly stalls the index of one node, and times the fall and
the return of that node's replay. With TLS, set FRESHPIPE_CA_FILE and FRESHPIPE_TOKEN.
"""

import argparse
import http.client
import json
import os
import re
import ssl
import statistics
import subprocess
import sys
import time
import urllib.parse
from collections.abc import Callable
from dataclasses import dataclass

from run_experiment import FRESHPIPE, WORKLOAD

WARM_UP_SECONDS = 25
STEADY_SECONDS = 30
TRIAL_SECONDS = 8
STALL = {"stage": "index", "delay_ms": 1500, "duration_ms": 1500}
FAST_POLL_SECONDS = 0.005
SLOW_POLL_SECONDS = 0.05
MAX_FALL_SECONDS = 0.1
MAX_RETURN_SECONDS = 2
# Replay has given way at this allowance, which is twice the controller's minimum.
FALLEN_WORKERS = 0.1
# Slack has returned once it is within this of its value before the stall.
SLACK_TOLERANCE_SECONDS = 0.1
# Replay oscillates if the mean allowance of any second is below this share of the overall mean.
MIN_ALLOWANCE_SHARE = 0.5


@dataclass(frozen=True)
class Sample:
    time_seconds: float
    slack_seconds: float
    allowed_workers: float
    replay_cpu_seconds: float


class Node:
    def __init__(self, url: str) -> None:
        address = urllib.parse.urlsplit(url)
        self.headers: dict[str, str] = {}
        self.connection = http.client.HTTPConnection(address.netloc, timeout=10)
        if address.scheme == "https":
            context = ssl.create_default_context(cafile=os.environ["FRESHPIPE_CA_FILE"])
            self.headers["Authorization"] = f"Bearer {os.environ['FRESHPIPE_TOKEN']}"
            self.connection = http.client.HTTPSConnection(
                address.netloc, timeout=10, context=context
            )

    def send_request(self, path: str, body: str | None = None) -> str:
        self.connection.request("GET" if body is None else "POST", path, body, self.headers)
        response = self.connection.getresponse()
        text = response.read().decode()
        if response.status != 200:
            raise RuntimeError(f"{path} returned status {response.status}: {text}")
        return text

    def fetch_sample(self) -> Sample:
        """Times the sample at its arrival, so that no response time is understated."""
        text = self.send_request("/metrics")
        names = ("slack_seconds", "replay_permit_workers", 'background_seconds_total{class="replay"}')
        values = [re.findall(rf"^freshpipe_{re.escape(name)} (\S+)$", text, re.M) for name in names]
        return Sample(time.monotonic(), *(float(value) for (value,) in values))

    def collect_samples(self, duration_seconds: float, interval_seconds: float) -> list[Sample]:
        samples = [self.fetch_sample()]
        while samples[-1].time_seconds < samples[0].time_seconds + duration_seconds:
            time.sleep(interval_seconds)
            samples.append(self.fetch_sample())
        return samples


def select_samples(samples: list[Sample], start_seconds: float, end_seconds: float) -> list[Sample]:
    return [sample for sample in samples if start_seconds <= sample.time_seconds <= end_seconds]


def compute_replay_cores(samples: list[Sample]) -> float:
    first, last = samples[0], samples[-1]
    cpu_seconds = last.replay_cpu_seconds - first.replay_cpu_seconds
    return cpu_seconds / (last.time_seconds - first.time_seconds)


def find_first_time(
    samples: list[Sample], after_seconds: float, condition: Callable[[Sample], bool]
) -> float:
    times = (s.time_seconds for s in samples if s.time_seconds >= after_seconds and condition(s))
    return next(times, float("inf"))


def measure_steady_state(node: Node) -> dict[str, float]:
    samples = node.collect_samples(STEADY_SECONDS, SLOW_POLL_SECONDS)
    starts = [samples[0].time_seconds + second for second in range(STEADY_SECONDS)]
    windows = [select_samples(samples, start, start + 1) for start in starts]
    allowances = [statistics.fmean(s.allowed_workers for s in window) for window in windows]
    return {
        "mean_slack_s": statistics.fmean(sample.slack_seconds for sample in samples),
        "mean_allowance": statistics.fmean(allowances),
        "lowest_1s_allowance": min(allowances),
        "mean_replay_cores": compute_replay_cores(samples),
        "lowest_1s_replay_cores": min(map(compute_replay_cores, windows)),
    }


def measure_stall(node: Node) -> dict[str, float]:
    earlier_samples = node.collect_samples(2, SLOW_POLL_SECONDS)
    earlier_cores = compute_replay_cores(earlier_samples)
    earlier_slack = statistics.median(sample.slack_seconds for sample in earlier_samples)
    start = time.monotonic()
    node.send_request("/v1/faults", json.dumps(STALL))
    samples = node.collect_samples(0.3, FAST_POLL_SECONDS)
    samples += node.collect_samples(TRIAL_SECONDS - 2.3, SLOW_POLL_SECONDS)
    fallen = find_first_time(samples, start, lambda s: s.allowed_workers <= FALLEN_WORKERS)
    slack_returned = find_first_time(
        samples, start + 1, lambda s: s.slack_seconds > earlier_slack - SLACK_TOLERANCE_SECONDS
    )
    returned = find_first_time(samples, slack_returned, lambda s: s.allowed_workers >= earlier_cores)
    return {
        "cores_before": earlier_cores,
        "fall_s": fallen - start,
        "cores_0.1_to_1s": compute_replay_cores(select_samples(samples, start + 0.1, start + 1)),
        "return_s": returned - slack_returned,
        "cores_in_last_2s": compute_replay_cores(samples[-round(2 / SLOW_POLL_SECONDS) :]),
    }


def print_figures(name: str, figures: dict[str, float]) -> None:
    print(name, *(f"{key}={value:.3f}" for key, value in figures.items()), flush=True)


def check_response(node: Node, trial_count: int) -> list[str]:
    """Returns the limits that were missed."""
    failures = []
    # The first fault loads its classes, which would count as response time.
    node.send_request("/v1/faults", json.dumps({**STALL, "delay_ms": 1, "duration_ms": 1}))
    steady = measure_steady_state(node)
    print_figures("steady", steady)
    if steady["lowest_1s_allowance"] < MIN_ALLOWANCE_SHARE * steady["mean_allowance"]:
        failures.append("the allowance oscillates")
    if steady["mean_replay_cores"] <= FALLEN_WORKERS:
        failures.append("replay starves")
    for trial in range(1, trial_count + 1):
        stall = measure_stall(node)
        print_figures(f"stall {trial}", stall)
        if not stall["fall_s"] <= MAX_FALL_SECONDS or stall["cores_0.1_to_1s"] > FALLEN_WORKERS:
            failures.append(f"stall {trial}: replay did not give way in {MAX_FALL_SECONDS} s")
        if not stall["return_s"] <= MAX_RETURN_SECONDS:
            failures.append(f"stall {trial}: replay did not return in {MAX_RETURN_SECONDS} s")
    return failures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url", help="the HTTP URL of the node to sample and stall")
    parser.add_argument("--trials", type=int, default=10)
    parser.add_argument("--history-events", type=int, default=3_000_000)
    arguments = parser.parse_args()
    command = [
        *(FRESHPIPE, "bench", f"--workload={WORKLOAD}", f"--url={arguments.url}", "--json"),
        f"--history-events={arguments.history_events}",
        f"--warm-up={WARM_UP_SECONDS}s",
        f"--duration={STEADY_SECONDS + arguments.trials * (TRIAL_SECONDS + 1) + 2}s",
        "--replay-rate=max",
    ]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as bench:
        assert bench.stderr is not None
        if not any("sending " in line for line in bench.stderr):
            sys.exit(f"bench exited with {bench.wait()} before it sent load: {' '.join(command)}")
        time.sleep(WARM_UP_SECONDS)
        failures = check_response(Node(arguments.url), arguments.trials)
        progress_lines = bench.stderr.readlines()
    if bench.returncode != 0:
        failures.append(f"bench exited with {bench.returncode}: {''.join(progress_lines[-10:])}")
    sys.exit("\n".join(failures) or None)


if __name__ == "__main__":
    main()
