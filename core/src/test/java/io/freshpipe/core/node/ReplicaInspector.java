package io.freshpipe.core.node;

import io.freshpipe.core.base.freshness.Watermark;
import io.freshpipe.core.metadata.report.NodeReport;
import java.util.Map;

/** Shows tests a replica's state without running its stages. */
public final class ReplicaInspector {
  private ReplicaInspector() {}

  /** Returns null if the node has no replica of {@code partition}. */
  public static Watermark findLogWatermark(Node node, int partition) {
    Replica replica =
        NodeInspector.getOwner(node, partition).getReplicaSet().findReplica(partition);
    return replica == null ? null : replica.getLog().getMark().watermark();
  }

  public static NodeReport.Replica createReport(Node node, int partition) {
    return NodeInspector.getOwner(node, partition)
        .getReplicaSet()
        .findReplica(partition)
        .createReport(NodeInspector.getOwner(node, partition).getContext().getNowNanos(), Map.of());
  }
}
