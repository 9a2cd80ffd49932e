"""A drill that restarts a cluster node by node, as a rolling upgrade does."""

import signal

from cluster import open_cluster
from harness import Drill
from load import Load, run_load

# On 2-core machines, each stop waits about a minute for the previous node to warm up.
LOAD_SECONDS = 240


def check_load(load: Load) -> None:
    load.begin_phase("no fault")
    result = load.collect_result()
    load.drill.check_condition(result["not_fresh_count"] == 0, "every decision is fresh")
    load.drill.check_condition(result["refused_write_count"] == 0, "no write is refused")


def run_upgrade(drill: Drill) -> None:
    """Restarts each node as soon as the previous one is ready, and finalizes."""
    with open_cluster(drill) as cluster, run_load(cluster, LOAD_SECONDS) as load:
        for node_id in (1, 2, 3):
            load.begin_phase(f"restart of node {node_id}")
            cluster.stop_nodes(node_id, signal_number=signal.SIGTERM)
            print(f"node {node_id} is ready after {cluster.start_nodes(node_id):.1f} s", flush=True)
        drill.check_condition(cluster.send_request(1, "/v1/upgrade/finalize", "")[0] == 200, "finalizing succeeds")
        check_load(load)


def run_no_fault(drill: Drill) -> None:
    """Runs the upgrade drill's load with no restart, as its control."""
    with open_cluster(drill) as cluster, run_load(cluster, LOAD_SECONDS) as load:
        check_load(load)


DRILLS = {"upgrade": run_upgrade, "no-fault": run_no_fault}
