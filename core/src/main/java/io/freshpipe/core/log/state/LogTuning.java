package io.freshpipe.core.log.state;

import io.freshpipe.core.storage.rowstore.MergeTuning;
import java.util.concurrent.TimeUnit;

/**
 * When a partition's log is sealed into history, and its rows are merged. The simulator uses tiny
 * values, so that short runs reach every state.
 *
 * @param sealBytes the size of unsealed entries that starts a seal
 * @param sealAgeNanos the age of unsealed entries that starts a seal
 * @param minCopiedRecords the fewest folded records for which a replica copies a peer's unfinished
 *     base
 * @param maxAppendBytes the size of entries after which a leader ends an append
 */
public record LogTuning(
    long sealBytes, long sealAgeNanos, long minCopiedRecords, long maxAppendBytes) {
  public static final LogTuning DEFAULT =
      new LogTuning(4 << 20, TimeUnit.SECONDS.toNanos(60), 250_000);

  /** Uses appends of 1 MiB. */
  public LogTuning(long sealBytes, long sealAgeNanos, long minCopiedRecords) {
    this(sealBytes, sealAgeNanos, minCopiedRecords, 1 << 20);
  }

  /** Returns how often a complete replica maintains its history and ids: by default, 0.4 s. */
  public long getMaintenanceNanos() {
    return sealAgeNanos / 150;
  }

  /** Returns the fewest offsets of a segment that followers copy from their leader. */
  public long getMinSharedRecords() {
    return sealBytes / 1024;
  }

  /** Returns the tuning of merges, whose limits are multiples of those of seals. */
  public MergeTuning deriveMergeTuning(int maxMergeCount) {
    return new MergeTuning(10 * sealAgeNanos, 2 * sealBytes, 8 * sealBytes, maxMergeCount);
  }
}
