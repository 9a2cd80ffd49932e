package io.freshpipe.server.network;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.util.concurrent.Ticker;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Keeps a minimum time between two wake-ups of an event loop. A loop with no due work sleeps for
 * the rest of that time before it waits for its sockets. No sender has to wake it then, and one
 * poll takes all frames that have arrived. Timers are not delayed.
 */
final class PacedIoHandler implements IoHandler {
  /** A shorter sleep costs more than the wake-ups that it saves. */
  private static final long MIN_SLEEP_NANOS = 100_000;

  private final IoHandler delegate;
  private final LongSupplier pollIntervalNanos;
  private long wakeUpNanos;

  PacedIoHandler(IoHandler delegate, LongSupplier pollIntervalNanos) {
    this.delegate = delegate;
    this.pollIntervalNanos = pollIntervalNanos;
  }

  @Override
  public int run(IoHandlerContext context) {
    long intervalNanos = pollIntervalNanos.getAsLong();
    if (intervalNanos == 0 || !context.canBlock()) {
      return delegate.run(context);
    }
    long nowNanos = Ticker.systemTicker().nanoTime();
    long timerDelayNanos = context.delayNanos(nowNanos);
    if (timerDelayNanos == 0) {
      return delegate.run(context);
    }
    long sleepNanos = Math.min(wakeUpNanos + intervalNanos - nowNanos, timerDelayNanos);
    if (sleepNanos >= MIN_SLEEP_NANOS) {
      LockSupport.parkNanos(sleepNanos);
    }
    int eventCount = delegate.run(context);
    wakeUpNanos = Ticker.systemTicker().nanoTime();
    return eventCount;
  }

  @Override
  public void initialize() {
    delegate.initialize();
  }

  @Override
  public void prepareToDestroy() {
    delegate.prepareToDestroy();
  }

  @Override
  public void destroy() {
    delegate.destroy();
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return delegate.register(handle);
  }

  @Override
  public void wakeup() {
    delegate.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return delegate.isCompatible(handleType);
  }
}
