package io.freshpipe.server.network;

/** The work that a {@link NodeLoop} runs between callbacks. Deadlines are monotonic times. */
public interface DutyCycle {
  /** Runs a slice of all work that is due, and returns the deadline of the next. */
  long runCycle();

  /** Runs only the work on which decisions wait. */
  default void runUrgentWork() {}

  /** Returns when {@link #runUrgentWork} is due. */
  default long getUrgentDeadlineNanos() {
    return Long.MAX_VALUE;
  }
}
