"""A drill that upgrades a cluster node by node, to a build with other formats."""

import re
import shutil
import signal
import subprocess
from pathlib import Path

from harness import LAUNCHER, REPOSITORY_ROOT, Cluster, Drill, run_cluster, run_load, wait_until

# The next build's changes, as (file name, regular expression, replacement).
NEXT_BUILD_PATCHES = (
    ("FeatureLevels.java", r"(SUPPORTED = new VersionRange\(FIRST, \d+)", r"\1 + 1"),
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


def create_next_build(directory: Path) -> str:
    """Builds a patched copy of this checkout in directory, and returns its launcher."""
    shutil.copytree(REPOSITORY_ROOT, directory, ignore=shutil.ignore_patterns(".git", "target", ".freshpipe"))
    for file_name, pattern, replacement in NEXT_BUILD_PATCHES:
        (file,) = directory.glob(f"*/src/main/**/{file_name}")
        source, match_count = re.subn(pattern, replacement, file.read_text())
        if match_count == 0:
            raise RuntimeError(f"{file_name} has no match for {pattern}")
        file.write_text(source)
    launcher = str(directory / "freshpipe")
    subprocess.run([launcher, "--version"], check=True, stdout=subprocess.DEVNULL)
    return launcher


def restart_nodes(cluster: Cluster, launcher: str, *node_ids: int) -> None:
    """Restarts the nodes in turn, with the build of launcher."""
    cluster.launcher = launcher
    for node_id in node_ids:
        cluster.stop_nodes(node_id, signal_number=signal.SIGTERM)
        print(f"node {node_id} is ready after {cluster.start_node(node_id):.1f} s", flush=True)


def run_upgrade(drill: Drill) -> None:
    """Upgrades node by node to a build with other formats, rolls back, upgrades again, and finalizes."""
    next_launcher = create_next_build(drill.directory / "next-build")
    with run_cluster(drill) as cluster, run_load(cluster, 240) as load:
        def finalize_upgrade() -> int:
            return cluster.send_request(1, "/v1/upgrade/finalize", "")[0]

        def fetch_feature_level() -> int:
            return int(cluster.fetch_json(1, "/v1/status")["feature_level"])

        initial_level = fetch_feature_level()
        load.begin_phase("upgrade")
        restart_nodes(cluster, next_launcher, 1, 2)
        drill.check_condition(finalize_upgrade() == 409, "finalizing is refused beside a node of the previous build")
        restart_nodes(cluster, next_launcher, 3)

        load.begin_phase("rollback")
        restart_nodes(cluster, LAUNCHER, 1, 2, 3)
        drill.check_condition(fetch_feature_level() == initial_level, "only finalizing raises the feature level")

        load.begin_phase("second upgrade")
        restart_nodes(cluster, next_launcher, 3, 2, 1)
        drill.check_condition(finalize_upgrade() == 200, "finalizing succeeds once all nodes are upgraded")
        drill.check_condition(fetch_feature_level() == initial_level + 1, "finalizing raises the feature level")

        load.begin_phase("late rollback")
        cluster.stop_nodes(3, signal_number=signal.SIGTERM)
        cluster.launcher = LAUNCHER
        try:
            cluster.run_cluster_command("start-node", "--node", 3)
        except RuntimeError:
            pass
        wait_until(lambda: not cluster.is_running(3), "the previous build to exit", 30)
        drill.record_figure("late_rollback_error", cluster.read_log(3).splitlines()[-1])
        drill.check_condition("upgrade the node" in cluster.read_log(3), "the previous build says why it exits")
        restart_nodes(cluster, next_launcher, 3)

        load.begin_phase("no fault")
        result = load.collect_result()
        drill.check_condition(result["not_fresh_count"] == 0, "every decision is fresh")
        drill.check_condition(result["refused_write_count"] == 0, "no write is refused")


DRILLS = {"upgrade": run_upgrade}
