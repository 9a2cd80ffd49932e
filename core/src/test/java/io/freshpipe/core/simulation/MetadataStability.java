package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;

import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.protocol.catalog.StreamSchema;
import java.util.List;
import java.util.Objects;

/** Detects that the metadata leader has no work left, other than raising retention horizons. */
final class MetadataStability {
  private static final long STABLE_NANOS = SECOND;

  private final SimulatedCluster cluster;
  private ClusterMetadata metadata;
  private long changeNanos;

  MetadataStability(SimulatedCluster cluster) {
    this.cluster = cluster;
    metadata = cluster.getNewestMetadata();
    changeNanos = cluster.getTimeline().getNowNanos();
  }

  /** Must be polled. It is false while any planner fails. */
  boolean isStable() {
    ClusterMetadata newest = cluster.getNewestMetadata();
    long nowNanos = cluster.getTimeline().getNowNanos();
    if (newest.version() != metadata.version()
        && listHorizons(newest).equals(listHorizons(metadata))) {
      changeNanos = nowNanos;
    }
    metadata = newest;
    return nowNanos - changeNanos >= STABLE_NANOS
        && cluster.getMachines().stream()
            .map(SimulatedMachine::getProcess)
            .filter(Objects::nonNull)
            .allMatch(process -> NodeInspector.findControlProblem(process.getNode()) == null);
  }

  private static List<Long> listHorizons(ClusterMetadata metadata) {
    return metadata.catalog().streams().stream().map(StreamSchema::retentionHorizon).toList();
  }
}
