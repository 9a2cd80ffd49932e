"""Drills that exhaust a resource. The full-disk drill mounts tmpfs, so it needs root; failed-sync needs strace."""

import json
import os
import resource
import ssl
import subprocess
import time
from contextlib import ExitStack, suppress

from cluster import HEADERS, Cluster, LocalCluster, open_cluster, run_cluster
from harness import MIB, Drill, Json, get_time_ms, wait_until
from load import Load, run_load
from monitor import run_monitor

# More than a node's limit of 4,096.
IDLE_CONNECTION_COUNT = 4300
# Two fifths of a 256 MiB heap's part above 128 MiB.
MAX_RECENT_ID_BYTES = 128 * MIB * 2 // 5
MAX_COMMIT_GAP_SECONDS = 10


def set_free_bytes(cluster: LocalCluster, node_id: int, free_bytes: int | None) -> None:
    """Resizes a filler file on the node's volume so that free_bytes are left; None removes it."""
    filler = cluster.get_data_directory(node_id).parent / "filler"
    filler.unlink(missing_ok=True)
    if free_bytes is not None:
        volume = os.statvfs(filler.parent)
        # The node keeps writing, so the last part is appended until it fits no more.
        with filler.open("ab", buffering=0) as stream, suppress(OSError):
            subprocess.run(
                ["fallocate", "-l", str(volume.f_bavail * volume.f_frsize - free_bytes - 256 * MIB), filler], check=True)
            for _ in range(256 if free_bytes else 1024):
                stream.write(bytes(MIB))


def record_state(cluster: Cluster, name: str) -> None:
    """Records what an operator sees, and the sizes of the queues."""
    status = cluster.fetch_json(1, "/v1/status")
    cluster.drill.record_figure(name, {
        "readiness": [cluster.send_request(node_id, "/readyz")[1].strip() for node_id in (1, 2, 3)],
        "leader_counts": [node["leader_count"] for node in status["nodes"]],
        "blocked_reasons": sorted({partition["blocked_reason"] or "" for partition in status["partitions"]})[-3:],
        "views": sorted({f"{view['state']}: {view['error'] or view['hold_reason']}" for view in status["views"]}),
        **{
            metric.replace("bytes", "mib"): [round(cluster.fetch_metric(node_id, metric) / MIB) for node_id in (1, 2, 3)]
            for metric in ("log_tail_bytes", "recent_id_bytes", "row_memory_bytes", "row_base_bytes", "heap_used_bytes")},
    })


def write_payment(cluster: Cluster) -> Json:
    event = {"event_id": str(time.time_ns()), "event_time": get_time_ms(), "card_id": "drill"}
    # An UNKNOWN result comes with status code 503, which fetch_json would raise.
    return dict(json.loads(cluster.send_request(1, "/v1/streams/payments/events", [event])[1])["results"][0])


def move_to_volume(cluster: LocalCluster, node_id: int, stack: ExitStack) -> None:
    """Replaces a stopped node's directory by a tmpfs with the same contents."""
    directory = cluster.get_data_directory(node_id).parent
    original = directory.rename(directory.with_suffix(".original"))
    directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=3500m", "tmpfs", directory], check=True)
    # A killed process holds its files for a moment.
    stack.callback(wait_until, lambda: subprocess.run(["umount", "-q", directory], check=False).returncode == 0, "umount")
    subprocess.run(["cp", "-a", f"{original}/.", directory], check=True)
    subprocess.run(["rm", "-r", original / "data"], check=True)
    # On the full volume, the log would lose the message that count_stalled_nodes looks for.
    (directory / "node.log").unlink()
    (directory / "node.log").symlink_to(original / "node.log")


def run_full_disk(drill: Drill) -> None:
    """Beside a backfill, fills one node's disk and then all: first to the reserve, then completely."""
    with ExitStack() as mounts, run_cluster(drill) as cluster:
        cluster.run_cluster_command("down")
        for node_id in (1, 2, 3):
            move_to_volume(cluster, node_id, mounts)
        cluster.run_cluster_command("up")
        with run_load(cluster, 200, "--backfill-rate", 2) as load:
            drill.record_figure("no fault: records_per_second", measure_record_rate(cluster))
            for name, node_ids in (("one", [2]), ("all", [1, 2, 3])):
                fill_disks(cluster, load, f"{name} at the reserve", node_ids, 1024 * MIB)
                time.sleep(3)
                drill.record_figure(f"{name} at the reserve: records_per_second", measure_record_rate(cluster))
                drill.check_condition(write_payment(cluster)["status"] == "ACCEPTED", "live writes go on")

                fill_disks(cluster, load, f"{name} full", node_ids, 0)
                # Two stalled nodes stop all writes, so the third may need no further WAL file.
                expected_counts = {len(node_ids), min(2, len(node_ids))}
                drill.record_figure(f"{name} full: stalled_after_s", wait_until(
                    lambda counts=expected_counts: count_stalled_nodes(cluster) in counts, "the WAL to stall", 180))
                time.sleep(8)
                write = write_payment(cluster)
                drill.record_figure(f"{name} full: write", write)
                expected_status = "ACCEPTED" if len(node_ids) == 1 else "UNKNOWN"
                drill.check_condition(write["status"] == expected_status, f"{name} full: a write is {expected_status}")
                record_state(cluster, f"{name} full")

                fill_disks(cluster, load, f"after {name} full", node_ids, None)
                drill.record_figure(f"{name} full: recovery_s", cluster.wait_until_ready(1, 2, 3))
                drill.check_condition(write_payment(cluster)["status"] == "ACCEPTED", "writes resume")
                time.sleep(5)
            load.collect_result()
            cluster.check_nodes_running()


def fill_disks(cluster: LocalCluster, load: Load, phase: str, node_ids: list[int], free_bytes: int | None) -> None:
    load.begin_phase(phase)
    for node_id in node_ids:
        set_free_bytes(cluster, node_id, free_bytes)


def count_stalled_nodes(cluster: LocalCluster) -> int:
    """Counts the nodes whose newest log message about WAL files is a failure to prepare one."""
    logs = map(cluster.read_log, cluster.get_node_ids())
    return sum(log.rfind("Cannot prepare WAL file") > log.rfind("Prepared WAL file") for log in logs)


def measure_record_rate(cluster: Cluster) -> int:
    """Returns the records a second, live and backfilled, that the logs accept over 5 s."""

    def sum_offsets() -> int:
        return sum(
            max(replica["log"]["offset"] for replica in watermarks["replicas"] if "log" in replica)
            for watermarks in (cluster.fetch_json(1, f"/v1/watermarks?partition={index}") for index in range(60)))

    start, first_sum = time.monotonic(), sum_offsets()
    time.sleep(5)
    seconds = time.monotonic() - start
    return round((sum_offsets() - first_sum) / seconds)


def run_failed_sync(drill: Drill) -> None:
    """Makes one node's fdatasync fail with EIO, and then another's writes with EFBIG."""
    with run_cluster(drill) as cluster, run_load(cluster, 50) as load:
        load.begin_phase("failed fdatasync")
        with subprocess.Popen([
                "strace", "-qq", "-f", "-o", os.devnull, "-p", str(cluster.get_node(2)["pid"]),
                "-e", "trace=fdatasync", "-e", "inject=fdatasync:error=EIO"]):
            drill.record_figure("failed_sync_exit_s", wait_until(lambda: not cluster.is_running(2), "the exit"))
        drill.record_figure("failed_sync_log", find_error_line(cluster, 2))
        drill.record_figure("failed_sync_ready_s", cluster.start_nodes(2))
        time.sleep(5)

        load.begin_phase("failed write")
        resource.prlimit(cluster.get_node(3)["pid"], resource.RLIMIT_FSIZE, (MIB // 2, MIB // 2))
        drill.record_figure("failed_write_exit_s", wait_until(lambda: not cluster.is_running(3), "the exit"))
        drill.record_figure("failed_write_log", find_error_line(cluster, 3))
        drill.record_figure("failed_write_ready_s", cluster.start_nodes(3))
        drill.check_condition(load.collect_result()["refused_write_count"] == 0, "no write is refused")


def find_error_line(cluster: LocalCluster, node_id: int) -> list[str]:
    return [line for line in cluster.read_log(node_id).splitlines() if "ERROR" in line or "Exception" in line][-2:]


def run_memory(drill: Drill) -> None:
    """Replays views on a small heap until the rows are four times memory_limit, and lets live traffic grow them."""
    with (run_cluster(drill, "--memory-limit", "64MiB", node_java_options="-Xms128m -Xmx512m") as cluster,
          run_load(cluster, 150, "--replay-rate", 0) as load):

        def fetch_states() -> list[str]:
            return [view["state"] for view in cluster.fetch_json(1, "/v1/views")["views"]]

        record_state(cluster, "before")
        load.begin_phase("replays")
        while cluster.fetch_metric(1, "row_base_bytes") < 4 * 64 * MIB:
            for _ in range(4):
                cluster.fetch_json(1, "/v1/pipeline?rebuild=true", create_wide_view(len(fetch_states())))
            wait_until(lambda: "REPLAYING" not in fetch_states(), "the replays to end")
        record_state(cluster, "replayed")
        load.begin_phase("growth")
        result = load.collect_result()
        record_state(cluster, "grown")
        drill.check_condition(set(fetch_states()) == {"READY"}, "every version is READY")
        drill.check_condition(cluster.fetch_metric(1, "row_memory_bytes") <= 64 * MIB, "rows stay within memory_limit")
        drill.check_condition(result["refused_write_count"] == 0, "no live write is refused")
        cluster.check_nodes_running()


def create_wide_view(index: int) -> str:
    features = {
        f"spend_{days}d": {"stream": "payments", "function": "stddev", "value": "amount_minor", "window": f"{days}d"}
        for days in range(21, 31)}
    return json.dumps({"views": {f"wide_{index}": {"version": 1, "entity": "card", "features": features}}})


def run_slow_clients(drill: Drill) -> None:
    """Connects clients that never read their answers or never finish a request, and then idle ones."""
    with open_cluster(drill, node_java_options="-Xms128m -Xmx512m") as cluster, run_load(cluster, 120) as load:
        load.begin_phase("no fault")
        time.sleep(10)
        load.begin_phase("slow clients")
        body = json.dumps({"reads": [{"view": "card_activity", "key": f"c-{index}"} for index in range(1000)]})
        headers = {**HEADERS, "Host": "localhost", "Content-Length": len(body)}
        header_lines = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
        request = f"POST /v1/context HTTP/1.1\r\n{header_lines}\r\n{body}".encode()
        with ExitStack() as connections:
            for index in range(200):
                connection = connections.enter_context(cluster.open_connection(1))
                connection.setblocking(False)
                with suppress(ssl.SSLWantWriteError):
                    connection.send(request * 20 if index % 2 else request[:-10])
                time.sleep(0.05)
            time.sleep(10)
            record_state(cluster, "slow clients")
        load.begin_phase("idle connections")
        resource.setrlimit(resource.RLIMIT_NOFILE, (2 * IDLE_CONNECTION_COUNT, 2 * IDLE_CONNECTION_COUNT))
        with ExitStack() as connections:
            for _ in range(IDLE_CONNECTION_COUNT):
                connections.enter_context(cluster.open_connection(1))
            drill.check_condition(cluster.send_request(1, "/healthz")[0] == 200, "/healthz succeeds beside idle connections")
            drill.check_condition(write_payment(cluster)["status"] == "ACCEPTED", "a new connection's write is accepted")
        load.begin_phase("disconnected")
        drill.check_condition(load.collect_result()["refused_write_count"] == 0, "no write is refused")
        cluster.check_nodes_running()


def run_overload(drill: Drill) -> None:
    """Offers 20 times the per-node rates to nodes with a small heap."""
    with run_cluster(drill, node_java_options="-Xms128m -Xmx384m") as cluster:
        with run_load(cluster, 40, "--load-factor", 20) as load:
            load.begin_phase("overload")
            for sample in range(2):
                time.sleep(10)
                record_state(cluster, f"sample {sample}")
                drill.record_figure(f"sample {sample}: write", write_payment(cluster))
            load.collect_result()
        cluster.check_nodes_running()
        drill.record_figure("recovery_s", wait_until(
            lambda: write_payment(cluster)["status"] == "ACCEPTED", "an accepted write", 300))
        record_state(cluster, "after")


def fetch_log_offset(cluster: Cluster, partition_id: int) -> int:
    """Returns the highest log offset among the partition's replicas that answer, or 0."""
    replicas = cluster.fetch_json(1, f"/v1/watermarks?partition={partition_id}")["replicas"]
    return max((int(replica["log"]["offset"]) for replica in replicas if "log" in replica), default=0)


def run_full_id_table(drill: Drill) -> None:
    """Offers three times the per-node rates to nodes whose heap cannot hold two minutes of event ids."""
    with open_cluster(drill, node_java_options="-Xms128m -Xmx256m") as cluster, run_monitor(cluster, 1) as monitor:
        with run_load(cluster, 70, "--load-factor", 3, "--replay-rate", 0) as load:
            load.begin_phase("overloaded")
            peak_id_bytes = 0.0
            commit_gap_seconds: dict[int, float] = {}
            blocked_reasons: set[str] = set()
            # For each partition, its highest log offset and the time of the first sample with that offset.
            last_commits: dict[int, tuple[int, float]] = {}
            deadline = time.monotonic() + 65
            while time.monotonic() < deadline:
                time.sleep(1)
                peak_id_bytes = max(
                    peak_id_bytes, *(cluster.fetch_metric(node_id, "recent_id_bytes") for node_id in (1, 2, 3)))
                for partition in cluster.fetch_json(1, "/v1/status")["partitions"]:
                    blocked_reasons.add(partition["blocked_reason"] or "")
                    partition_id = partition["id"]
                    offset, now = fetch_log_offset(cluster, partition_id), time.monotonic()
                    last_offset, commit_time = last_commits.setdefault(partition_id, (offset, now))
                    commit_gap_seconds[partition_id] = max(commit_gap_seconds.get(partition_id, 0), now - commit_time)
                    if offset > last_offset:
                        last_commits[partition_id] = (offset, now)
            record_state(cluster, "overloaded")
            monitor.check_problem("overloaded", "recent event ids", "FreshpipeProducerBlocked")
            drill.record_figure("peak_recent_id_mib", peak_id_bytes / MIB)
            drill.record_figure("blocked_reasons", sorted(blocked_reasons - {""}))
            drill.record_figure("longest_commit_gaps_s", sorted(map(round, commit_gap_seconds.values())))
            drill.check_condition(peak_id_bytes <= MAX_RECENT_ID_BYTES, "ids stay within their share of the heap")
            drill.check_condition(
                any("recent event ids" in reason for reason in blocked_reasons), "/v1/status names recent event ids")
            drill.check_condition(
                max(commit_gap_seconds.values()) <= MAX_COMMIT_GAP_SECONDS,
                f"every partition commits a write at least every {MAX_COMMIT_GAP_SECONDS} s")
            result = load.collect_result(must_be_running=False)
        drill.check_condition(result["ack_p999_ms"] > 5000, "the load reaches the limit, and writes are slowed")
        drill.record_figure("recovery_s", wait_until(
            lambda: write_payment(cluster)["status"] == "ACCEPTED", "an accepted write", 30))
        cluster.check_nodes_running()


DRILLS = {
    "full-disk": run_full_disk, "failed-sync": run_failed_sync, "memory": run_memory,
    "slow-clients": run_slow_clients, "overload": run_overload, "full-id-table": run_full_id_table,
}
