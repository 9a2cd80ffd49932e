package io.freshpipe.protocol.message;

import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * The parts of a metadata version. The low 32 bits count the changes. The high bits are the restore
 * epoch: the minute since the Unix epoch at which the cluster was last restored from a backup, or
 * 0. Nodes of different epochs refuse each other.
 */
public final class MetadataVersions {
  private static final int SEQUENCE_BITS = 32;

  private MetadataVersions() {}

  public static long getSequence(long version) {
    return version & ((1L << SEQUENCE_BITS) - 1);
  }

  public static int getRestoreEpoch(long version) {
    return (int) (version >>> SEQUENCE_BITS);
  }

  public static long withRestoreEpoch(long version, int restoreEpoch) {
    return ((long) restoreEpoch << SEQUENCE_BITS) | getSequence(version);
  }

  public static int toRestoreEpoch(Instant restoreTime) {
    return Math.toIntExact(TimeUnit.SECONDS.toMinutes(restoreTime.getEpochSecond()));
  }

  /** Returns the time of the last restore before {@code version}, if there was one. */
  public static Optional<Instant> findRestoreTime(long version) {
    int epoch = getRestoreEpoch(version);
    return epoch == 0
        ? Optional.empty()
        : Optional.of(Instant.ofEpochSecond(TimeUnit.MINUTES.toSeconds(epoch)));
  }
}
