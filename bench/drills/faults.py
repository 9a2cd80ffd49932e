"""Drills that cause each fault of a machine or its network in turn, on one node or on one zone."""

import ctypes
import os
import re
import signal
import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from urllib.parse import urlsplit

from cluster import LocalCluster, run_cluster
from harness import Drill, wait_until
from load import run_load

FAULT_SECONDS = 8
LOAD_SECONDS = 300
WARM_UP_SECONDS = 40
CLIENT_PORT_OFFSET = 2
CLONE_NEWNET = 0x40000000
# The group of the load's process, which tells its packets from those that a peer forwards.
LOAD_GROUP_ID = 65533


def enter_network_namespace() -> None:
    """Gives this process and its children a loopback interface and packet filter of their own."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "cannot create a network namespace; the drill needs root")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def drop_packets(*conditions: str) -> None:
    """Drops the packets that match a condition of nftables, for FAULT_SECONDS. They are dropped on arrival, unknown to the sender."""
    rules = "; ".join(f"{condition} meta mark set 1" for condition in conditions)
    table = f"""table inet drill {{
        chain output {{ type filter hook output priority 0; {rules}; }}
        chain input {{ type filter hook input priority 0; meta mark 1 drop; }}
    }}"""
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    time.sleep(FAULT_SECONDS)
    subprocess.run(["nft", "delete", "table", "inet", "drill"], check=True)


def stop_repeatedly(cluster: LocalCluster, node_ids: list[int], stopped_seconds: float, running_seconds: float) -> None:
    process_ids = [cluster.get_node(node_id)["pid"] for node_id in node_ids]
    end = time.monotonic() + FAULT_SECONDS
    while time.monotonic() < end:
        for signal_number, seconds in ((signal.SIGSTOP, stopped_seconds), (signal.SIGCONT, running_seconds)):
            for process_id in process_ids:
                os.kill(process_id, signal_number)
            time.sleep(seconds)


def crash_nodes(cluster: LocalCluster, node_ids: list[int]) -> None:
    cluster.stop_nodes(*node_ids)
    time.sleep(FAULT_SECONDS)
    cluster.drill.record_figure("restart_ready_s", cluster.start_nodes(*node_ids))


def cut_from_peers(cluster: LocalCluster, node_ids: list[int]) -> None:
    peer_ids = [peer_id for peer_id in cluster.get_node_ids() if peer_id not in node_ids]
    for node_id in node_ids:
        cluster.fetch_json(node_id, "/v1/faults", {"stage": "network", "peers": peer_ids, "duration_ms": FAULT_SECONDS * 1000})
    time.sleep(FAULT_SECONDS)


def cut_from_clients(cluster: LocalCluster, node_ids: list[int]) -> None:
    ports = ", ".join(str((urlsplit(cluster.get_url(node_id)).port or 0) + CLIENT_PORT_OFFSET) for node_id in node_ids)
    drop_packets(f"meta skgid {LOAD_GROUP_ID} tcp dport {{ {ports} }}")


def lose_packets(cluster: LocalCluster, node_ids: list[int]) -> None:
    process_ids = "|".join(str(cluster.get_node(node_id)["pid"]) for node_id in node_ids)
    sockets = subprocess.run(["ss", "-atnpH"], capture_output=True, text=True, check=True).stdout.splitlines()
    ports = ", ".join({line.split()[3].rsplit(":", 1)[1] for line in sockets if re.search(f"pid=({process_ids}),", line)})
    drop_packets(*(f"tcp {field} {{ {ports} }} numgen random mod 100 < 20" for field in ("sport", "dport")))


def delay_syncs(cluster: LocalCluster, node_ids: list[int]) -> None:
    """Adds 2 s to each sync of the WAL."""
    thread_ids = [
        name_file.parent.name for node_id in node_ids
        for name_file in Path(f"/proc/{cluster.get_node(node_id)['pid']}/task").glob("*/comm")
        if name_file.read_text().strip() == "wal-writer"]
    with subprocess.Popen([
            "strace", "-qq", "-o", os.devnull, "-p", ",".join(thread_ids),
            "-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_enter=2s"]) as tracer:
        time.sleep(FAULT_SECONDS)
        cluster.drill.check_condition(tracer.poll() is None, "strace delays the syncs")
        tracer.terminate()


FAULTS: dict[str, Callable[[LocalCluster, list[int]], None]] = {
    "no fault": lambda _cluster, _node_ids: time.sleep(FAULT_SECONDS),
    "pause": lambda cluster, node_ids: stop_repeatedly(cluster, node_ids, FAULT_SECONDS, 0),
    "cut from peers": cut_from_peers,
    "cut from clients": cut_from_clients,
    "slow disk": delay_syncs,
    "20% loss": lose_packets,
    "a quarter of the CPU time": lambda cluster, node_ids: stop_repeatedly(cluster, node_ids, 0.075, 0.025),
    "stalls of 250 ms": lambda cluster, node_ids: stop_repeatedly(cluster, node_ids, 0.25, 0.75),
    "crash": crash_nodes,
}


def run_faults(drill: Drill, nodes_per_zone: int) -> None:
    """The zones take turns, since one that is slow repeatedly gets its leaderships back only after minutes."""
    enter_network_namespace()
    with run_cluster(drill, "--nodes", 3 * nodes_per_zone, "--zones", 3) as cluster, ExitStack() as stack:
        group_id = os.getgid()
        os.setgid(LOAD_GROUP_ID)
        load = stack.enter_context(run_load(cluster, LOAD_SECONDS, warm_up_seconds=WARM_UP_SECONDS))
        os.setgid(group_id)
        for index, (name, run_fault) in enumerate(FAULTS.items()):
            node_ids = cluster.get_node_ids()[index % 3::3]
            wait_until(
                lambda: all(cluster.fetch_metric(node_id, "leader_replicas") >= 18 for node_id in cluster.get_node_ids()),
                "the leaderships to return")
            time.sleep(2)
            load.begin_phase(name)
            run_fault(cluster, node_ids)
        result = load.collect_result()
        drill.check_condition(result["not_fresh_count"] == 0, "every decision is fresh")
        drill.check_condition(result["refused_write_count"] == 0, "no write is refused")
        for name in FAULTS:
            drill.check_condition(drill.figures[f"phase {name}"]["ack_max_ms"] <= 1000, f"no write takes over 1 s: {name}")


def run_node_faults(drill: Drill) -> None:
    """Pauses, cuts, slows, starves, stalls and kills one of three nodes. Every decision must stay fresh."""
    run_faults(drill, 1)


def run_zone_faults(drill: Drill) -> None:
    """Does the same to both nodes of one of three zones."""
    run_faults(drill, 2)


DRILLS = {"node-faults": run_node_faults, "zone-faults": run_zone_faults}
