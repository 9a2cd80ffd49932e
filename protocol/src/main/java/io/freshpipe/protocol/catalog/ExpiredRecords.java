package io.freshpipe.protocol.catalog;

import java.util.List;
import java.util.stream.Stream;

/**
 * The records that had expired when their stream's retention was extended. Replicas delete them at
 * different times, so readers skip them. A record that is appended later, with the same event time,
 * is not one of them.
 *
 * @param ranges one for each extension that lowered the retention horizon
 */
public record ExpiredRecords(List<Range> ranges) {
  public static final ExpiredRecords NONE = new ExpiredRecords(List.of());

  /**
   * The records before the event time {@code endTime} that were appended before {@code
   * logAppendEndTime}. Both are whole seconds, so all copies of an event are on one side.
   */
  public record Range(long endTime, long logAppendEndTime) {}

  public ExpiredRecords withRange(Range range) {
    return new ExpiredRecords(Stream.concat(ranges.stream(), Stream.of(range)).toList());
  }

  public boolean containsRecord(long eventTime, long logAppendTime) {
    return logAppendTime < findMinLogAppendTime(eventTime);
  }

  /** Returns the log append time from which a record with {@code eventTime} has not expired. */
  public long findMinLogAppendTime(long eventTime) {
    long minTime = Long.MIN_VALUE;
    for (int i = 0; i < ranges.size(); i++) {
      if (eventTime < ranges.get(i).endTime()) {
        minTime = Math.max(minTime, ranges.get(i).logAppendEndTime());
      }
    }
    return minTime;
  }

  /** Returns the event time from which no record is contained. */
  public long computeEndTime() {
    long endTime = Long.MIN_VALUE;
    for (Range range : ranges) {
      endTime = Math.max(endTime, range.endTime());
    }
    return endTime;
  }
}
