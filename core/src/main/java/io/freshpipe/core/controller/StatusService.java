package io.freshpipe.core.controller;

import io.freshpipe.core.base.runtime.TaskExecutor;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.controller.ControlMessage.StatusReply;
import io.freshpipe.core.controller.ControlMessage.StatusRequest;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.report.ClusterStatus;
import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers status requests on the metadata leader. The nodes and partitions of a large cluster take
 * up to 100 ms to list and encode, so a worker does that, and the result is reused for a while.
 */
final class StatusService {
  private static final int MAX_INLINE_PARTITION_COUNT = 500;
  private static final long REUSE_PER_PARTITION_NANOS = TimeUnit.MICROSECONDS.toNanos(50);

  private final ControlChannel channel;
  private final TaskExecutor executor;
  private final NodeTracker tracker;
  private final ReplayProgress progress;
  private final Function<ClusterMetadata, @Nullable String> problemFinder;
  private final TopologyManager topologyManager;
  private final Map<ClusterStatus.Detail, CachedTopology> topologies =
      new EnumMap<>(ClusterStatus.Detail.class);

  private static final class CachedTopology {
    // The sender of each request that waits for the running task, by request id.
    final Map<Long, Integer> waitingSenderIds = new LinkedHashMap<>();
    ByteBuffer encoding = ByteBuffer.allocate(0);
    long version;
    long expiryNanos;
  }

  StatusService(
      ControlChannel channel,
      TaskExecutor executor,
      NodeTracker tracker,
      ReplayProgress progress,
      Function<ClusterMetadata, @Nullable String> problemFinder,
      TopologyManager topologyManager) {
    this.topologyManager = topologyManager;
    this.problemFinder = problemFinder;
    this.channel = channel;
    this.executor = executor;
    this.tracker = tracker;
    this.progress = progress;
  }

  /** Runs work that is proportional to the partition count, on a worker if there are many. */
  static <T> void runTopologyTask(
      TaskExecutor executor, int partitionCount, Supplier<T> work, Consumer<T> callback) {
    if (partitionCount <= MAX_INLINE_PARTITION_COUNT) {
      callback.accept(work.get());
    } else {
      executor.submitTask(
          WorkClass.RECOVERY,
          ClusterMetadata.METADATA_GROUP,
          work::get,
          callback,
          failure -> {
            throw new IllegalStateException("processing the cluster status failed", failure);
          });
    }
  }

  void answerRequest(int senderId, StatusRequest request, ClusterMetadata metadata, long nowNanos) {
    CachedTopology cached = topologies.computeIfAbsent(request.detail(), _ -> new CachedTopology());
    if (request.detail() == ClusterStatus.Detail.VIEWS) {
      sendReply(senderId, request.requestId(), metadata, null);
    } else if (cached.version == metadata.version() && nowNanos < cached.expiryNanos) {
      sendReply(senderId, request.requestId(), metadata, cached.encoding);
    } else {
      boolean isRunning = !cached.waitingSenderIds.isEmpty();
      cached.waitingSenderIds.put(request.requestId(), senderId);
      if (!isRunning) {
        encodeTopology(cached, request.detail(), metadata, nowNanos);
      }
    }
  }

  private void encodeTopology(
      CachedTopology cached, ClusterStatus.Detail detail, ClusterMetadata metadata, long nowNanos) {
    Map<Integer, IndexedReport> reports = new TreeMap<>(tracker.getReports());
    runTopologyTask(
        executor,
        metadata.getPartitionCount(),
        () ->
            ControlMessageCodec.encodeTopology(
                StatusBuilder.buildTopology(metadata, reports).selectDetail(detail)),
        encoded -> {
          cached.encoding = encoded;
          cached.version = metadata.version();
          cached.expiryNanos = nowNanos + metadata.getPartitionCount() * REUSE_PER_PARTITION_NANOS;
          cached.waitingSenderIds.forEach(
              (requestId, senderId) -> sendReply(senderId, requestId, metadata, encoded));
          cached.waitingSenderIds.clear();
        });
  }

  private void sendReply(
      int senderId, long requestId, ClusterMetadata metadata, @Nullable ByteBuffer encoded) {
    ClusterStatus summary =
        StatusBuilder.buildSummary(
            metadata,
            tracker.getReports(),
            progress,
            channel.getNodeId(),
            null,
            problemFinder.apply(metadata),
            topologyManager.getPlacementProblem());
    channel.sendMessage(senderId, new StatusReply(requestId, summary, encoded));
  }
}
