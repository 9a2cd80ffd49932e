#!/usr/bin/env python3
"""Runs kestrel.yaml under each admission policy and scenario, on one local cluster.

Writes POLICY.SCENARIO.ROUND.json and .csv to the output directory. plot_results.py reads them.

The slow-disk scenario is the steady load on a disk that the caller has capped. Run with an empty
--rounds first, which only loads the history, then set the cap.
"""

import argparse
import contextlib
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
FRESHPIPE = str(REPOSITORY_ROOT / "freshpipe")
WORKLOAD = str(REPOSITORY_ROOT / "bench/workloads/kestrel.yaml")
WARM_UP_SECONDS = 25
DURATION_SECONDS = 30
DISTURBANCE_START_SECONDS = 8
DISTURBANCE_SECONDS = 14
# The time from the bench's "sending" message to the start of its warm-up.
START_DELAY_SECONDS = 0.55
FAILED_NODE_ID = 3
BURST_OPTION = f"--burst=3@{DISTURBANCE_START_SECONDS}s+{DISTURBANCE_SECONDS}s"


@dataclass(frozen=True)
class Cluster:
    data_directory: Path
    base_port: int
    cpus: range

    def run_command(self, *arguments: str) -> None:
        command = [FRESHPIPE, "cluster", *arguments, f"--data-dir={self.data_directory}"]
        # On the generator's CPUs, the command's JVM would delay the requests being timed.
        affinity = ["taskset", "-c", f"{self.cpus[0]}-{self.cpus[-1]}"]
        subprocess.run([*affinity, *command], check=True, stdout=subprocess.DEVNULL)

    @contextlib.contextmanager
    def run_nodes(self, policy: str) -> Iterator[None]:
        try:
            self.run_command(
                "up",
                "--nodes=3",
                "--partitions=60",
                f"--base-port={self.base_port}",
                f"--admission={policy}",
                f"--cpus={self.cpus[0]}-{self.cpus[-1]}",
                "--enable-fault-injection",
            )
            yield
        finally:
            self.run_command("down")

    def get_node(self, node_id: int) -> dict[str, str]:
        nodes = json.loads((self.data_directory / "cluster.json").read_text())["nodes"]
        return next(node for node in nodes if node["id"] == node_id)

    def create_bench_command(self, *arguments: str) -> list[str]:
        url = self.get_node(1)["http_url"]
        return [FRESHPIPE, "bench", f"--workload={WORKLOAD}", f"--url={url}", "--json", *arguments]


def run_busy_loops(cluster: Cluster, loop_count: int) -> None:
    """Runs busy loops on the nodes' CPUs, each in a session of its own like a node."""
    loop = ["timeout", str(DISTURBANCE_SECONDS), "sh", "-c", "while :; do :; done"]
    processes = [
        subprocess.Popen(["taskset", "-c", str(cpu), *loop], start_new_session=True)
        for cpu in cluster.cpus[:loop_count]
    ]
    for process in processes:
        process.wait()


def restart_node(cluster: Cluster) -> None:
    """Kills a node 1 s into the burst, and starts it again 4 s later."""
    time.sleep(1)
    os.kill(int(cluster.get_node(FAILED_NODE_ID)["pid"]), signal.SIGKILL)
    time.sleep(4)
    cluster.run_command("start-node", f"--node={FAILED_NODE_ID}")


@dataclass(frozen=True)
class Scenario:
    disturb_cluster: Callable[[Cluster], None] = lambda cluster: None
    bench_options: tuple[str, ...] = ()


SCENARIOS = {
    "steady": Scenario(),
    "burst": Scenario(bench_options=(BURST_OPTION,)),
    "slow-disk": Scenario(),
    "busy-neighbor": Scenario(lambda cluster: run_busy_loops(cluster, 3)),
    "cpu-overload": Scenario(lambda cluster: run_busy_loops(cluster, 6)),
    "node-failure": Scenario(restart_node, (BURST_OPTION,)),
}
DEFAULT_SCENARIOS = [name for name in SCENARIOS if name != "slow-disk"]


def run_scenario(cluster: Cluster, scenario: Scenario, replay_rate: str, output_stem: Path) -> None:
    command = cluster.create_bench_command(
        "--history-events=0",
        f"--warm-up={WARM_UP_SECONDS}s",
        f"--duration={DURATION_SECONDS}s",
        f"--replay-rate={replay_rate}",
        f"--timeline={output_stem}.csv",
        *scenario.bench_options,
    )
    delay_seconds = START_DELAY_SECONDS + WARM_UP_SECONDS + DISTURBANCE_START_SECONDS
    disturbance = threading.Timer(delay_seconds, scenario.disturb_cluster, [cluster])
    with (
        open(f"{output_stem}.json", "w") as report,
        open(f"{output_stem}.log", "w") as log,
        subprocess.Popen(
            command, stdout=report, stderr=subprocess.PIPE, text=True, start_new_session=True
        ) as bench,
    ):
        assert bench.stderr is not None
        for line in bench.stderr:
            log.write(line)
            if "sending " in line:
                disturbance.start()
    if bench.returncode != 0:
        raise RuntimeError(f"bench exited with {bench.returncode}; see {output_stem}.log")
    disturbance.join()


def load_history(cluster: Cluster, event_count: int, snapshot_directory: Path) -> None:
    with cluster.run_nodes("slack"):
        options = [f"--history-events={event_count}", "--replay-rate=0", "--duration=1s"]
        subprocess.run(cluster.create_bench_command(*options, "--warm-up=1s"), check=True)
    shutil.copytree(cluster.data_directory, snapshot_directory)


def restore_file(source: str, destination: str) -> None:
    """Links a file of the immutable store, and copies and syncs any other."""
    if "/files/" in source:
        os.link(source, destination)
        return
    shutil.copy2(source, destination)
    with open(destination, "rb") as file:
        os.fsync(file.fileno())


def run_variant(cluster: Cluster, variant: str, scenario: str, output_stem: Path) -> None:
    policy, _, replay_rate = variant.partition("@")
    with cluster.run_nodes(policy):
        run_scenario(cluster, SCENARIOS[scenario], replay_rate or "max", output_stem)
    print(f"wrote {output_stem}.json", file=sys.stderr)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="also holds the cluster's data")
    parser.add_argument(
        "--variants",
        nargs="+",
        default=["slack@0", "none", "static-rate@90", "priority", "slack"],
        help="POLICY, with uncapped replays, or POLICY@REPLAY_RATE",
    )
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=DEFAULT_SCENARIOS)
    parser.add_argument("--rounds", nargs="*", default=["1", "2", "3"], help="a name for each")
    parser.add_argument("--history-events", type=int, default=6_000_000)
    parser.add_argument("--first-server-cpu", type=int, default=0, help="the first of six")
    parser.add_argument("--base-port", type=int, default=7001)
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    output_directory: Path = arguments.output_directory.resolve()
    output_directory.mkdir(parents=True, exist_ok=True)
    cpus = range(arguments.first_server_cpu, arguments.first_server_cpu + 6)
    os.sched_setaffinity(0, os.sched_getaffinity(0) - set(cpus))
    cluster_directory = output_directory / "cluster"
    cluster = Cluster(cluster_directory, arguments.base_port, cpus)
    snapshot_directory = output_directory / "cluster-snapshot"
    if not snapshot_directory.exists():
        load_history(cluster, arguments.history_events, snapshot_directory)
    runs = itertools.product(arguments.rounds, arguments.scenarios, arguments.variants)
    for round_name, scenario, variant in runs:
        # A capped disk would take minutes to restore, and it sets the replay rate at any size.
        if scenario != "slow-disk":
            shutil.rmtree(cluster.data_directory)
            shutil.copytree(snapshot_directory, cluster.data_directory, copy_function=restore_file)
        output_stem = output_directory / f"{variant}.{scenario}.{round_name}"
        run_variant(cluster, variant, scenario, output_stem)


if __name__ == "__main__":
    main()
