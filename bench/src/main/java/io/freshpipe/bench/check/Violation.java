package io.freshpipe.bench.check;

/** A broken promise, with the observations that show it. */
public record Violation(Kind kind, String detail) {
  /** What was broken. */
  public enum Kind {
    LOST_WRITE,
    DOUBLE_COUNT,
    FALSE_BOUND,
    /**
     * An answer lacks an event whose {@code event_time} its bound covers through a declared source.
     */
    FALSE_EVENT_TIME_BOUND,
    FALSELY_FRESH,
    BACKWARD_READ,
    WRITE_ORDER,
    /** A {@code before_write} answer is not at the offset just before its event. */
    WRONG_POSITION,
    WRONG_VALUE,
    /** A training row differs from the answer of its decision. */
    WRONG_TRAINING_ROW,
    VALID_EVENT_REJECTED,
    /** A key or version could not be read back, so its writes are not shown to be kept. */
    UNREADABLE,
    REPLAY_FAILED
  }

  @Override
  public String toString() {
    return kind + ": " + detail;
  }
}
