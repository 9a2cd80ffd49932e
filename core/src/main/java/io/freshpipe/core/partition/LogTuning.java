package io.freshpipe.core.partition;

import java.util.concurrent.TimeUnit;

/**
 * When a partition's log is sealed into history, and its views are checkpointed. The simulator uses
 * tiny values, so that short runs reach every state.
 *
 * @param sealBytes the size of unsealed entries that starts a seal
 * @param sealAgeNanos the age of unsealed entries that starts a seal
 * @param minCheckpointRecords the fewest folded records that are worth a checkpoint
 * @param maxAppendBytes the size of entries after which a leader ends an append
 */
public record LogTuning(
    long sealBytes, long sealAgeNanos, long minCheckpointRecords, long maxAppendBytes) {
  public static final LogTuning DEFAULT =
      new LogTuning(4 << 20, TimeUnit.SECONDS.toNanos(60), 250_000);

  /** Uses appends of 1 MiB. */
  public LogTuning(long sealBytes, long sealAgeNanos, long minCheckpointRecords) {
    this(sealBytes, sealAgeNanos, minCheckpointRecords, 1 << 20);
  }
}
