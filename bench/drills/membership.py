"""Drills that change the cluster's nodes, or stop its metadata group."""

import math
import shutil
import signal
import time

from harness import Cluster, Drill, run_cluster, run_load, wait_until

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
            drill.record_figure(f"node_{node_id}_ready_s", cluster.start_node(node_id))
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
        locations = {
            f"outage-{index}": cluster.fetch_json(1, f"/v1/locate?entity=card&key=outage-{index}")
            for index in range(500)}
        keys = [key for key, location in locations.items() if len(set(location["replicas"]) - set(voter_ids)) >= 2]

        load.begin_phase("metadata group down")
        cluster.stop_nodes(*voter_ids[:2])
        wait_until(lambda: cluster.fetch_json(survivor_id, "/v1/status")["warning"], "the status to warn")
        drill.record_figure("warning", cluster.fetch_json(survivor_id, "/v1/status")["warning"])
        cluster.stop_nodes(voter_ids[2])
        start = time.monotonic()
        events = [{"event_id": key, "event_time": int(time.time() * 1000), "card_id": key} for key in keys]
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


def run_dead_peer(drill: Drill) -> None:
    """With node 1 dead, restarts node 2 cleanly, kills both survivors at once, and empties node 3. No operator acts."""
    with run_cluster(drill) as cluster, run_load(cluster, 100, "--load-factor", 0.4) as load:
        load.begin_phase("dead node")
        cluster.stop_nodes(1)
        time.sleep(5)

        load.begin_phase("clean restart")
        cluster.stop_nodes(2, signal_number=signal.SIGTERM)
        drill.record_figure("clean_restart_ready_s", cluster.start_node(2))

        load.begin_phase("both killed")
        cluster.stop_nodes(2, 3)
        cluster.run_cluster_command("start-node", "--node", 2)
        drill.record_figure("both_killed_ready_s", cluster.start_node(3) + cluster.wait_until_ready(2))

        load.begin_phase("empty disk")
        cluster.stop_nodes(3)
        shutil.rmtree(cluster.get_data_directory(3))
        drill.record_figure("empty_disk_ready_s", cluster.start_node(3))
        wait_until(lambda: cluster.fetch_json(3, "/v1/status")["metadata_leader"], "a metadata leader")

        load.begin_phase("return")
        drill.record_figure("return_ready_s", cluster.start_node(1))
        load.begin_phase("another node killed")
        cluster.stop_nodes(2)
        load.collect_result()


DRILLS = {"membership": run_membership, "metadata-outage": run_metadata_outage, "dead-peer": run_dead_peer}
