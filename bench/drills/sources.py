"""Stalls one partition under declared sources that write through HTTP and Kafka."""

import json
import subprocess
import time

from cluster import CA_FILE, TOKEN, Cluster, open_cluster
from harness import Drill, Json, get_time_ms, wait_until
from load import run_load
from monitor import Monitor, run_monitor

PARTITION_COUNT = 20
STALLED_PARTITION = 7
WITHHELD_PARTITION = 3
FAULT_SECONDS = 15
KEYS = [f"probe-{index}" for index in range(200)]
INTERFACES = ("http", "kafka")
KAFKA_PROPERTIES = "client.id=switch\nenable.idempotence=true\n"
KAFKA_TLS_PROPERTIES = (
    f"security.protocol=SASL_SSL\nssl.ca.location={CA_FILE}\n"
    f"sasl.mechanism=PLAIN\nsasl.username=drill\nsasl.password={TOKEN}\n")
PIPELINE = {
    "streams": {
        name: {"retention": "2d", "fields": {"probe_id": "string"}, "keys": {"probe": "probe_id"}, "sources": ["switch"]}
        for name in INTERFACES},
    "views": {
        name: {"version": 1, "entity": "probe",
               "features": {"event_count": {"stream": name, "function": "count", "window": "1d"}}}
        for name in INTERFACES},
}


class SourceProber:
    """Sends one event for each key through both interfaces in each round, then reads every key."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.event_times: list[int] = []
        self.unknown_events: list[Json] = []
        self.unsent_kafka_events: list[Json] = []
        self.kafka_producer: subprocess.Popen[bytes] | None = None
        self.false_bound_count = 0
        self.barriers = {name: self.fetch_barrier(name) for name in INTERFACES}
        self.held_barriers: dict[int, str] = {}
        # The HTTP source sends no event of these keys, and holds back only their partition's event_time.
        self.withheld_keys: set[str] = set()
        self.kafka_config_file = cluster.drill.directory / "kcat.properties"
        self.kafka_config_file.touch(mode=0o600)
        self.kafka_config_file.write_text(KAFKA_PROPERTIES + (KAFKA_TLS_PROPERTIES if TOKEN else ""))

    def fetch_barrier(self, stream: str) -> str:
        return str(self.cluster.fetch_json(1, f"/v1/streams/{stream}/sources/switch/barrier")["barrier"])

    def report_progress(self, stream: str, report: Json) -> None:
        self.cluster.fetch_json(
            1, f"/v1/streams/{stream}/sources/switch/watermark", {"barrier": self.barriers[stream], **report})

    def write_over_http(self, new_events: list[Json], barrier: str) -> None:
        unacknowledged_events = self.unknown_events + new_events
        events = [event for event in unacknowledged_events if event["probe_id"] not in self.withheld_keys]
        answer = self.cluster.send_request(1, "/v1/streams/http/events?source=switch&timeout_ms=300", events)[1]
        self.unknown_events = [event for event in unacknowledged_events if event["probe_id"] in self.withheld_keys]
        holds: dict[int, Json] = {}
        if self.unknown_events:
            holds[WITHHELD_PARTITION] = {"event_time": self.unknown_events[0]["event_time"] - 1, "barrier": barrier}
        partition_count = PARTITION_COUNT
        for event, result in zip(events, json.loads(answer)["results"]):
            if result["status"] == "UNKNOWN":
                self.unknown_events.append(event)
                partition_count = min(partition_count, result["partition_count"])
                for partition in result["pending_partitions"]:
                    holds.setdefault(partition, {
                        "event_time": event["event_time"] - 1,
                        "barrier": self.held_barriers.get(partition, self.barriers["http"])})
        self.barriers["http"] = barrier
        self.held_barriers = {partition: hold["barrier"] for partition, hold in holds.items()}
        self.report_progress("http", {
            "event_time": self.event_times[-1], "partition_count": partition_count,
            "partitions": [{"partition": partition, **hold} for partition, hold in holds.items()]})

    def write_over_kafka(self, new_events: list[Json], barrier: str) -> None:
        """Runs one kcat at a time, since it would buffer the input of a pipe."""
        self.unsent_kafka_events += new_events
        if self.kafka_producer is None or self.kafka_producer.poll() is not None:
            if self.kafka_producer and self.kafka_producer.returncode == 0:
                self.report_progress("kafka", {"event_time": get_time_ms()})
            self.barriers["kafka"] = barrier
            input_file = self.cluster.drill.directory / "kafka-input.jsonl"
            input_file.write_text("".join(json.dumps(event) + "\n" for event in self.unsent_kafka_events))
            self.unsent_kafka_events = []
            self.kafka_producer = subprocess.Popen([
                "kcat", "-P", "-E", "-b", self.cluster.get_node(1)["kafka_address"], "-t", "kafka",
                "-F", self.kafka_config_file, "-l", input_file], stderr=subprocess.DEVNULL)

    def read_stale_keys(self, view: str) -> set[str]:
        request = {"reads": [{"view": view, "key": key} for key in KEYS], "consistency": "session",
                   "on_stale": "mark", "timeout_ms": 150}
        sent_ms = get_time_ms()
        results = json.loads(self.cluster.send_request(2, "/v1/context", request)[1])["results"]
        for result in results:
            if result["status"] != "REFUSED":
                covered_count = sum(each < sent_ms - result["staleness_bound_ms"] for each in self.event_times)
                self.false_bound_count += result["features"]["event_count"] < covered_count
        return {result["key"] for result in results if result["status"] != "FRESH"}

    def run_rounds(self, duration_seconds: float) -> dict[str, set[str]]:
        """Returns, by interface, the keys that were not fresh in some round."""
        stale_keys: dict[str, set[str]] = {name: set() for name in INTERFACES}
        end_time = time.monotonic() + duration_seconds
        while time.monotonic() < end_time:
            barriers = {name: self.fetch_barrier(name) for name in INTERFACES}
            self.event_times.append(event_time := get_time_ms())
            events = [{"event_id": str(event_time), "event_time": event_time, "probe_id": key} for key in KEYS]
            self.write_over_kafka(events, barriers["kafka"])
            self.write_over_http(events, barriers["http"])
            for name in INTERFACES:
                stale_keys[name] |= self.read_stale_keys(name)
            time.sleep(0.1)
        return stale_keys


def find_partition_keys(cluster: Cluster, partition: int) -> set[str]:
    return {key for key in KEYS if cluster.fetch_json(1, f"/v1/locate?entity=probe&key={key}")["partition"] == partition}


def check_withheld_partition(drill: Drill, prober: SourceProber, keys: set[str]) -> None:
    """The partition's log and barrier are current, so only the report's event_time can make its keys stale."""
    prober.withheld_keys = keys
    drill.check_condition(prober.run_rounds(4)["http"] == keys, "a held event_time makes only its partition's keys stale")
    prober.withheld_keys = set()


def check_stalled_partition(drill: Drill, cluster: Cluster, prober: SourceProber, monitor: Monitor) -> None:
    stalled_keys = find_partition_keys(cluster, STALLED_PARTITION)
    for node_id in cluster.get_node_ids():
        cluster.fetch_json(node_id, "/v1/faults", {
            "stage": "log", "partition": STALLED_PARTITION, "delay_ms": FAULT_SECONDS * 1000,
            "duration_ms": FAULT_SECONDS * 1000})
    stale_keys = prober.run_rounds(FAULT_SECONDS - 3)
    drill.record_figure("stalled_key_count", len(stalled_keys))
    drill.record_figure("stale_key_counts", {name: len(keys) for name, keys in stale_keys.items()})
    drill.check_condition(stale_keys["http"] == stalled_keys, "under HTTP, only the partition's keys are stale")
    drill.check_condition(stale_keys["kafka"] == set(KEYS), "no key of the blocked Kafka producer stays fresh")
    lagging_partitions = [
        source["lagging_partitions"] for source in cluster.fetch_json(1, "/v1/sources")["sources"]
        if source["stream"] == "payments"]
    drill.check_condition(
        {tuple(partitions) for partitions in lagging_partitions} == {(STALLED_PARTITION,)},
        f"the Java sources lag only in the stalled partition, not in {lagging_partitions}")
    monitor.check_problem(
        "stalled partition", "Kafka writes to kafka from switch", "FreshpipeProducerBlocked", "FreshpipeSourceBehind",
        "FreshpipeWatermarkOverBudget")


def run_stalled_source(drill: Drill) -> None:
    """One partition's log stalls under declared sources on the Java client, HTTP and Kafka. It needs kcat."""
    with open_cluster(drill, "--partitions", PARTITION_COUNT) as cluster, run_monitor(cluster, 1) as monitor:
        cluster.fetch_json(1, "/v1/pipeline", PIPELINE)
        wait_until(
            lambda: all(view["state"] == "READY" for view in cluster.fetch_json(1, "/v1/views")["views"]), "the views")
        withheld_keys = find_partition_keys(cluster, WITHHELD_PARTITION)
        prober = SourceProber(cluster)
        try:
            with run_load(cluster, 50, workload="declared-sources.yaml") as load:
                load.begin_phase("no fault")
                prober.run_rounds(5)
                load.begin_phase("stalled partition")
                check_stalled_partition(drill, cluster, prober, monitor)
                prober.run_rounds(10)
                load.begin_phase("recovered")
                drill.check_condition(not any(prober.run_rounds(3).values()), "every key is fresh again")
                load.begin_phase("withheld partition")
                check_withheld_partition(drill, prober, withheld_keys)
                drill.record_figure("false_bound_count", prober.false_bound_count)
                drill.check_condition(prober.false_bound_count == 0, "every bound covers event_time")
                load.collect_result()
        finally:
            if prober.kafka_producer:
                prober.kafka_producer.kill()


DRILLS = {"stalled-source": run_stalled_source}
