"""A drill with an S3 server: an outage, kills during uploads, an emptied node, and restores without the original disks."""

import json
import math
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from http.client import HTTPException
from pathlib import Path

from cluster import Cluster, LocalCluster, run_cluster
from harness import Drill, Json, get_time_ms, wait_until
from load import Load, run_load

OUTAGE_SECONDS = 600
# Short seals also shorten the interval between bases, which eviction waits for.
NODE_JAVA_OPTIONS = "-Dfreshpipe.seal.age_nanos=5000000000"
PIPELINE = """
streams: {marks: {retention: 35d, fields: {a: string, b: string}, keys: {mark_a: a, mark_b: b}}}
views:
  mark_a: {version: 1, entity: mark_a, features: {total: {stream: marks, function: count, window: 1d}}}
  mark_b: {version: 1, entity: mark_b, features: {total: {stream: marks, function: count, window: 1d}}}
"""
KEY_COUNTS = {"mark_a": 50, "mark_b": 37}


class MarkProducer(threading.Thread):
    """Writes events with two keys through node 1, each until it is acknowledged."""

    def __init__(self, cluster: Cluster) -> None:
        super().__init__(daemon=True)
        self.cluster = cluster
        self.events: list[Json] = []
        self.acknowledgment_times: list[float] = []
        self.stop_event = threading.Event()

    def run(self) -> None:
        while not self.stop_event.wait(0.05):
            index = len(self.acknowledgment_times)
            if index == len(self.events):
                keys = {"a": str(index % KEY_COUNTS["mark_a"]), "b": str(index % KEY_COUNTS["mark_b"])}
                self.events.append({"event_id": str(index), "event_time": get_time_ms(), **keys})
            try:
                if write_marks(self.cluster, self.events[index:])[0] in ("ACCEPTED", "DUPLICATE"):
                    self.acknowledgment_times.append(time.time())
            except (OSError, HTTPException):
                continue


def write_marks(cluster: Cluster, events: list[Json]) -> list[str]:
    return [
        result["status"] for start in range(0, len(events), 500)
        for result in cluster.fetch_json(1, "/v1/streams/marks/events", events[start:start + 500])["results"]]


@contextmanager
def run_s3_server(drill: Drill, config_file: Path) -> Iterator["subprocess.Popen[bytes]"]:
    """Starts SeaweedFS on loopback ports, and writes the nodes' keys for it to config_file."""
    directory = drill.directory / "s3"
    directory.mkdir()
    identity = {"name": "drill", "actions": ["Admin"], "credentials": [{"accessKey": "drill", "secretKey": "secret"}]}
    (directory / "identities.json").write_text(json.dumps({"identities": [identity]}))
    (directory / "s3.yaml").write_text("{access_key_id: drill, secret_access_key: secret}")
    port = drill.base_port + 100
    store = {"url": "s3://history/drill", "endpoint": f"http://127.0.0.1:{port}", "region": "us-east-1",
             "credentials_file": str(directory / "s3.yaml")}
    config_file.write_text(json.dumps({"object_store": store, "local_history": "30s"}))
    command = [
        "weed", "server", "-s3", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false",
        "-master.peers=none", "-master.volumeSizeLimitMB=512", "-volume.max=32", "-s3.config=identities.json",
        "-s3.port.iceberg=0", "-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock"]
    for index, service in enumerate(("s3", "master", "volume", "filer")):
        command += [f"-{service}.port={port + 2 * index}", f"-{service}.port.grpc={port + 2 * index + 1}"]
    with (drill.directory / "s3.log").open("w") as log:
        server = subprocess.Popen(command, cwd=directory, stdout=log, stderr=log, start_new_session=True)
    try:
        yield server
    finally:
        server.kill()
        server.wait()
        shutil.rmtree(directory)


def run_outage(cluster: LocalCluster, load: Load, server: "subprocess.Popen[bytes]") -> None:
    drill = cluster.drill
    load.begin_phase("store paused")
    end = time.monotonic() + OUTAGE_SECONDS
    server.send_signal(signal.SIGSTOP)
    time.sleep(OUTAGE_SECONDS / 2)
    drill.check_condition(
        any(cluster.fetch_metric(node_id, "object_store_failure_seconds") > 0 for node_id in (1, 2, 3)),
        "the metrics show the outage")
    load.begin_phase("store paused, node emptied")
    cluster.stop_nodes(3)
    cluster.delete_data(3)
    cluster.start_nodes(3)
    wait_until(lambda: cluster.fetch_metric(3, "history_missing_offsets") == 0, "the repair")
    copied_bytes = cluster.fetch_metric(3, "history_bytes")
    drill.record_figure("copied_history_bytes", copied_bytes)
    drill.check_condition(copied_bytes < 1.2 * cluster.fetch_metric(1, "history_bytes"), "only local history is copied")
    load.begin_phase("store paused, node repaired")
    time.sleep(max(0, end - time.monotonic()))
    server.send_signal(signal.SIGCONT)


def check_load(load: Load) -> None:
    """Only the paused store may refuse a write: a late event that needs a lookup there, or a later event of its key."""
    drill, result = load.drill, load.collect_result()
    drill.check_condition(result["not_fresh_count"] == 0, "every decision is fresh")
    drill.check_condition(
        result["refused_write_count"] == result["refused_late_write_count"] + result["refused_behind_late_write_count"],
        "only late events, and the writes behind them, are refused")
    for name in load.phase_starts:
        if not name.startswith("store paused"):
            drill.check_condition(drill.figures[f"phase {name}"]["ack_max_ms"] != math.inf, f"{name}: no write is refused")


def check_restore(drill: Drill, config_file: Path, backup_id: str, producer: MarkProducer, required_time: float) -> None:
    """Restores onto four new nodes, which must have every mark that was acknowledged before required_time."""
    copy_drill = replace(drill, directory=drill.directory / backup_id)
    start = time.monotonic()
    with run_cluster(copy_drill, "--nodes", 4, "--node-config", config_file, "--backup", backup_id) as cluster:
        drill.record_figure(f"{backup_id} ready_s", time.monotonic() - start)
        statuses = write_marks(cluster, producer.events)
        first_loss_time = min(
            (when for when, status in zip(producer.acknowledgment_times, statuses) if status != "DUPLICATE"),
            default=producer.acknowledgment_times[-1])
        drill.record_figure(f"{backup_id} lost_s", producer.acknowledgment_times[-1] - first_loss_time)
        drill.check_condition(first_loss_time >= required_time, f"{backup_id} has every earlier event")
        for view, key_count in KEY_COUNTS.items():
            request = {"reads": [{"view": view, "key": str(key)} for key in range(key_count)], "timeout_ms": 10_000}
            total = sum(result["features"]["total"] for result in cluster.fetch_json(1, "/v1/context", request)["results"])
            drill.check_condition(total == len(statuses), f"{view} counts {len(statuses)} resent events once, not {total}")


def run_object_store(drill: Drill) -> None:
    """Pauses an S3 server for ten minutes beside replays, and restores a backup and `latest` from it."""
    config_file = drill.directory / "node-config.yaml"
    with run_s3_server(drill, config_file) as server:
        with run_cluster(drill, "--node-config", config_file, node_java_options=NODE_JAVA_OPTIONS) as cluster:
            cluster.fetch_json(1, "/v1/pipeline", PIPELINE)
            producer = MarkProducer(cluster)
            producer.start()
            with run_load(cluster, OUTAGE_SECONDS + 360) as load:
                load.begin_phase("eviction")
                time.sleep(150)
                stored_bytes = sum(cluster.fetch_metric(node_id, "object_store_bytes") for node_id in (1, 2, 3))
                drill.check_condition(cluster.fetch_metric(1, "history_bytes") < stored_bytes, "history is evicted")
                run_outage(cluster, load, server)
                load.begin_phase("kill during uploads, backup")
                time.sleep(5)
                cluster.stop_nodes(2)
                wait_until(
                    lambda: cluster.send_request(1, "/v1/backups", "")[0] == 200, "the uploads to catch up", 300)
                backup_time = time.time()
                backup_id = cluster.fetch_json(1, "/v1/backups", "")["backup_id"]
                drill.record_figure("backup_s", time.time() - backup_time)
                cluster.start_nodes(2)
                check_load(load)
            cluster.check_nodes_running()
            end_time = time.time()
        producer.stop_event.set()
        producer.join()
        check_restore(drill, config_file, "latest", producer, end_time - 10)
        check_restore(drill, config_file, backup_id, producer, backup_time)


DRILLS = {"object-store": run_object_store}
