"""Drills on two near regions and a far one, with round trips of 10 and 70 ms."""

import dataclasses
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import cluster as clusters
from harness import Drill, Json, wait_until
from load import Load
from wide_area import SITES, WideAreaNetwork

REGIONS = list(SITES)
NODES_PER_REGION = 2
LOAD_FACTOR = 0.1
WARM_UP_SECONDS = 40
FAULT_SECONDS = 14
DECISION_DEADLINE_MILLIS = 100
NODE_JAVA_OPTIONS = "-Xmx700m"


class RegionalCluster(clusters.LocalCluster):
    """Nodes of `freshpipe init`, which are assigned to the regions in turn."""

    def __init__(self, drill: Drill, network: WideAreaNetwork) -> None:
        super().__init__(drill, NODE_JAVA_OPTIONS)
        self.network = network
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.hosts = [f"10.0.{site}.{host + 1}" for host in range(NODES_PER_REGION) for site in SITES.values()]
        self.run_command(
            "init", "--hosts", ",".join(self.hosts), "--zones", ",".join(REGIONS), "--partitions", 24, "--memory-limit", "256MiB",
            "--base-port", drill.base_port, "--output-dir", self.directory)
        token = (self.directory / "admin.token").read_text().strip()
        clusters.TLS_CONTEXT.load_verify_locations(self.directory / "ca.pem")
        clusters.HEADERS["Authorization"] = f"Bearer {token}"
        for environment in (os.environ, self.environment):
            environment.update(FRESHPIPE_CA_FILE=str(self.directory / "ca.pem"), FRESHPIPE_TOKEN=token)
        for node, host in zip(self.get_nodes(), self.hosts):
            # A region's nodes share its network namespace.
            node["config_file"].write_text(node["config_file"].read_text().replace("0.0.0.0", host))
            self.run_command("format", "--config", node["config_file"])

    def get_nodes(self) -> list[Json]:
        return [
            {"id": node_id, "http_url": f"https://{host}:{self.drill.base_port}", "log_file": self.drill.directory / f"node-{node_id}.log",
             "config_file": self.directory / f"node-{node_id}/node.yaml", "data_dir": self.directory / f"node-{node_id}/data"}
            for node_id, host in enumerate(self.hosts, 1)]

    def list_node_ids(self, region: str) -> list[int]:
        return self.get_node_ids()[REGIONS.index(region)::len(REGIONS)]

    def is_running(self, node_id: int) -> bool:
        return node_id in self.processes and self.processes[node_id].poll() is None

    def send_signal(self, node_id: int, signal_number: signal.Signals) -> None:
        self.processes[node_id].send_signal(signal_number)

    def spawn_node(self, node_id: int) -> None:
        node = self.get_node(node_id)
        with self.network.enter_region(REGIONS[(node_id - 1) % len(REGIONS)]), Path(node["log_file"]).open("a") as log:
            self.processes[node_id] = subprocess.Popen(
                [self.launcher, "node", "--config", node["config_file"]], env=self.environment, stdout=log, stderr=log)

    def set_leader_zones(self, zones: str) -> None:
        self.run_command("set-leader-zones", zones, "--wait", "--url", self.get_url(2))

    def wait_for_leaders(self, region: str) -> float:
        def is_leading() -> bool:
            status = self.fetch_json(2, "/v1/status")
            return any(zone["zone"] == region and zone["leader_count"] == len(status["partitions"]) for zone in status["zones"])

        return wait_until(is_leading, f"{region} to lead all partitions")


@contextmanager
def run_regions(drill: Drill, link_bytes_per_second: float) -> Iterator[RegionalCluster]:
    cluster = RegionalCluster(drill, WideAreaNetwork(NODES_PER_REGION, link_bytes_per_second))
    try:
        cluster.start_nodes(*cluster.get_node_ids())
        cluster.set_leader_zones("east-1,east-2")
        yield cluster
    finally:
        cluster.stop_nodes(*cluster.get_node_ids())
        shutil.rmtree(cluster.directory)


class RegionalLoad:
    """One checked generator in each region. That of east-2 sends decisions with `write`, and the others read sessions."""

    def __init__(self, cluster: RegionalCluster, stack: ExitStack, duration_seconds: int, *options: object) -> None:
        self.cluster = cluster
        self.phase = ""
        self.loads: dict[str, Load] = {}
        for index, region in enumerate(("east-2", "east-1", "west")):
            drill = dataclasses.replace(
                cluster.drill, directory=cluster.drill.directory / region, figures={}, load_factor=cluster.drill.load_factor or LOAD_FACTOR)
            drill.directory.mkdir()
            cluster.drill.figures[region] = drill.figures
            region_options = (
                "--run-id", "regions", "--generator-count", len(REGIONS), "--generator-index", index, "--zone", region,
                "--clients", 2, "--producers", 1, "--decision-timeout", "500ms", *options, *(["--decide"] if index == 0 else []))
            with cluster.network.enter_region(region):
                load = Load(
                    drill, cluster.get_url(cluster.list_node_ids(region)[0]), duration_seconds, region_options, "kestrel.yaml", WARM_UP_SECONDS)
            stack.callback(load.stop_process)
            self.loads[region] = load
        for load in self.loads.values():
            load.wait_for_history()
        time.sleep(WARM_UP_SECONDS + 0.5)
        for load in self.loads.values():
            load.start_clock()

    def begin_phase(self, name: str) -> None:
        statistics = self.cluster.network.take_statistics()
        if self.phase:
            self.cluster.drill.record_figure(f"links in {self.phase}", statistics)
        self.phase = name
        for load in self.loads.values():
            load.begin_phase(name)

    def collect_results(self) -> None:
        self.begin_phase("end")
        for region, load in self.loads.items():
            print(region, flush=True)
            load.collect_result(must_be_running=region == "east-2")

    def check_figure(self, region: str, phase: str, name: str, limit: float) -> None:
        value = self.loads[region].drill.figures[f"phase {phase}"][name]
        self.cluster.drill.check_condition(value is not None and value <= limit, f"{name} of {region} is at most {limit} in '{phase}', but is {value}")


def run_region_faults(drill: Drill) -> None:
    """The leading region loses power, returns, and is isolated with its clients. Then the far one is, and the order changes."""
    with run_regions(drill, 125e6) as cluster, ExitStack() as stack:
        load = RegionalLoad(cluster, stack, 210, "--replay-rate", 0)
        load.begin_phase("no fault")
        time.sleep(FAULT_SECONDS)

        # A power loss closes no connection, so the link goes first.
        load.begin_phase("power loss")
        cluster.network.isolate_region("east-1")
        cluster.stop_nodes(*cluster.list_node_ids("east-1"))
        time.sleep(FAULT_SECONDS)
        load.begin_phase("restart")
        cluster.network.isolate_region(None)
        drill.record_figure("restart_ready_s", cluster.start_nodes(*cluster.list_node_ids("east-1")))
        drill.record_figure("restart_leading_s", cluster.wait_for_leaders("east-1"))
        time.sleep(3)

        for region in ("east-1", "west"):
            load.begin_phase(f"{region} isolated")
            cluster.network.isolate_region(region)
            time.sleep(FAULT_SECONDS)
            load.begin_phase(f"{region} returns")
            cluster.network.isolate_region(None)
            cluster.wait_until_ready(*cluster.list_node_ids(region))
            drill.record_figure(f"{region} leading_s", cluster.wait_for_leaders("east-1"))
            time.sleep(8)

        load.begin_phase("new order")
        cluster.set_leader_zones("east-2,east-1")
        time.sleep(5)
        load.collect_results()
        for phase in ("power loss", "restart", "east-1 isolated", "east-1 returns", "west isolated", "west returns", "new order"):
            load.check_figure("east-2", phase, "ack_max_ms", 2000)
            load.check_figure("east-2", phase, "typical_read_ms", DECISION_DEADLINE_MILLIS)
        load.check_figure("west", "no fault", "typical_read_ms", 5)
        load.check_figure("west", "no fault", "not_fresh_count", 0)


def run_region_copies(drill: Drill) -> None:
    """Over links of 40 Mbit/s, replays run and then a node of each follower region is repaired. Their queues must stay short."""
    with run_regions(drill, 5e6) as cluster, ExitStack() as stack:
        load = RegionalLoad(cluster, stack, 140, "--replay-rate", "max")
        load.begin_phase("replays")
        time.sleep(2 * FAULT_SECONDS)
        for region in ("east-2", "west"):
            node_id = cluster.list_node_ids(region)[-1]
            load.begin_phase(f"{region} node down")
            cluster.stop_nodes(node_id)
            cluster.delete_data(node_id)
            cluster.spawn_node(node_id)
            wait_until(lambda node_id=node_id: cluster.send_request(node_id, "/healthz"), "the node to start")
            load.begin_phase(f"{region} repair")
            drill.record_figure(f"{region} repair_s", cluster.wait_until_ready(node_id))
            time.sleep(8)
        load.collect_results()
        for phase in ("replays", "east-2 repair", "west repair"):
            queue_millis = drill.figures[f"links in {phase}"]["max_queue_ms"]
            drill.check_condition(queue_millis <= DECISION_DEADLINE_MILLIS, f"no packet queues past a decision's deadline in '{phase}'")


DRILLS = {"region-faults": run_region_faults, "region-copies": run_region_copies}
