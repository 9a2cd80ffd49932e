package io.freshpipe.protocol.catalog;

import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Records that a stream's retention was extended. The events that had expired by then stay expired.
 *
 * @param startTime the oldest event time that the last extension made the stream accept
 * @param formerMillis the retention before each extension
 * @param expiredRecords null if no extension has lowered the horizon past stored records, and in a
 *     client's catalog
 */
public record RetentionGrowth(
    long startTime, List<Long> formerMillis, @Nullable ExpiredRecords expiredRecords) {
  public RetentionGrowth(long startTime, List<Long> formerMillis) {
    this(startTime, formerMillis, null);
  }

  /**
   * Returns how much of {@code retentionMillis} is in effect. Wrong clocks cannot make that less
   * than it ever was.
   */
  long limitRetention(long retentionMillis, long timeMillis) {
    return Math.min(
        retentionMillis, Math.max(timeMillis - startTime, Collections.min(formerMillis)));
  }
}
