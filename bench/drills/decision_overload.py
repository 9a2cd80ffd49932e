"""A drill that offers more decisions with `write` than the cluster can answer."""

import json
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from statistics import fmean
from typing import NamedTuple

from cluster import Cluster, open_cluster
from harness import REPOSITORY_ROOT, Drill

PIPELINE = """
streams:
  payments:
    retention: 35d
    fields: {card_id: string, device_id: string, merchant_id: string, amount_minor: long}
    keys: {card: card_id, device: device_id, merchant: merchant_id}
views:
""" + "".join(f"""
  {entity}_activity:
    version: 1
    entity: {entity}
    features:
      count_5m: {{stream: payments, function: count, window: 5m}}
      count_30d: {{stream: payments, function: count, window: 30d}}
      spend_24h: {{stream: payments, function: sum, value: amount_minor, window: 24h}}
      amount_avg_30d: {{stream: payments, function: avg, value: amount_minor, window: 30d}}
      amount_max_24h: {{stream: payments, function: max, value: amount_minor, window: 24h}}
      other_count_1h: {{stream: payments, function: count_distinct, value: {other}, window: 1h}}
""" for entity, other in (("card", "merchant_id"), ("device", "card_id"), ("merchant", "card_id")))
CLIENT_COUNT = 6
TIMEOUT_MS = 100
MIN_TIMELY_SHARE = 0.9
MIN_GOODPUT_SHARE = 0.85
PEAK_SECONDS = 8
RECOVERY_SECONDS = 2


class Second(NamedTuple):
    """The decisions that were due in one second, by outcome."""

    timely_count: int
    late_count: int
    client_shed_count: int
    node_shed_count: int


def compute_timely_share(seconds: list[Second]) -> float:
    return sum(second.timely_count for second in seconds) / sum(map(sum, seconds))


class DecisionLoad:
    """A process of DecisionLoad.java."""

    def __init__(self, process: subprocess.Popen[str]) -> None:
        self.process = process

    def run_phase(self, rates: list[float], retry_count: int = 0, timeout_ms: int = TIMEOUT_MS) -> list[Second]:
        """Offers each of rates for one second."""
        assert self.process.stdin and self.process.stdout
        print(timeout_ms, retry_count, *map(round, rates), file=self.process.stdin, flush=True)
        return [Second(*counts) for counts in json.loads(self.process.stdout.readline())]

    def wait_until_timely(self, rate: float) -> None:
        """Also lets the clients store the events of shed decisions."""
        time.sleep(5)
        for _ in range(20):
            if compute_timely_share(self.run_phase([rate] * 2)) >= 0.99:
                return
        raise TimeoutError(f"under 99% of {rate:.0f} decisions a second stayed timely for 40 s")


@contextmanager
def start_load(url: str, class_path: str) -> Iterator[DecisionLoad]:
    command = [
        "bash", "-c", 'source scripts/find-jdk.sh && require_jdk && exec "$JAVA_HOME/bin/java" "$@"', "-", "-Xms6g", "-Xmx6g",
        "-XX:+UseZGC", "-XX:+AlwaysPreTouch", "--enable-native-access=ALL-UNNAMED",
        "--sun-misc-unsafe-memory-access=allow", "-cp", class_path, str(Path(__file__).with_name("DecisionLoad.java")),
        url, str(CLIENT_COUNT)]
    with subprocess.Popen(command, cwd=REPOSITORY_ROOT, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield DecisionLoad(process)
        finally:
            process.kill()


def measure_capacity(load: DecisionLoad) -> float:
    """Returns the highest rate, in steps of 15%, that is timely for 4 s. One miss may be a stall, so it takes three."""
    load.run_phase([100 * second for second in range(1, 41)], timeout_ms=1000)
    capacity, rate, miss_count = 0.0, 4000.0, 0
    while miss_count < 3:
        if compute_timely_share(load.run_phase([rate] * 4)) >= MIN_TIMELY_SHARE:
            capacity, rate, miss_count = rate, rate * 1.15, 0
        else:
            miss_count += 1
            load.wait_until_timely(rate / 2)
    return capacity


def check_peak(drill: Drill, load: DecisionLoad, capacity: float, name: str) -> None:
    seconds = load.run_phase([capacity / 2] + [2 * capacity] * PEAK_SECONDS + [capacity / 2] * (RECOVERY_SECONDS + 2))
    goodput_share = fmean(second.timely_count for second in seconds[1:1 + PEAK_SECONDS]) / capacity
    drill.record_figure(name, {
        "goodput_share": round(goodput_share, 2), "timely_per_second": [second.timely_count for second in seconds]})
    drill.check_condition(
        goodput_share >= MIN_GOODPUT_SHARE, f"{name}: timely decisions reach {MIN_GOODPUT_SHARE:.0%} of the capacity")
    drill.check_condition(
        compute_timely_share(seconds[-2:]) >= MIN_TIMELY_SHARE, f"{name}: decisions are timely {RECOVERY_SECONDS} s after it")


def check_pause(cluster: Cluster, load: DecisionLoad, capacity: float, node_ids: list[int]) -> None:
    """Pauses nodes during the second second, while callers retry twice."""

    def pause_nodes() -> None:
        for signal_number in (signal.SIGSTOP, signal.SIGCONT):
            time.sleep(1)
            for node_id in node_ids:
                cluster.send_signal(node_id, signal_number)

    thread = threading.Thread(target=pause_nodes)
    thread.start()
    seconds = load.run_phase([0.7 * capacity] * (2 + RECOVERY_SECONDS + 4), retry_count=2)
    thread.join()
    name = f"pause of nodes {node_ids}"
    cluster.drill.record_figure(name, {"timely_shares": [round(compute_timely_share([second]), 2) for second in seconds]})
    cluster.drill.check_condition(
        all(compute_timely_share([second]) >= MIN_TIMELY_SHARE for second in seconds[2 + RECOVERY_SECONDS:]),
        f"{name}: decisions are timely from {RECOVERY_SECONDS} s after it")


def run_decision_overload(drill: Drill) -> None:
    """Twice the capacity for decisions with `write`, and pauses beside retries. Pin the nodes to two of ten CPUs."""
    with open_cluster(drill, node_java_options="-Xmx2400m") as cluster:
        cluster.fetch_json(1, "/v1/pipeline", PIPELINE)
        with start_load(cluster.get_url(1), f"{REPOSITORY_ROOT}/target/dist/current/*") as load:
            capacity = measure_capacity(load)
            drill.record_figure("capacity", round(capacity))
            for index in (1, 2, 3):
                load.wait_until_timely(capacity / 2)
                check_peak(drill, load, capacity, f"peak {index}")
            for node_ids in ([2], cluster.get_node_ids()):
                load.wait_until_timely(capacity / 2)
                check_pause(cluster, load, capacity, node_ids)
        cluster.check_nodes_running()


DRILLS = {"decision-overload": run_decision_overload}
