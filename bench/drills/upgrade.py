#!/usr/bin/env python3
"""A drill that upgrades a cluster node by node, to a build with other formats. `upgrade.py DIRECTORY` creates that build."""

import re
import shutil
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

from cluster import Cluster, LocalCluster, open_cluster, print_action
from harness import LAUNCHER, REPOSITORY_ROOT, Drill, wait_until
from load import Load, run_load

# On 2-core machines, each stop waits about a minute for the previous node to warm up.
LOAD_SECONDS = 720
CURRENT_BUILD = "current-build"
NEXT_BUILD = "next-build"
# The next build's changes, as (file name, regular expression, replacement).
NEXT_BUILD_PATCHES = (
    ("FeatureLevels.java", r"(SUPPORTED = new VersionRange\(\w+, \w+)", r"\1 + 1"),
    # At any level: an optional field in each client and peer message, and a component in control messages.
    ("WireCodec.java", r"writer\.endDelimited\(start\);", r"writer.writeField(99, () -> writer.writeLong(1)); \g<0>"),
    ("PeerLink.java", r"messages\.endDelimited\(", r"messages.writeField(99, () -> messages.writeByte(1)); \g<0>"),
    ("ControlMessage.java", r"record Envelope\(([^)]*)\) \{\}",
     r"record Envelope(\1, long added) { Envelope(\1) { this(clusterId, senderVersion, message, 1); } }"),
    # At the new level: a metadata format that this build cannot read.
    ("MetadataCodec.java", r"return METADATA\.encodeValue\(metadata\);",
     "byte[] bytes = METADATA.encodeValue(metadata);"
     " if (metadata.featureLevel() == FeatureLevels.SUPPORTED.max()) { bytes[0]++; } return bytes;"),
    ("MetadataCodec.java", r"decodeMetadata\(byte\[\] bytes\) \{",
     r"\g<0> if (bytes[0] == FORMAT_VERSION + 1) { bytes = bytes.clone(); bytes[0]--; }"),
)


def create_next_build(directory: Path) -> None:
    """Builds a patched copy of this checkout in directory."""
    shutil.copytree(REPOSITORY_ROOT, directory, ignore=shutil.ignore_patterns(".git", "target", ".freshpipe"))
    for file_name, pattern, replacement in NEXT_BUILD_PATCHES:
        (file,) = directory.glob(f"*/src/main/**/{file_name}")
        source, match_count = re.subn(pattern, replacement, file.read_text())
        if match_count == 0:
            raise RuntimeError(f"{file_name} has no match for {pattern}")
        file.write_text(source)
    subprocess.run([directory / "freshpipe", "--version"], check=True, stdout=subprocess.DEVNULL)


def install_build(cluster: Cluster, node_id: int, build: str) -> None:
    if isinstance(cluster, LocalCluster):
        drill = cluster.drill
        next_launcher = LAUNCHER if drill.previous_checkout else str(drill.directory / NEXT_BUILD / "freshpipe")
        cluster.launcher = drill.get_launcher() if build == CURRENT_BUILD else next_launcher
    else:
        print_action(node_id, f"install the {build}")


def restart_nodes(cluster: Cluster, load: Load, step: str, build: str, *node_ids: int) -> None:
    """Restarts the nodes with build, each as soon as the previous one is ready."""
    for node_id in node_ids:
        load.begin_phase(f"{step} of node {node_id}")
        cluster.stop_nodes(node_id, signal_number=signal.SIGTERM)
        install_build(cluster, node_id, build)
        print(f"node {node_id} is ready after {cluster.start_nodes(node_id):.1f} s", flush=True)


def check_late_rollback(cluster: LocalCluster, load: Load) -> None:
    load.begin_phase("late rollback")
    cluster.stop_nodes(3, signal_number=signal.SIGTERM)
    install_build(cluster, 3, CURRENT_BUILD)
    with suppress(RuntimeError):
        cluster.spawn_node(3)
    wait_until(lambda: not cluster.is_running(3), "the previous build to exit", 30)
    cluster.drill.record_figure("late_rollback_error", cluster.read_log(3).splitlines()[-1])
    cluster.drill.check_condition("upgrade the node" in cluster.read_log(3), "the previous build says why it exits")
    restart_nodes(cluster, load, "third upgrade", NEXT_BUILD, 3)


def check_load(load: Load) -> None:
    load.begin_phase("no fault")
    result = load.collect_result()
    load.drill.check_condition(result["not_fresh_count"] == 0, "every decision is fresh")
    load.drill.check_condition(result["refused_write_count"] == 0, "no write is refused")


def run_upgrade(drill: Drill) -> None:
    """Upgrades node by node to a build with other formats, rolls back, upgrades again, and finalizes."""
    if drill.url is None and drill.previous_checkout is None:
        create_next_build(drill.directory / NEXT_BUILD)
    with open_cluster(drill) as cluster, run_load(cluster, LOAD_SECONDS) as load:
        def finalize_upgrade() -> int:
            return cluster.send_request(1, "/v1/upgrade/finalize", "")[0]

        def fetch_feature_level() -> int:
            return int(cluster.fetch_json(1, "/v1/status")["feature_level"])

        initial_level = fetch_feature_level()
        restart_nodes(cluster, load, "upgrade", NEXT_BUILD, 1, 2)
        drill.check_condition(finalize_upgrade() == 409, "finalizing is refused beside a node of the previous build")
        restart_nodes(cluster, load, "upgrade", NEXT_BUILD, 3)

        restart_nodes(cluster, load, "rollback", CURRENT_BUILD, 1, 2, 3)
        drill.check_condition(fetch_feature_level() == initial_level, "only finalizing raises the feature level")

        restart_nodes(cluster, load, "second upgrade", NEXT_BUILD, 3, 2, 1)
        drill.check_condition(finalize_upgrade() == 200, "finalizing succeeds once all nodes are upgraded")
        drill.check_condition(fetch_feature_level() == initial_level + 1, "finalizing raises the feature level")

        # This step reads a node's log.
        if isinstance(cluster, LocalCluster):
            check_late_rollback(cluster, load)
        check_load(load)


def run_no_fault(drill: Drill) -> None:
    """Runs the upgrade drill's load with no restart, as its control."""
    with open_cluster(drill) as cluster, run_load(cluster, LOAD_SECONDS) as load:
        check_load(load)


DRILLS = {"upgrade": run_upgrade, "no-fault": run_no_fault}

if __name__ == "__main__":
    create_next_build(Path(sys.argv[1]).resolve())
