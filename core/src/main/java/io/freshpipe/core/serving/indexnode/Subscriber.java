package io.freshpipe.core.serving.indexnode;

import io.freshpipe.core.base.freshness.Watermark;
import io.freshpipe.core.base.runtime.ShardId;
import io.freshpipe.core.consensus.raft.FrameStamp;
import io.freshpipe.core.serving.processor.ProjectionWorkers;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A replica node's knowledge of one incarnation of an index node: its clock readings, which are
 * claims to prove, and its delay, which is its share of the slack.
 */
final class Subscriber {
  private static final int MAX_CLAIM_COUNT = 4096;

  private final int nodeId;
  private final ProjectionWorkers workers;
  // The index node's clock readings, by this node's reading at their receipt.
  private final TreeMap<Long, Long> claims = new TreeMap<>();
  private final Map<Integer, Subscription> subscriptions = new TreeMap<>();
  private long receivedNanos;
  private final Map<ShardId, DelayReport> reportsByShard = new HashMap<>();

  private record DelayReport(long delayNanos, long receivedNanos) {}

  Subscriber(int nodeId, ServingHost host) {
    this.nodeId = nodeId;
    // A result is sent at once, so a task starts only while the link has space.
    workers =
        host.getProjectionWorkers()
            .withStartCondition(() -> host.getNetwork().canSendEntries(nodeId));
  }

  ProjectionWorkers getWorkers() {
    return workers;
  }

  int getNodeId() {
    return nodeId;
  }

  @Nullable Subscription findSubscription(int partition) {
    return subscriptions.get(partition);
  }

  void putSubscription(int partition, Subscription subscription) {
    Subscription previous = subscriptions.put(partition, subscription);
    if (previous != null) {
      previous.end();
    }
  }

  void removeSubscriptions(IntPredicate isPartitionSelected) {
    for (int partition : List.copyOf(subscriptions.keySet())) {
      if (isPartitionSelected.test(partition)) {
        Objects.requireNonNull(subscriptions.remove(partition)).end();
      }
    }
  }

  void addClaim(FrameStamp stamp) {
    receivedNanos = stamp.receivedNanos();
    claims.put(stamp.receivedNanos(), stamp.senderNanos());
    if (claims.size() > MAX_CLAIM_COUNT) {
      claims.pollFirstEntry();
    }
  }

  /**
   * Moves a watermark to the index node's clock. A reading that arrived before the proof instant
   * was also taken before it, so the watermark covers every event accepted before that reading.
   */
  Watermark translateWatermark(Watermark watermark) {
    Map.Entry<Long, Long> claim =
        watermark.hasProof() ? claims.lowerEntry(watermark.proofNanos()) : null;
    return new Watermark(
        watermark.offset(),
        watermark.logAppendTime(),
        claim == null ? Watermark.NO_PROOF : claim.getValue());
  }

  void setReportedDelay(ShardId shard, long delayNanos) {
    reportsByShard.put(shard, new DelayReport(delayNanos, receivedNanos));
  }

  /** A shard whose unsubscription was lost would otherwise take all slack while another reports. */
  void removeShardsSilentSince(long sinceNanos) {
    for (var report : List.copyOf(reportsByShard.entrySet())) {
      if (report.getValue().receivedNanos() < sinceNanos) {
        removeSubscriptions(report.getKey()::ownsGroup);
        reportsByShard.remove(report.getKey());
      }
    }
  }

  long getSilenceNanos(long nowNanos) {
    return nowNanos - receivedNanos;
  }

  /** Returns the index node's delay. Silence counts in full, since it is never progress. */
  long computeDelayNanos(long nowNanos) {
    long worstNanos = subscriptions.isEmpty() ? 0 : getSilenceNanos(nowNanos);
    for (Map.Entry<ShardId, DelayReport> entry : reportsByShard.entrySet()) {
      if (subscriptions.keySet().stream().anyMatch(entry.getKey()::ownsGroup)) {
        DelayReport report = entry.getValue();
        worstNanos = Math.max(worstNanos, report.delayNanos() + nowNanos - report.receivedNanos());
      }
    }
    return worstNanos;
  }
}
