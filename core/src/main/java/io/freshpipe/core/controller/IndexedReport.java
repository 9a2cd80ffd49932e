package io.freshpipe.core.controller;

import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.report.NodeReport;
import io.freshpipe.core.metadata.report.PurgeReport;
import io.freshpipe.protocol.catalog.ErasedEvents;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A {@link NodeReport} with lookups by partition and view. */
final class IndexedReport {
  private final NodeReport report;
  private final Map<Integer, NodeReport.Replica> replicas = new HashMap<>();
  private final Map<Integer, NodeReport.View> views = new HashMap<>();
  private final Set<Long> servedViewPartitions = new HashSet<>();
  private final List<NodeReport.Replica> replicasWithFailedEvents;
  private final List<ErasedEvents> erasedEvents;

  IndexedReport(NodeReport report) {
    this.report = report;
    replicasWithFailedEvents =
        report.replicas().stream()
            .filter(replica -> !replica.failedEventCounts().isEmpty())
            .toList();
    erasedEvents =
        report.replicas().stream().flatMap(replica -> replica.erasedEvents().stream()).toList();
    report.replicas().forEach(replica -> replicas.put(replica.partition(), replica));
    for (NodeReport.View view : report.views()) {
      views.put(view.viewId(), view);
      for (NodeReport.ViewPartition partition : view.partitions()) {
        if (partition.serving()) {
          servedViewPartitions.add(computeKey(view.viewId(), partition.partition()));
        }
      }
    }
  }

  /** Returns, for each partition, the highest {@code quantity} of any of its replicas, or 0. */
  static long[] collectMaxima(
      Collection<IndexedReport> reports,
      int partitionCount,
      ToLongFunction<NodeReport.Replica> quantity) {
    long[] maxima = new long[partitionCount];
    for (IndexedReport report : reports) {
      for (NodeReport.Replica replica : report.getReport().replicas()) {
        int partition = replica.partition();
        if (partition >= 0 && partition < partitionCount) {
          maxima[partition] = Math.max(maxima[partition], quantity.applyAsLong(replica));
        }
      }
    }
    return maxima;
  }

  /** Returns the size of the node's history of {@code partition}, or 0 if it has no replica. */
  long getHistoryBytes(int partition) {
    NodeReport.Replica replica = replicas.get(partition);
    return replica == null ? 0 : replica.historyBytes();
  }

  List<NodeReport.Replica> getReplicasWithFailedEvents() {
    return replicasWithFailedEvents;
  }

  List<ErasedEvents> getErasedEvents() {
    return erasedEvents;
  }

  /** Returns whether no file of the node has a key of the erasures through {@code erasureId}. */
  boolean hasPurgedErasure(long erasureId) {
    PurgeReport purge = report.health().purge();
    return purge == null
        || (purge.erasureId() >= erasureId
            && report.replicas().stream()
                .allMatch(
                    replica -> replica.partition() < 0 || replica.purgedErasureId() >= erasureId));
  }

  NodeReport getReport() {
    return report;
  }

  NodeReport.@Nullable Replica findReplica(int partition) {
    return replicas.get(partition);
  }

  NodeReport.@Nullable View findView(int viewId) {
    return views.get(viewId);
  }

  boolean isViewServed(int viewId, int partition) {
    return servedViewPartitions.contains(computeKey(viewId, partition));
  }

  private static long computeKey(int viewId, int partition) {
    return (long) viewId * ClusterMetadata.MAX_PARTITION_COUNT + partition;
  }
}
