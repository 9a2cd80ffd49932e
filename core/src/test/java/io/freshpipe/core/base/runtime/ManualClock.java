package io.freshpipe.core.base.runtime;

/** A clock that a test advances. */
public final class ManualClock implements NodeClock {
  private long nowNanos = 1;
  private long wallOriginMillis = 1_799_323_200_000L;

  public void advanceMillis(long millis) {
    advanceNanos(millis * 1_000_000);
  }

  public void advanceNanos(long nanos) {
    nowNanos += nanos;
  }

  public void stepWallClock(long millis) {
    wallOriginMillis += millis;
  }

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  @Override
  public long getWallMillis() {
    return wallOriginMillis + nowNanos / 1_000_000;
  }
}
