package io.freshpipe.core.base.runtime;

/** A node's clocks. Any thread may read them. */
public interface NodeClock {
  /** Returns a positive reading that never decreases. Its origin is private to one incarnation. */
  long getMonotonicNanos();

  /** Returns the local wall clock, which may be wrong and may jump. */
  long getWallMillis();

  /** Returns the calling thread's CPU time. Only differences on one thread have a meaning. */
  default long getThreadCpuNanos() {
    return getMonotonicNanos();
  }

  /**
   * Returns the time in which the calling thread has run or waited for a CPU, steal time included,
   * or 0 if not known. Only differences on one thread have a meaning.
   */
  default long getThreadAwakeNanos() {
    return 0;
  }

  /** Returns the recently used share of the CPU quota or else of the machine, or 0 if not known. */
  default double getCpuLoad() {
    return 0;
  }
}
