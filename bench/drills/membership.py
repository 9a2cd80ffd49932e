"""Drills that change the cluster's nodes, or stop its metadata group."""

import math
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster, open_cluster, run_cluster
from harness import Drill, get_time_ms, wait_until
from load import run_load
from monitor import run_monitor

# The placement planner moves no replica of a node that is this close to the mean.
REPLICA_TOLERANCE = 0.1
REPLACEMENT_DELAY_SECONDS = 600


def is_settled(cluster: Cluster, node_ids: list[int]) -> bool:
    """Returns whether exactly these nodes hold the replicas, in even shares, and lead even shares."""
    status = cluster.fetch_json(node_ids[0], "/v1/status")
    partitions = status["partitions"]
    if status["warning"] or any(
            partition["leaving_replicas"] or partition["serving_replica_count"] != 3
            or not set(partition["replicas"]) <= set(node_ids) for partition in partitions):
        return False
    mean_leader_count = len(partitions) / len(node_ids)
    mean_replica_count = 3 * mean_leader_count
    return all(
        abs(node["replica_count"] - mean_replica_count) <= math.ceil(REPLICA_TOLERANCE * mean_replica_count)
        and abs(node["leader_count"] - mean_leader_count) <= 2
        for node in status["nodes"] if node["id"] in node_ids)


def wait_until_settled(cluster: Cluster, node_ids: list[int], name: str) -> None:
    seconds = wait_until(lambda: is_settled(cluster, node_ids), f"nodes {node_ids} to share the partitions", 240)
    nodes = cluster.fetch_json(node_ids[0], "/v1/status")["nodes"]
    cluster.drill.record_figure(f"{name}_settled_s", seconds)
    cluster.drill.record_figure(f"{name}_leader_counts", [node["leader_count"] for node in nodes])


def run_membership(drill: Drill) -> None:
    """Adds a node, lets a dead one be replaced, adds and drains another, and restarts the rest in turn."""
    with run_cluster(drill) as cluster, run_load(cluster, REPLACEMENT_DELAY_SECONDS + 160) as load:
        load.begin_phase("add")
        cluster.run_cluster_command("add-node")
        wait_until_settled(cluster, [1, 2, 3, 4], "add")

        load.begin_phase("replace")
        cluster.stop_nodes(2)
        time.sleep(REPLACEMENT_DELAY_SECONDS - 5)
        partitions = cluster.fetch_json(1, "/v1/status")["partitions"]
        drill.check_condition(
            sum(2 in partition["replicas"] for partition in partitions) >= 40, "the replicas wait for the delay")
        wait_until_settled(cluster, [1, 3, 4], "replace")

        load.begin_phase("drain")
        cluster.run_cluster_command("add-node")
        cluster.fetch_json(1, "/v1/nodes/3/drain", "")
        wait_until_settled(cluster, [1, 4, 5], "drain")
        wait_until(lambda: cluster.fetch_json(1, "/v1/status")["nodes"][2]["state"] == "REMOVED", "the removal")
        cluster.stop_nodes(3, signal_number=signal.SIGTERM)

        load.begin_phase("rolling restart")
        for node_id in (1, 4, 5):
            cluster.stop_nodes(node_id, signal_number=signal.SIGTERM)
            drill.record_figure(f"node_{node_id}_ready_s", cluster.start_nodes(node_id))
        wait_until_settled(cluster, [1, 4, 5], "rolling_restart")
        load.begin_phase("no fault")
        result = load.collect_result()
        drill.check_condition(result["refused_write_count"] == 0, "no write is refused")


def run_metadata_outage(drill: Drill) -> None:
    """On 7 nodes, kills the metadata group's voters one by one; partitions with two replicas left must go on."""
    with run_cluster(drill, "--nodes", 7) as cluster, run_load(cluster, 45, "--load-factor", 0.4) as load:
        status = cluster.fetch_json(1, "/v1/status")
        # A new cluster places the metadata group like partition 0.
        voter_ids: list[int] = status["partitions"][0]["replicas"]
        drill.check_condition(status["metadata_leader"] in voter_ids, "the metadata group is placed like partition 0")
        survivor_id = min(set(cluster.get_node_ids()) - set(voter_ids))
        # On busy CPUs, 500 sequential requests take as long as the load.
        with ThreadPoolExecutor(20) as executor:
            locations = dict(executor.map(
                lambda key: (key, cluster.fetch_json(1, f"/v1/locate?entity=card&key={key}")),
                [f"outage-{index}" for index in range(500)]))
        keys = [key for key, location in locations.items() if len(set(location["replicas"]) - set(voter_ids)) >= 2]

        load.begin_phase("metadata group down")
        cluster.stop_nodes(*voter_ids[:2])
        wait_until(lambda: cluster.fetch_json(survivor_id, "/v1/status")["warning"], "the status to warn")
        drill.record_figure("warning", cluster.fetch_json(survivor_id, "/v1/status")["warning"])
        cluster.stop_nodes(voter_ids[2])
        start = time.monotonic()
        events = [{"event_id": key, "event_time": get_time_ms(), "card_id": key} for key in keys]
        writes = cluster.fetch_json(survivor_id, "/v1/streams/payments/events", events)["results"]
        drill.record_figure("write_s", time.monotonic() - start)
        reads = cluster.fetch_json(
            survivor_id, "/v1/context", {"reads": [{"view": "card_activity", "key": key} for key in keys]})["results"]
        drill.record_figure("key_count", len(keys))
        drill.record_figure("key_count_needing_election", sum(locations[key]["leader"] == voter_ids[2] for key in keys))
        drill.check_condition(all(write["status"] in ("ACCEPTED", "DUPLICATE") for write in writes), "writes go on")
        drill.check_condition(all(read["features"]["payment_count_1h"] == 1 for read in reads), "reads go on")

        load.begin_phase("restart")
        cluster.run_cluster_command("up")
        load.collect_result()


def measure_restart(cluster: Cluster, name: str, *node_ids: int) -> None:
    """Starts the nodes. Records the seconds until they listen, until every partition takes writes, and until they are ready."""
    start = time.monotonic()
    events = [{"event_id": name, "event_time": get_time_ms(), "card_id": f"probe-{index}"} for index in range(500)]
    writer_id = 3 if 2 in node_ids else 2
    for node_id in node_ids:
        cluster.spawn_node(node_id)
    wait_until(lambda: all(map(cluster.is_running, node_ids)), f"nodes {node_ids} to listen")
    seconds = {"listening_s": time.monotonic() - start}
    wait_until(lambda: cluster.fetch_json(writer_id, "/v1/streams/payments/events", events), "acknowledged writes")
    seconds["writable_s"] = time.monotonic() - start
    cluster.wait_until_ready(*node_ids)
    seconds["ready_s"] = time.monotonic() - start
    cluster.drill.record_figure(name, {milestone: round(value, 1) for milestone, value in seconds.items()})
    wait_until(lambda: cluster.fetch_json(writer_id, "/v1/status")["metadata_leader"], "a metadata leader")


def run_dead_peer(drill: Drill) -> None:
    """With node 1 dead, restarts node 2, kills both survivors, and gives node 3 an old and an empty disk. Needs no `recover`."""
    with (open_cluster(drill) as cluster, run_monitor(cluster, 2) as monitor,
          run_load(cluster, 300, "--load-factor", 0.4) as load):
        load.begin_phase("backup")
        cluster.stop_nodes(3)
        cluster.back_up_data(3)
        measure_restart(cluster, "backup", 3)

        load.begin_phase("dead node")
        cluster.stop_nodes(1)
        time.sleep(5)
        monitor.check_problem("dead node", "Node 1: ", "FreshpipeNodeDown")

        load.begin_phase("clean restart")
        cluster.stop_nodes(2, signal_number=signal.SIGTERM)
        measure_restart(cluster, "clean restart", 2)

        load.begin_phase("both killed")
        cluster.stop_nodes(2, 3)
        measure_restart(cluster, "both killed", 2, 3)

        for name, change_data in (("old disk", cluster.restore_data), ("empty disk", cluster.delete_data)):
            load.begin_phase(name)
            cluster.stop_nodes(3)
            change_data(3)
            measure_restart(cluster, name, 3)

        load.begin_phase("return")
        measure_restart(cluster, "return", 1)
        monitor.check_healthy("return")
        # The read-back then depends on the node that was dead and on the one that was emptied.
        load.begin_phase("another node killed")
        cluster.stop_nodes(2)
        load.collect_result()


DRILLS = {"membership": run_membership, "metadata-outage": run_metadata_outage, "dead-peer": run_dead_peer}
