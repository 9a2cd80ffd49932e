package io.freshpipe.core.base.freshness;

import java.util.concurrent.TimeUnit;

/** The highest staleness bound that counts as fresh. */
public final class FreshnessBudget {
  public static final long MILLIS = 2000;
  public static final long NANOS = TimeUnit.MILLISECONDS.toNanos(MILLIS);

  /** The highest age of a proof whose answers can be fresh, since two clocks count that age. */
  public static final long MAX_PROOF_AGE_NANOS = NANOS / 2;

  public static final long MAX_PROOF_AGE_MILLIS =
      TimeUnit.NANOSECONDS.toMillis(MAX_PROOF_AGE_NANOS);

  private FreshnessBudget() {}
}
