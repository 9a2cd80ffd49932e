package io.freshpipe.core.log.partition;

import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.log.state.ResourceLimits;
import org.jspecify.annotations.Nullable;

/** Accounts for a replica's entries and ids in {@link ResourceLimits}, and limits its entries. */
final class LogMemory {
  private static final int MAX_TAIL_SEALS = 8;
  private static final long MAX_IDLE_UNACCOUNTED_BYTES = 2048;
  private static final long MIN_TAIL_LIMIT_BYTES = 32 << 20;

  private final RaftGroup group;
  private final PartitionHost host;
  private long accountedTailBytes;
  private long accountedIdBytes;

  LogMemory(RaftGroup group, PartitionHost host) {
    this.group = group;
    this.host = host;
  }

  long getTailBytes() {
    return group.getBytesBetween(0, group.getLastIndex());
  }

  void accountUsage(long tailBytes, long idBytes) {
    host.getLimits().addUsage(tailBytes - accountedTailBytes, idBytes - accountedIdBytes);
    accountedTailBytes = tailBytes;
    accountedIdBytes = idBytes;
  }

  /** Returns whether the accounted usage is close enough for the replica to become idle. */
  boolean isAccounted() {
    return getTailBytes() - accountedTailBytes < MAX_IDLE_UNACCOUNTED_BYTES;
  }

  boolean hasRoomForEntries() {
    return getTailBytes() <= getTailLimitBytes() && !host.getLimits().isExhausted();
  }

  boolean hasRoomForBackfill() {
    return host.getLimits().findExceededBackfillLimit() == null
        && getTailBytes() < getTailLimitBytes() / 2;
  }

  /** Returns why the replica admits no more writes, or null. */
  @Nullable String findExceededLimit() {
    if (host.getReplication().getWal().isLowOnSpace()) {
      return "the write-ahead log cannot allocate a file; the disk is slow or full";
    }
    return getTailBytes() > getTailLimitBytes() * ResourceLimits.LIVE_STOP_FRACTION
        ? "the partition's unsealed entries have reached their memory limit; the disk is slow or full"
        : host.getLimits().findExceededLiveLimit();
  }

  private long getTailLimitBytes() {
    return Math.max(
        MIN_TAIL_LIMIT_BYTES, host.getLimits().getTuning().sealBytes() * MAX_TAIL_SEALS);
  }
}
