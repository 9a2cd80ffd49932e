package io.freshpipe.core.admission;

/** A job's own limit, besides the node's allowance. Workers call it. */
public interface JobThrottle {
  /** Returns 0 if the job may run a slice, else how long to wait. */
  long computeWaitNanos(long nowNanos);
}
