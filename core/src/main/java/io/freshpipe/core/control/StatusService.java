package io.freshpipe.core.control;

import io.freshpipe.core.control.ControlMessage.StatusReply;
import io.freshpipe.core.control.ControlMessage.StatusRequest;
import io.freshpipe.core.runtime.TaskExecutor;
import io.freshpipe.core.runtime.WorkClass;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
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
  // The sender of each request that waits for the running task, by request id.
  private final Map<Long, Integer> waitingSenderIds = new LinkedHashMap<>();
  private ByteBuffer topology = ByteBuffer.allocate(0);
  private long topologyVersion;
  private long topologyExpiryNanos;

  StatusService(
      ControlChannel channel, TaskExecutor executor, NodeTracker tracker, ReplayProgress progress) {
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
    if (!request.includesTopology()) {
      sendReply(senderId, request.requestId(), metadata, null);
    } else if (topologyVersion == metadata.version() && nowNanos < topologyExpiryNanos) {
      sendReply(senderId, request.requestId(), metadata, topology);
    } else {
      boolean isRunning = !waitingSenderIds.isEmpty();
      waitingSenderIds.put(request.requestId(), senderId);
      if (!isRunning) {
        encodeTopology(metadata, nowNanos);
      }
    }
  }

  private void encodeTopology(ClusterMetadata metadata, long nowNanos) {
    Map<Integer, IndexedReport> reports = new TreeMap<>(tracker.getReports());
    runTopologyTask(
        executor,
        metadata.getPartitionCount(),
        () -> ControlMessageCodec.encodeTopology(StatusBuilder.buildTopology(metadata, reports)),
        encoded -> {
          topology = encoded;
          topologyVersion = metadata.version();
          topologyExpiryNanos = nowNanos + metadata.getPartitionCount() * REUSE_PER_PARTITION_NANOS;
          waitingSenderIds.forEach(
              (requestId, senderId) -> sendReply(senderId, requestId, metadata, encoded));
          waitingSenderIds.clear();
        });
  }

  private void sendReply(
      int senderId, long requestId, ClusterMetadata metadata, @Nullable ByteBuffer encoded) {
    ClusterStatus summary =
        StatusBuilder.buildSummary(
            metadata, tracker.getReports(), progress, channel.getNodeId(), null);
    channel.sendMessage(senderId, new StatusReply(requestId, summary, encoded));
  }
}
