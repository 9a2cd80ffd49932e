"""Drills whose events come through the topics of a real Kafka cluster."""

import os
import signal
import time
from dataclasses import replace
from pathlib import Path

from cluster import LocalCluster, run_cluster
from harness import Drill, wait_until
from kafka import Kafka, run_kafka
from load import Load, run_load

# Kafka's controller deposes a broker after 9 s of silence.
BROKER_FAULT_SECONDS = 16
NODE_FAULT_SECONDS = 8
RECOVERY_SECONDS = 8
BUDGET_MILLIS = 2000
MEASURED_SECONDS = 40
COST_WARM_UP_SECONDS = 60


def run_fault_drill(drill: Drill) -> None:
    """Brokers and nodes are killed, paused and cut off, while events come through topics."""
    with (run_kafka(drill) as kafka, run_cluster(drill, "--node-config", kafka.node_config_file) as cluster,
          run_load(cluster, 200, "--topics", f"main={kafka.bootstrap_servers}") as load):
        load.begin_phase("no fault")
        time.sleep(RECOVERY_SECONDS)
        inject_broker_faults(kafka, cluster, load)
        inject_node_faults(cluster, load)
        load.collect_result()
        cluster.check_nodes_running()


def inject_broker_faults(kafka: Kafka, cluster: LocalCluster, load: Load) -> None:
    load.begin_phase("broker 1 cut from its controller")
    kafka.cut_from_controller(1)
    time.sleep(BROKER_FAULT_SECONDS)
    kafka.heal_link()
    wait_for_recovery(cluster)

    load.begin_phase("broker 2 paused")
    kafka.send_signal(2, signal.SIGSTOP)
    detection_seconds = wait_until(
        lambda: "broker 2" in str(cluster.fetch_json(1, "/v1/status")["problems"]), "the status to name broker 2", 8)
    time.sleep(BROKER_FAULT_SECONDS - detection_seconds)
    kafka.send_signal(2, signal.SIGCONT)
    wait_for_recovery(cluster)

    load.begin_phase("broker 3 killed")
    kafka.send_signal(3, signal.SIGKILL)
    time.sleep(BROKER_FAULT_SECONDS)
    kafka.start_server(3)
    wait_for_recovery(cluster)


def inject_node_faults(cluster: LocalCluster, load: Load) -> None:
    load.begin_phase("node 2 paused")
    cluster.send_signal(2, signal.SIGSTOP)
    check_readers_move(cluster, "paused")
    cluster.send_signal(2, signal.SIGCONT)
    wait_for_recovery(cluster)

    load.begin_phase("node 3 cut off")
    cluster.fetch_json(3, "/v1/faults", {"stage": "network", "peers": [1, 2], "duration_ms": NODE_FAULT_SECONDS * 1000})
    check_readers_move(cluster, "cut-off")
    wait_for_recovery(cluster)

    load.begin_phase("node 2 killed")
    cluster.stop_nodes(2)
    check_readers_move(cluster, "killed")
    load.begin_phase("node 2 restarted")
    cluster.start_nodes(2)
    wait_for_recovery(cluster)
    load.begin_phase("after the faults")


def fetch_topic_age_millis(cluster: LocalCluster) -> float:
    sources = cluster.fetch_json(1, "/v1/sources")["sources"]
    return max(float("inf") if source["age_ms"] is None else float(source["age_ms"]) for source in sources)


def check_readers_move(cluster: LocalCluster, fault: str) -> None:
    end_time = time.monotonic() + NODE_FAULT_SECONDS
    max_age_millis = 0.0
    while time.monotonic() < end_time:
        max_age_millis = max(max_age_millis, fetch_topic_age_millis(cluster))
        time.sleep(0.05)
    cluster.drill.record_figure(f"topic_age_max_ms with a {fault} node", max_age_millis)
    cluster.drill.check_condition(max_age_millis < BUDGET_MILLIS, f"a {fault} node's readers move within the budget")


def wait_for_recovery(cluster: LocalCluster) -> None:
    wait_until(lambda: fetch_topic_age_millis(cluster) < BUDGET_MILLIS, "the topics to be fresh")
    time.sleep(RECOVERY_SECONDS)


def run_cost_drill(drill: Drill) -> None:
    """Compares the context age and the nodes' CPU time through topics with those through the Java client."""
    with run_kafka(drill) as kafka:
        for index in (1, 2, 3):
            java_cores, _ = measure_load(drill, kafka, f"java-{index}")
            topic_cores, age = measure_load(drill, kafka, f"topics-{index}", "--topics", f"main={kafka.bootstrap_servers}")
            drill.check_condition(topic_cores <= 1.3 * java_cores, f"topics take at most 1.3 times the CPU in run {index}")
            drill.check_condition(age < 250, f"context age p99.9 is under 250 ms in run {index}")


def measure_load(drill: Drill, kafka: Kafka, name: str, *options: object) -> tuple[float, float]:
    """Returns the cores that a new cluster's nodes use together, and context age p99.9 in milliseconds."""
    run = replace(drill, directory=drill.directory / name)
    run.directory.mkdir()
    with (run_cluster(run, "--node-config", kafka.node_config_file) as cluster,
          run_load(cluster, MEASURED_SECONDS + 2, *options, warm_up_seconds=COST_WARM_UP_SECONDS) as load):
        start_seconds = measure_cpu_seconds(cluster)
        time.sleep(MEASURED_SECONDS)
        core_count = (measure_cpu_seconds(cluster) - start_seconds) / MEASURED_SECONDS
        result = load.collect_result()
    ages = {figure: value for figure, value in result.items() if figure.startswith("context_age_p")}
    drill.record_figure(name, {"node_cores": round(core_count, 2), **ages})
    return core_count, float(result["context_age_p999_ms"] or "inf")


def measure_cpu_seconds(cluster: LocalCluster) -> float:
    statistics = [Path(f"/proc/{node['pid']}/stat").read_text().rsplit(")", 1)[1].split() for node in cluster.get_nodes()]
    return sum(int(fields[11]) + int(fields[12]) for fields in statistics) / os.sysconf("SC_CLK_TCK")


DRILLS = {"topic-faults": run_fault_drill, "topic-cost": run_cost_drill}
