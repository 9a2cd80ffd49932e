package io.freshpipe.core.node;

import io.freshpipe.core.control.ClusterMetadata;
import io.freshpipe.core.control.NodeEntry;
import io.freshpipe.core.raft.FrameStamp;
import io.freshpipe.protocol.message.ClockBaselines;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The intervals in which this node had no frame from another machine. If the machines were
 * suspended in turn then, no comparison of their clocks shows a loss. A peer's clock ran while this
 * one was stopped, so its elapsed time is the most that this one can have lost.
 */
final class ContactGaps {
  /** Exceeds the interval at which claims are repeated, so that an idle link has no gaps. */
  private static final long MIN_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private static final int MAX_GAP_COUNT = 64;

  private final ShardContext context;
  private final NavigableMap<Long, Long> maxLossesByEndNanos = new TreeMap<>();
  private List<Integer> colocatedIds = List.of();
  private long contactNanos;

  ContactGaps(ShardContext context) {
    this.context = context;
    contactNanos = context.getNowNanos();
  }

  void selectPeers(ClusterMetadata metadata) {
    NodeEntry own = metadata.findNode(context.getNodeId());
    List<Integer> nodeIds =
        metadata.nodes().stream()
            .filter(node -> own != null && node.info().machine().equals(own.info().machine()))
            .map(NodeEntry::id)
            .toList();
    // Clones of a virtual machine can have one name.
    colocatedIds = nodeIds.size() == metadata.nodes().size() ? List.of() : nodeIds;
  }

  /** Returns the most time that this clock can have lost in a gap that the frame ends, or 0. */
  long recordFrame(FrameStamp stamp, @Nullable FrameStamp previous) {
    if (colocatedIds.contains(stamp.senderId())) {
      return 0;
    }
    if (stamp.receivedNanos() - contactNanos <= MIN_GAP_NANOS) {
      // A peer that has just returned may have lost as much time as this node.
      if (previous != null
          && previous.receivedNanos() <= contactNanos
          && stamp.receivedNanos() - previous.receivedNanos() <= MIN_GAP_NANOS) {
        contactNanos = stamp.receivedNanos();
      }
      return 0;
    }

    List<ClockBaselines.Peer> baselines =
        context.getNetwork().listReadingsBefore(List.of(stamp.senderId()), contactNanos + 1);
    contactNanos = stamp.receivedNanos();
    if (baselines.isEmpty()) {
      return 0;
    }
    long lossNanos = stamp.senderNanos() - baselines.getFirst().clockNanos();
    maxLossesByEndNanos.put(contactNanos, lossNanos);
    if (maxLossesByEndNanos.size() > MAX_GAP_COUNT) {
      long oldestLossNanos = maxLossesByEndNanos.pollFirstEntry().getValue();
      maxLossesByEndNanos.merge(maxLossesByEndNanos.firstKey(), oldestLossNanos, Long::sum);
    }
    return lossNanos;
  }

  /** Returns the most time that this clock can have lost in the gaps since {@code readingNanos}. */
  long sumLossesSince(long readingNanos) {
    return maxLossesByEndNanos.tailMap(readingNanos, true).values().stream().reduce(0L, Long::sum);
  }
}
