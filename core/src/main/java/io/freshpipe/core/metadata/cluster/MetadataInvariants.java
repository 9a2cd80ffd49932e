package io.freshpipe.core.metadata.cluster;

import io.freshpipe.core.metadata.cluster.MaintenanceJob.Kind;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ErasureProgress;
import java.util.List;
import java.util.Set;

/**
 * What no delta may break. Only the leader checks a delta, before it proposes it, and only what it
 * changes. So stored metadata always opens.
 */
public final class MetadataInvariants {
  private MetadataInvariants() {}

  /**
   * Checks {@code delta}, and that it can be applied to {@code base}.
   *
   * @throws IllegalStateException naming the first broken invariant
   */
  public static void checkDelta(MetadataDelta delta, ClusterMetadata base) {
    ClusterMetadata next = delta.applyTo(base);
    for (NodeEntry node : delta.nodes()) {
      NodeEntry former = base.findNode(node.id());
      checkInvariant(
          former == null
              || former.state() != NodeState.REMOVED
              || node.state() == NodeState.REMOVED,
          "a removed node stays removed",
          node);
    }
    delta
        .placements()
        .forEach(
            (groupId, placement) -> checkPlacement(base.getPlacement(groupId), placement, next));
    checkIds(base.catalog(), next.catalog());
    checkJobs(base, next);
  }

  private static void checkPlacement(Placement former, Placement placement, ClusterMetadata next) {
    List<Integer> hosts = placement.hosts();
    checkInvariant(
        placement.target().size() == Placement.REPLICA_COUNT
            && Set.copyOf(hosts).size() == hosts.size()
            && hosts.subList(0, Placement.REPLICA_COUNT).equals(placement.target()),
        "the hosts are distinct, and start with three target voters",
        placement);
    checkInvariant(
        hosts.stream().allMatch(nodeId -> next.findNode(nodeId) != null),
        "each host is a registered node",
        placement);
    checkInvariant(
        placement.target().equals(former.target()) || placement.epoch() == next.version(),
        "a new target has its metadata version as its epoch",
        placement);
    checkInvariant(
        hosts.containsAll(former.target()),
        "a voter remains a host until its move has ended",
        placement);
  }

  private static void checkIds(Catalog former, Catalog catalog) {
    checkInvariant(
        catalog.nextViewId() >= former.nextViewId()
            && catalog.nextStreamId() >= former.nextStreamId(),
        "the next view id and stream id never decrease",
        List.of(catalog.nextViewId(), catalog.nextStreamId()));
  }

  private static void checkJobs(ClusterMetadata base, ClusterMetadata next) {
    checkInvariant(
        next.getPartitionCount() == next.getSplit().getPartitionCount(),
        "the split agrees with the partition count",
        next.getSplit());
    if (next.getSplit().hasChildren() && next.getSplit().phase() != base.getSplit().phase()) {
      checkNoConflict(Kind.SPLIT, base);
    }
    ErasureProgress former = base.catalog().getErasureProgress();
    ErasureProgress progress = next.catalog().getErasureProgress();
    if (progress.batchId() > former.batchId()) {
      checkNoConflict(Kind.ERASURE_BATCH, base);
    }
    checkInvariant(
        areStepsOrdered(progress) || !areStepsOrdered(former),
        "an erasure is rewritten, rebuilt and purged in that order",
        progress);
  }

  private static boolean areStepsOrdered(ErasureProgress progress) {
    return progress.purgedId() <= progress.rebuiltId()
        && progress.rebuiltId() <= progress.rewrittenId()
        && progress.rewrittenId() <= progress.batchId();
  }

  private static void checkNoConflict(Kind kind, ClusterMetadata base) {
    String conflict = MaintenanceJob.findConflict(kind, base);
    checkInvariant(
        conflict == null, "no job starts beside one that blocks it", kind + ": " + conflict);
  }

  private static void checkInvariant(boolean holds, String invariant, Object subject) {
    if (!holds) {
      throw new IllegalStateException(
          "the delta breaks the invariant that %s: %s".formatted(invariant, subject));
    }
  }
}
