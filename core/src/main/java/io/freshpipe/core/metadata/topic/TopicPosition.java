package io.freshpipe.core.metadata.topic;

import java.util.Comparator;

/**
 * How far a Kafka partition is stored: the events of all records below {@code offset} are
 * acknowledged.
 *
 * @param leaderEpoch that of the record before {@code offset}, or of a leader that had that offset;
 *     or -1. It reveals a truncation.
 * @param resetCount how often the offset was moved because Kafka no longer had it
 * @param expiredCount the records below {@code offset} that were past the stream's retention
 * @param minSendTime Kafka acknowledged no record that is yet to be stored before this cluster
 *     time; or 0
 */
public record TopicPosition(
    long offset, int leaderEpoch, int resetCount, long expiredCount, long minSendTime)
    implements Comparable<TopicPosition> {
  public static final int NO_EPOCH = -1;

  private static final Comparator<TopicPosition> ORDER =
      Comparator.comparingInt(TopicPosition::resetCount).thenComparingLong(TopicPosition::offset);

  public TopicPosition(long offset, int leaderEpoch, int resetCount, long expiredCount) {
    this(offset, leaderEpoch, resetCount, expiredCount, 0);
  }

  public static TopicPosition min(TopicPosition first, TopicPosition second) {
    return first.compareTo(second) <= 0 ? first : second;
  }

  /** Returns this position with {@code epoch}, unless it has one. */
  public TopicPosition withDefaultEpoch(int epoch) {
    return leaderEpoch == NO_EPOCH
        ? new TopicPosition(offset, epoch, resetCount, expiredCount, minSendTime)
        : this;
  }

  public TopicPosition raiseMinSendTime(long timeMillis) {
    return new TopicPosition(
        offset, leaderEpoch, resetCount, expiredCount, Math.max(minSendTime, timeMillis));
  }

  @Override
  public int compareTo(TopicPosition other) {
    return ORDER.compare(this, other);
  }
}
