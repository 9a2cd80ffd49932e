"""Drills that stop nodes or damage their disks."""

import mmap
import os
import signal
import time
from collections.abc import Callable
from pathlib import Path

from cluster import LocalCluster, run_cluster
from harness import MIB, Drill, Json, measure_directory_bytes, wait_until
from load import run_load

FAULT_SECONDS = 5


def corrupt_file(file: Path, position: int) -> None:
    with file.open("r+b") as stream:
        stream.seek(position)
        original = stream.read(16)
        stream.seek(position)
        stream.write(bytes(byte ^ 0xFF for byte in original))


def corrupt_all_files(cluster: LocalCluster, node_id: int, pattern: str) -> int:
    files = list(cluster.get_data_directory(node_id).rglob(pattern))
    cluster.drill.check_condition(bool(files), f"node {node_id} has files that match {pattern}")
    for file in files:
        corrupt_file(file, file.stat().st_size // 2)
    return len(files)


def inject_fault(cluster: LocalCluster, fault: Json) -> None:
    cluster.fetch_json(2, "/v1/faults", {**fault, "duration_ms": FAULT_SECONDS * 1000})
    time.sleep(FAULT_SECONDS)


def pause_and_back_up_node(cluster: LocalCluster) -> None:
    cluster.send_signal(2, signal.SIGSTOP)
    cluster.back_up_data(2)
    time.sleep(FAULT_SECONDS)
    cluster.send_signal(2, signal.SIGCONT)


def restart_nodes(cluster: LocalCluster, change_data: Callable[[int], None]) -> None:
    cluster.stop_nodes(2)
    change_data(2)
    time.sleep(2)
    cluster.start_nodes(2)


def run_one_node(drill: Drill) -> None:
    """Pauses, cuts off, slows, kills, empties and rolls back one node. Every decision must stay fresh."""
    with run_cluster(drill) as cluster, run_load(cluster, 150) as load:
        faults: dict[str, Callable[[], object]] = {
            "no fault": lambda: time.sleep(FAULT_SECONDS),
            "pause": lambda: pause_and_back_up_node(cluster),
            "cut off": lambda: inject_fault(cluster, {"stage": "network", "peers": [1, 3]}),
            "slow log": lambda: inject_fault(cluster, {"stage": "log", "delay_ms": 3000}),
            "slow processor": lambda: inject_fault(cluster, {"stage": "processor", "delay_ms": 3000}),
            "slow index": lambda: inject_fault(cluster, {"stage": "index", "delay_ms": 3000}),
            "kill": lambda: restart_nodes(cluster, lambda _: None),
            "empty disk": lambda: restart_nodes(cluster, cluster.delete_data),
            "old disk": lambda: restart_nodes(cluster, cluster.restore_data),
        }
        for name, run_fault in faults.items():
            load.begin_phase(name)
            run_fault()
            # Each fault must hit a node that leads its share again.
            wait_until(lambda: cluster.fetch_metric(2, "leader_replicas") >= 20, "the leaders to return")
            time.sleep(2)
        load.begin_phase("recovered")
        result = load.collect_result()
        drill.check_condition(result["not_fresh_count"] == 0, "every decision is fresh")
        drill.check_condition(result["longest_ack_gap_ms"] <= 1000, "acknowledgments resume within 1 s")


def run_corruption(drill: Drill) -> None:
    """Corrupts one node's WAL, then its bases, then its segments; then kills all nodes at once."""
    with run_cluster(drill) as cluster, run_load(cluster, 170) as load:
        load.begin_phase("no fault")
        wait_until(lambda: len(list(cluster.get_data_directory(2).rglob("*.segment"))) >= 60, "segments")

        load.begin_phase("corrupt WAL")
        cluster.stop_nodes(2)
        # The last files are spares.
        wal_files = sorted((cluster.get_data_directory(2) / "wal").glob("*.wal"))
        corrupt_file(wal_files[-4], MIB)
        drill.record_figure("corrupt_wal_ready_s", cluster.start_nodes(2))

        load.begin_phase("corrupt bases and segments")
        cluster.stop_nodes(2)
        drill.record_figure("corrupt_base_count", corrupt_all_files(cluster, 2, "*.base"))
        drill.record_figure("corrupt_segment_count", corrupt_all_files(cluster, 2, "*.segment"))
        drill.record_figure("corrupt_files_ready_s", cluster.start_nodes(2))
        wait_until(lambda: cluster.fetch_metric(2, "history_missing_offsets") == 0, "the repair")

        load.begin_phase("all killed")
        cluster.stop_nodes(1, 2, 3)
        start = time.monotonic()
        cluster.run_cluster_command("up")
        drill.record_figure("all_killed_ready_s", time.monotonic() - start)

        # The read-back then depends on the repaired node.
        load.begin_phase("another node killed")
        cluster.stop_nodes(1)
        load.collect_result()


def measure_write_speed(directory: Path, open_flags: int) -> float:
    """Returns the MiB/s of a sequential write of 1 GiB with one fsync."""
    file = directory / "write-speed"
    # Direct I/O needs a page-aligned buffer.
    with mmap.mmap(-1, MIB) as block, open(os.open(file, os.O_WRONLY | os.O_CREAT | open_flags), "wb", 0) as stream:
        block.write(os.urandom(MIB))
        start = time.monotonic()
        written_bytes = sum(stream.write(block) for _ in range(1024))
        os.fsync(stream.fileno())
        seconds = time.monotonic() - start
    file.unlink()
    return written_bytes / MIB / seconds


def run_restart_times(drill: Drill) -> None:
    """Times a restart and the repair of an emptied node. Pass a large --history-events."""
    with run_cluster(drill) as cluster, run_load(cluster, 130) as load:
        data_directory = cluster.get_data_directory(2)
        drill.record_figure("history_record_count", cluster.fetch_metric(2, "history_records"))
        drill.record_figure("row_memory_mib", cluster.fetch_metric(2, "row_memory_bytes") / MIB)

        load.begin_phase("restart")
        cluster.stop_nodes(2)
        ready_seconds = cluster.start_nodes(2)
        drill.record_figure("restart_ready_s", ready_seconds)
        drill.check_condition(ready_seconds <= 30, "a restarted node serves within 30 s")
        time.sleep(5)

        load.begin_phase("emptied")
        cluster.stop_nodes(2)
        history_bytes = measure_directory_bytes(data_directory, "*.segment")
        cluster.delete_data(2)
        start = time.monotonic()
        cluster.spawn_node(2)
        times: dict[str, float] = {}

        def record_progress() -> bool:
            copied_bytes = cluster.fetch_metric(2, "history_bytes")
            milestones = {
                "copy_start": copied_bytes > 0,
                "copy_end": copied_bytes > history_bytes / 2
                and cluster.fetch_metric(2, "history_missing_offsets") == 0,
                "ready": cluster.send_request(2, "/readyz")[0] == 200,
            }
            for name, is_reached in milestones.items():
                if is_reached:
                    times.setdefault(name, time.monotonic() - start)
            return len(times) == len(milestones)

        wait_until(record_progress, "the repair", 300)
        drill.record_figure("emptied_ready_s", times["ready"])
        drill.record_figure("history_copied_s", times["copy_end"])
        drill.record_figure("history_mib", history_bytes / MIB)
        copy_speed = history_bytes / MIB / max(0.1, times["copy_end"] - times["copy_start"])
        drill.record_figure("copy_mib_per_s", copy_speed)
        load.collect_result()
        write_speed = max(measure_write_speed(drill.directory, flags) for flags in (0, os.O_DIRECT))
        drill.record_figure("disk_write_mib_per_s", write_speed)
        drill.check_condition(times["ready"] <= 60, "an emptied node serves within 60 s")
        drill.check_condition(copy_speed >= write_speed / 2, "history is copied at half the disk's write speed")


DRILLS = {"one-node": run_one_node, "corruption": run_corruption, "restart-times": run_restart_times}
