"""The drill of a new key: every event counts once under it, while producers run and nodes fail."""

import json
import random
import sys
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

from bursts import kill_node
from cluster import LocalCluster, run_cluster
from harness import REPOSITORY_ROOT, Drill, Json, get_time_ms, wait_until

sys.path.append(str(REPOSITORY_ROOT / "clients" / "python"))
from freshpipe import Client, KeyRead

TIMEOUT_SECONDS = 3600
READS_PER_CALL = 50
MAX_WRITE_SECONDS = 1
TIED_KEYS: dict[str, str | int] = {"ip": "ip-tied", "shop": -1}
STREAM = """
streams:
  payments:
    retention: 35d
    fields: {card: string, device: string, ip: string, shop: long, amount: long}
    keys: {card: card, device: device}
"""
NEW_KEY = """
streams: {payments: {keys: {ENTITY: ENTITY}}}
views:
  ENTITY:
    version: 1
    entity: ENTITY
    features:
      count: {stream: payments, function: count, window: 30d}
      total: {stream: payments, function: sum, value: amount, window: 30d}
      amounts: {stream: payments, function: last_n, n: 3, value: amount, window: 30d}
      ties: {stream: payments, function: last_n, n: 1000, value: amount, where: "card = 'tied'", window: 30d}
"""


class Payments:
    """Generates events with distinct times and a few busy keys, and keeps each new key's times and amounts."""

    def __init__(self) -> None:
        self.generator = random.Random(1)
        self.event_count = 0
        self.events_by_key: dict[tuple[str, str | int], list[tuple[int, int]]] = defaultdict(list)

    def create_event(self, event_time: int) -> Json:
        draw = self.generator.random
        self.event_count += 1
        event: Json = {
            "event_id": f"p-{self.event_count}", "event_time": event_time, "amount": self.event_count,
            "card": f"c-{int(100_000 ** draw())}" if draw() < 0.9 else None, "device": f"d-{int(50_000 ** draw())}",
            "ip": f"ip-{int(20_000 ** draw())}" if draw() < 0.9 else None, "shop": int(5000 ** draw()),
        }
        for entity in "ip", "shop":
            if event[entity] is not None:
                self.events_by_key[entity, event[entity]].append((event_time, event["amount"]))
        return event

    def compute_features(self, entity: str, key: str | int) -> Json:
        amounts = [amount for _, amount in sorted(self.events_by_key[entity, key], reverse=True)]
        return {"count": len(amounts), "total": sum(amounts), "amounts": amounts[:3], "ties": []}


def write_events(urls: list[str], payments: Payments, stop_signal: threading.Event) -> None:
    with Client(urls) as client:
        while not stop_signal.wait(0.1):
            now_ms = get_time_ms()
            events = [payments.create_event(now_ms - index) for index in range(50)]
            results = client.write_events("payments", events, timeout_ms=110_000)
            if not all(result.is_acknowledged for result in results):
                raise AssertionError(f"not all events are acknowledged: {results}")


def write_ties(urls: list[str], writes: list[tuple[float, float]], stop_signal: threading.Event) -> None:
    """Writes events with one time and one card, each after the last one's acknowledgment, and appends their starts and ends."""
    event_time = get_time_ms()
    with Client(urls) as client:
        while not stop_signal.wait(0.01):
            event = {"event_id": f"t-{len(writes)}", "event_time": event_time, "amount": len(writes), "card": "tied", **TIED_KEYS}
            start = time.monotonic()
            result = client.write_events("payments", [event], timeout_ms=110_000)[0]
            if not result.is_acknowledged:
                raise AssertionError(f"the event is not acknowledged: {result}")
            writes.append((start, time.monotonic()))


def apply_pipeline(drill: Drill, cluster: LocalCluster, pipeline: str) -> None:
    pipeline_file = drill.directory / "pipeline.yaml"
    pipeline_file.write_text(pipeline)
    cluster.run_command("apply", pipeline_file, "--url", cluster.get_url(1))


def add_key(drill: Drill, cluster: LocalCluster, entity: str, writes: list[tuple[float, float]], has_faults: bool) -> None:
    def has_progress(percent: int) -> bool:
        return all((rekey["percent"] or 0) >= percent for rekey in cluster.fetch_json(1, "/v1/status")["rekeys"])

    apply_pipeline(drill, cluster, NEW_KEY.replace("ENTITY", entity))
    start = time.monotonic()
    if has_faults:
        kill_node(cluster, 2)
        wait_until(lambda: has_progress(1), "the first checkpoint", TIMEOUT_SECONDS)
        drill.check_condition(not has_progress(100), "the full stop interrupts the rekey; raise --history-events")
        cluster.stop_nodes(*cluster.get_node_ids())
        cluster.start_nodes(*cluster.get_node_ids())
    wait_until(lambda: all(view["state"] == "READY" for view in cluster.fetch_json(1, "/v1/views")["views"]),
               f"the view {entity}", TIMEOUT_SECONDS)
    drill.record_figure(f"{entity}_rekey_seconds", time.monotonic() - start)
    with Client([cluster.get_url(1)]) as client:
        # The newest events include those around the hold.
        context = client.read_context([KeyRead(entity, TIED_KEYS[entity])], consistency="latest", timeout_ms=20_000)
    features = context.results[0].features or {}
    drill.check_condition(
        features["ties"] == list(reversed(range(features["count"])))[:1000], f"ties under {entity} follow the order of the writes")
    if not has_faults:
        slowest_write_seconds = max(end - sent for sent, end in list(writes) if end > start)
        drill.record_figure("slowest_write_seconds", slowest_write_seconds)
        drill.check_condition(slowest_write_seconds <= MAX_WRITE_SECONDS, f"acknowledgments within {MAX_WRITE_SECONDS} s")


def count_wrong_keys(client: Client, payments: Payments) -> int:
    keys = list(payments.events_by_key)
    wrong_count = 0
    for start in range(0, len(keys), READS_PER_CALL):
        batch = keys[start:start + READS_PER_CALL]
        context = client.read_context([KeyRead(*key) for key in batch], consistency="latest", timeout_ms=20_000)
        wrong_count += sum(
            result.features != payments.compute_features(*key) for key, result in zip(batch, context.results, strict=True))
    return wrong_count


def run_rekey(drill: Drill) -> None:
    """Adds a key beside a producer, and another while one node and then all are killed."""
    payments = Payments()
    with run_cluster(drill) as cluster, ThreadPoolExecutor(2) as executor:
        apply_pipeline(drill, cluster, STREAM)
        history_file = drill.directory / "history.jsonl"
        step_ms = 20 * 86_400_000 // drill.history_event_count
        start_ms = get_time_ms() - 21 * 86_400_000
        with history_file.open("w") as output:
            for index in range(drill.history_event_count):
                print(json.dumps(payments.create_event(start_ms + index * step_ms)), file=output)
        start = time.monotonic()
        cluster.run_command("backfill", "payments", history_file, "--url", cluster.get_url(1))
        drill.record_figure("backfill_seconds", time.monotonic() - start)
        history_file.unlink()

        urls = [cluster.get_url(node_id) for node_id in cluster.get_node_ids()]
        stop_signal = threading.Event()
        writes: list[tuple[float, float]] = []
        producers = [
            executor.submit(write_events, urls, payments, stop_signal), executor.submit(write_ties, urls, writes, stop_signal)]
        try:
            time.sleep(5)
            add_key(drill, cluster, "shop", writes, has_faults=False)
            add_key(drill, cluster, "ip", writes, has_faults=True)
        finally:
            stop_signal.set()
        for producer in producers:
            producer.result()
        drill.record_figure("event_count", payments.event_count)
        drill.record_figure("key_count", len(payments.events_by_key))
        with Client(urls) as client:
            drill.record_figure("wrong_key_count", count_wrong_keys(client, payments))
            drill.check_condition(drill.figures["wrong_key_count"] == 0, "each key has the recomputed features")
            result = client.read_context([KeyRead("ip", "ip-1000")], timeout_ms=20_000).results[0]
            drill.check_condition(client.explain(result).features == result.features, "explain repeats an answer")


DRILLS = {"rekey": run_rekey}
