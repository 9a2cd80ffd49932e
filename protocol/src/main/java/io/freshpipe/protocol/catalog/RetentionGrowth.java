package io.freshpipe.protocol.catalog;

import java.util.Collections;
import java.util.List;

/**
 * Records that a stream's retention was extended. The events that had expired by then stay expired.
 *
 * @param startTime the oldest event time that was retained at the last extension, or the start of
 *     the new retention if no event had expired
 * @param formerMillis the retention before each extension
 */
public record RetentionGrowth(long startTime, List<Long> formerMillis) {
  /**
   * Returns how much of {@code retentionMillis} is in effect. Wrong clocks cannot make that less
   * than it ever was.
   */
  long limitRetention(long retentionMillis, long timeMillis) {
    return Math.min(
        retentionMillis, Math.max(timeMillis - startTime, Collections.min(formerMillis)));
  }
}
