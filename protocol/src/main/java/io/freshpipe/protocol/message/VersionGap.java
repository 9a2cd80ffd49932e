package io.freshpipe.protocol.message;

import java.time.Instant;
import java.util.List;

/**
 * Sequences of {@link MetadataVersions} that a cluster has skipped, from {@code first} through
 * {@code last}. After a restart, a metadata leader raises the sequence to the current time in
 * seconds. A cluster that starts from a backup thus skips every version that it had after the
 * backup, so a version in a gap reveals a restore, even one that was not marked.
 */
public record VersionGap(long first, long last) {
  /** Lower sequences are taken to precede all gaps. */
  public static final long MIN_TIME_SEQUENCE = 1 << 24;

  private static final long ORIGIN_SECONDS = Instant.parse("2020-01-01T00:00:00Z").getEpochSecond();

  /** Converts a time, and leaves half of the sequences unused however wrong the clock is. */
  public static long toSequence(long timeMillis) {
    return Math.min(timeMillis / 1000 - ORIGIN_SECONDS, Integer.MAX_VALUE);
  }

  /** Returns whether the sequence of {@code version} is in one of the ascending {@code gaps}. */
  public static boolean isSkipped(List<VersionGap> gaps, long version) {
    long sequence = MetadataVersions.getSequence(version);
    for (int i = gaps.size() - 1; i >= 0 && sequence <= gaps.get(i).last(); i--) {
      if (sequence >= gaps.get(i).first()) {
        return true;
      }
    }
    return false;
  }
}
