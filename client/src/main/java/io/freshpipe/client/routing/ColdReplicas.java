package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.SECOND;

import io.freshpipe.client.KeyRead;
import io.freshpipe.protocol.message.ColdRanks;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The replicas that would answer a view slowly, by the {@link ColdRanks} in their nodes' answers.
 * They get its reads only while no other replica is as healthy and has spare capacity.
 */
final class ColdReplicas {
  /** A node that is cold at every rank gets a read after this time, which renews the mark. */
  private static final long LIFETIME_NANOS = SECOND;

  private final CoreContext context;
  private final Map<NodeView, Mark> marks = new HashMap<>();
  private long lastExpiry = Scheduler.DISTANT_PAST;

  private record NodeView(int nodeId, String view, int version) {}

  private record Mark(int rankMask, long expiresAt) {}

  ColdReplicas(CoreContext context) {
    this.context = context;
  }

  void recordAnswer(int nodeId, KeyRead read, int rankMask, long now) {
    if (now >= lastExpiry) {
      marks.clear();
    }
    // A warm answer may come from another shard of the node, so it removes no mark.
    if (rankMask != ColdRanks.NONE) {
      lastExpiry = now + LIFETIME_NANOS;
      marks.put(new NodeView(nodeId, read.view(), read.version()), new Mark(rankMask, lastExpiry));
    }
  }

  /** Returns the warm ones of {@code candidates}, or all if none of those has spare capacity. */
  List<Integer> preferWarm(List<Integer> candidates, KeyRead read, int partition, long now) {
    if (now >= lastExpiry) {
      return candidates;
    }
    List<Integer> warmIds =
        candidates.stream().filter(nodeId -> !isCold(nodeId, read, partition, now)).toList();
    return warmIds.stream().allMatch(nodeId -> context.pool().getEndpoint(nodeId).isSaturated(now))
        ? candidates
        : warmIds;
  }

  boolean areAllCold(Collection<Integer> nodeIds, KeyRead read, int partition, long now) {
    return now < lastExpiry
        && nodeIds.stream().allMatch(nodeId -> isCold(nodeId, read, partition, now));
  }

  private boolean isCold(int nodeId, KeyRead read, int partition, long now) {
    Mark mark = marks.get(new NodeView(nodeId, read.view(), read.version()));
    int rank = context.routing().getReadReplicas(partition).indexOf(nodeId);
    return mark != null
        && now < mark.expiresAt()
        && rank >= 0
        && ColdRanks.containsRank(mark.rankMask(), rank);
  }
}
