package io.freshpipe.core.freshness;

import java.util.concurrent.TimeUnit;

/** The highest staleness bound that counts as fresh. */
public final class FreshnessBudget {
  public static final long MILLIS = 2000;
  public static final long NANOS = TimeUnit.MILLISECONDS.toNanos(MILLIS);

  private FreshnessBudget() {}
}
