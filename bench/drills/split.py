"""Drills that double the partition count under load."""

import subprocess
import time
from collections.abc import Callable

from cluster import Cluster, run_cluster
from harness import LAUNCHER, Drill, wait_until
from load import Load, run_load
from membership import wait_until_settled

SETTLING_SECONDS = 5


def split_partitions(cluster: Cluster, load: Load, name: str, cause_fault: Callable[[], None] = lambda: None) -> None:
    """Runs the command through node 1, as one phase of the load."""
    expected_count = 2 * len(cluster.fetch_json(1, "/v1/status")["partitions"])
    load.begin_phase(f"{name}, to {expected_count}")
    start = time.monotonic()
    with subprocess.Popen([LAUNCHER, "split-partitions", "--url", cluster.get_url(1)]) as command:
        try:
            cause_fault()
            cluster.drill.check_condition(command.wait(240) == 0, f"{name}: the command succeeds")
        finally:
            command.kill()
    cluster.drill.record_figure(f"split_to_{expected_count}_s", time.monotonic() - start)
    cluster.drill.check_condition(
        len(cluster.fetch_json(1, "/v1/status")["partitions"]) == expected_count, f"{name}: the count doubles")
    time.sleep(SETTLING_SECONDS)


def kill_in_phase(cluster: Cluster, node_id: int, phase: str) -> None:
    deadline = time.monotonic() + 240
    while (cluster.fetch_json(1, "/v1/status")["split"] or {}).get("phase") != phase:
        if time.monotonic() > deadline:
            raise TimeoutError(f"the split did not reach {phase}")
        time.sleep(0.02)
    cluster.stop_nodes(node_id)


def run_split(drill: Drill) -> None:
    """Doubles the partition count three times, with no fault, and then adds a node."""
    with run_cluster(drill) as cluster, run_load(cluster, 240, "--decide") as load:
        load.begin_phase("before")
        time.sleep(20)
        for _ in range(3):
            split_partitions(cluster, load, "split")
        load.begin_phase("after")
        time.sleep(10)
        load.begin_phase("add a node")
        cluster.run_cluster_command("add-node")
        wait_until_settled(cluster, [1, 2, 3, 4], "add")
        result = load.collect_result()
        drill.check_condition(result["refused_write_count"] == 0, "no write is refused")
        for name, phase in drill.figures.items():
            if name.startswith("phase split"):
                drill.check_condition(0 < (phase["ack_max_ms"] or 0) <= 1000, f"{name}: acknowledgments within 1 s")


def run_split_faults(drill: Drill) -> None:
    """Splits three times, and kills a node while partitions copy or switch. One returns with an empty disk."""
    with run_cluster(drill) as cluster, run_load(cluster, 180) as load:
        for node_id, phase in ((2, "COPYING"), (3, "SWITCHING"), (2, "SWITCHING")):
            def cause_fault(node_id: int = node_id, phase: str = phase) -> None:
                kill_in_phase(cluster, node_id, phase)
                if phase == "COPYING":
                    # A new group starts only with all three voters.
                    cluster.start_nodes(node_id)

            split_partitions(cluster, load, f"kill in {phase}", cause_fault)
            if phase == "SWITCHING":
                load.begin_phase(f"node {node_id} returns")
                if node_id == 3:
                    cluster.delete_data(node_id)
                cluster.start_nodes(node_id)
            wait_until(lambda: not cluster.fetch_json(1, "/v1/status")["problems"], "a healthy cluster")
        load.begin_phase("no fault")
        load.collect_result()


DRILLS = {"split": run_split, "split-faults": run_split_faults}
