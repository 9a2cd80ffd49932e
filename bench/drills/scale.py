"""Stalls stages in a cluster of 2,000 partitions, and computes what three simpler designs would have answered.

Those designs are not in the product. Each probe read is judged again with the watermark that a design would use.
"""

import json
import time
import uuid
from collections import Counter
from dataclasses import dataclass

from cluster import Cluster, run_cluster
from harness import Drill, Json, wait_until
from load import run_load

PARTITION_COUNT = 2000
BUDGET_MS = 2000
FAULT_SECONDS = 15
PROBE_KEYS = [f"probe-{index}" for index in range(200)]
PIPELINE = """
streams:
  probes: {retention: 2d, fields: {probe_id: string}, keys: {probe: probe_id}}
views:
  probe_counts:
    version: 1
    entity: probe
    features:
      event_count: {stream: probes, function: count, window: 1d}
"""


@dataclass(frozen=True)
class Observation:
    """One key's answer. missing_age_ms is how long before the read its oldest missing event was acknowledged."""

    partition: int
    status: str
    bound_ms: float
    missing_age_ms: float
    # By stage, the watermark age of the watched partition's best replica at the time of the read.
    watched_ages_ms: dict[str, float]


class Prober:
    """Writes to every probe key, then reads them all."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.partitions = {
            key: cluster.fetch_json(1, f"/v1/locate?entity=probe&key={key}")["partition"] for key in PROBE_KEYS}
        self.watched_partition: int = self.partitions[PROBE_KEYS[0]]
        self.acknowledgments: dict[str, list[tuple[int, float]]] = {key: [] for key in PROBE_KEYS}

    def write_events(self) -> None:
        events = [
            {"event_id": uuid.uuid4().hex, "event_time": int(time.time() * 1000), "probe_id": key}
            for key in PROBE_KEYS]
        results = self.cluster.fetch_json(1, "/v1/streams/probes/events", events)["results"]
        for key, result in zip(PROBE_KEYS, results):
            if result["status"] == "ACCEPTED":
                self.acknowledgments[key].append((result["offsets"]["probe"], time.monotonic()))

    def read_keys(self) -> list[Observation]:
        replicas = self.cluster.fetch_json(1, f"/v1/watermarks?partition={self.watched_partition}")["replicas"]
        ages = {
            stage: min(replica[stage]["age_ms"] for replica in replicas if stage in replica)
            for stage in ("log", "processor", "index")}
        request = {
            "reads": [{"view": "probe_counts", "key": key} for key in PROBE_KEYS],
            "consistency": "session", "on_stale": "mark"}
        sent_time = time.monotonic()
        results = json.loads(self.cluster.send_request(1, "/v1/context", request)[1])["results"]
        return [self.create_observation(result, sent_time, ages) for result in results]

    def create_observation(self, result: Json, sent_time: float, ages: dict[str, float]) -> Observation:
        key = result["key"]
        missing_times = [] if result["status"] == "REFUSED" else [
            ack_time for offset, ack_time in self.acknowledgments[key] if offset > result["offset"]]
        return Observation(
            self.partitions[key], result["status"], result.get("staleness_bound_ms") or float("inf"),
            (sent_time - min(missing_times, default=sent_time)) * 1000, ages)

    def observe_fault(self, node_ids: list[int], fault: Json) -> tuple[list[Observation], Json, list[float]]:
        """Returns the observations during a fault, and the status and each node's replay permit near its end."""
        for node_id in node_ids:
            self.cluster.fetch_json(node_id, "/v1/faults", {**fault, "duration_ms": FAULT_SECONDS * 1000})
        end_time = time.monotonic() + FAULT_SECONDS
        observations: list[Observation] = []
        while time.monotonic() < end_time - 2:
            self.write_events()
            observations += self.read_keys()
            time.sleep(0.1)
        status = self.cluster.fetch_json(1, "/v1/status")
        permits = [self.cluster.fetch_metric(node_id, "replay_permit_workers") for node_id in (1, 2, 3)]
        time.sleep(max(0, end_time - time.monotonic()))
        self.cluster.wait_until_ready(1, 2, 3)
        return observations, status, permits


def record_answers(drill: Drill, name: str, observations: list[Observation]) -> None:
    drill.record_figure(f"{name}_statuses", dict(Counter(each.status for each in observations)))
    drill.record_figure(f"{name}_max_bound_ms", max(each.bound_ms for each in observations))
    false_bound_count = sum(each.missing_age_ms > each.bound_ms for each in observations)
    drill.record_figure(f"{name}_false_bound_count", false_bound_count)
    drill.check_condition(false_bound_count == 0, f"{name}: every bound is true")


def check_paused_partition(drill: Drill, prober: Prober) -> None:
    partition = prober.watched_partition
    observations, status, _ = prober.observe_fault(
        [1, 2, 3], {"stage": "processor", "partition": partition, "delay_ms": FAULT_SECONDS * 1000})
    record_answers(drill, "paused", observations)
    stale_partitions = {each.partition for each in observations if each.status != "FRESH"}
    drill.check_condition(stale_partitions == {partition}, f"only {partition} is stale, not {stale_partitions}")
    reported = [
        (entry["id"], entry["slowest_stage"]) for entry in status["partitions"]
        if entry["watermark_age_ms"] is None or entry["watermark_age_ms"] > BUDGET_MS]
    drill.record_figure("paused_status_entries", reported[:10])
    drill.check_condition(reported == [(partition, "processor")], "the status names the partition and stage")

    drill.record_figure("paused_partition_read_count", sum(each.partition == partition for each in observations))
    drill.record_figure(
        "global_minimum_refused_count", sum(each.watched_ages_ms["index"] > BUDGET_MS for each in observations))
    # Every other partition was fresh, so a watermark that ignores this one calls each of its answers fresh.
    drill.record_figure(
        "ignored_partition_falsely_fresh_count", sum(each.missing_age_ms > BUDGET_MS for each in observations))


def check_slow_index(drill: Drill, prober: Prober, name: str, node_ids: list[int]) -> list[Observation]:
    observations, status, permits = prober.observe_fault(node_ids, {"stage": "index", "delay_ms": 3000})
    record_answers(drill, name, observations)
    drill.record_figure(f"{name}_replay_permits", permits)
    drill.record_figure(f"{name}_hold_reasons", sorted({view["hold_reason"] or "" for view in status["views"]}))
    stopped_ids = [node_id for node_id, permit in enumerate(permits, start=1) if permit == 0]
    drill.check_condition(stopped_ids == node_ids, f"replay stops on exactly the nodes {node_ids}")
    drill.check_condition(
        {entry["slowest_stage"] for entry in status["partitions"]} == {"index"}, "the status names the index")
    return observations


def run_scale(drill: Drill) -> None:
    """With 2,000 partitions: one paused partition, then index commits of 3 s on one node and on all."""
    with run_cluster(drill, "--partitions", PARTITION_COUNT) as cluster:
        cluster.fetch_json(1, "/v1/pipeline", PIPELINE)
        wait_until(lambda: cluster.fetch_json(1, "/v1/views")["views"][0]["state"] == "READY", "the probe view")
        prober = Prober(cluster)
        with run_load(cluster, 90) as load:
            load.begin_phase("no fault")
            time.sleep(15)
            load.begin_phase("paused partition")
            check_paused_partition(drill, prober)

            load.begin_phase("slow index on one node")
            observations = check_slow_index(drill, prober, "one_slow_index", [1])
            drill.check_condition(all(each.status == "FRESH" for each in observations), "other replicas answer")

            load.begin_phase("slow index on all nodes")
            observations = check_slow_index(drill, prober, "all_slow_index", [1, 2, 3])
            drill.check_condition(max(each.bound_ms for each in observations) > 3000, "the bound shows the commit")
            drill.record_figure(
                "before_index_max_age_ms", max(each.watched_ages_ms["processor"] for each in observations))
            drill.record_figure("before_index_falsely_fresh_count", sum(
                each.watched_ages_ms["processor"] <= BUDGET_MS < each.missing_age_ms for each in observations))
            load.begin_phase("recovered")
            load.collect_result()


DRILLS = {"scale": run_scale}
