package io.freshpipe.bench.check;

/**
 * The result of one send of an event.
 *
 * @param offsets for an acknowledgment, the offset for each of the stream's key spaces
 */
@SuppressWarnings("ArrayRecordComponent") // Never modified or compared.
public record WriteOutcome(TrackedWrite write, Status status, long[] offsets, String error) {
  /** The write statuses of the public API. */
  public enum Status {
    ACCEPTED,
    DUPLICATE,
    /** A Kafka acknowledgment, which is either of the above and has no offsets. */
    ACKNOWLEDGED,
    REJECTED,
    UNKNOWN
  }

  public boolean isAcknowledged() {
    return status == Status.ACCEPTED || status == Status.DUPLICATE || status == Status.ACKNOWLEDGED;
  }
}
