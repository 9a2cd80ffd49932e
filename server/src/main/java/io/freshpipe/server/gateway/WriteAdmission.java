package io.freshpipe.server.gateway;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.KeyListener;
import io.freshpipe.client.WriteOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * Limits the bytes of large write requests in progress. An overload over HTTP then waits as raw
 * bodies, and is refused at no cost. Thread-safe.
 *
 * <p>Waiting requests start in order of virtual finish time, as in fair queueing. A connection has
 * one request at a time, so connections get similar bytes whatever their batch sizes.
 */
public final class WriteAdmission {
  /** A write was not admitted in time, and did not run. */
  public static final class CapacityException extends RuntimeException {
    private static final long serialVersionUID = 1;

    CapacityException(String message) {
      super(message, null, false, false);
    }
  }

  private static final int MAX_UNQUEUED_BYTES = 32 << 10;

  /**
   * A replica's event loop may get all of these records in one step, which must end well within the
   * election timeout (journal/drills-on-separate-machines.md).
   */
  private static final int DEFAULT_MAX_ACTIVE_BYTES =
      Math.min(2 << 20, Runtime.getRuntime().availableProcessors() * (256 << 10));

  private final long maxActiveBytes;
  private final Duration maxWait;
  private final PriorityQueue<Waiter> waiters =
      new PriorityQueue<>(Comparator.comparingLong(Waiter::virtualFinishTime));
  private long activeBytes;
  // The bytes that each waiting connection would have had under exactly equal shares.
  private long virtualTime;

  private record Waiter(
      int byteCount, long virtualFinishTime, CompletableFuture<Boolean> isAdmitted) {}

  /** The bytes of an admitted write. Those of its acknowledged records return early. */
  public final class Lease {
    private final int byteCount;
    private final AtomicInteger heldBytes;

    private Lease(int byteCount) {
      this.byteCount = byteCount;
      heldBytes = new AtomicInteger(byteCount);
    }

    /**
     * Returns options that report the acknowledgments of {@code events}, so that a write holds only
     * the bytes of a stalled partition while it waits for that.
     */
    public WriteOptions trackRecords(List<EncodedEvent> events, WriteOptions options) {
      int recordCount = events.stream().mapToInt(event -> event.getRecords().size()).sum();
      return options.withKeyListener(
          new Progress(
              this,
              byteCount / Math.max(1, recordCount),
              Objects.requireNonNullElse(options.keyListener(), (_, _) -> {})));
    }

    private void returnBytes(int maxBytes) {
      releaseBytes(
          Math.min(maxBytes, heldBytes.getAndUpdate(held -> Math.max(0, held - maxBytes))));
    }
  }

  /** Runs on the client's event loop. */
  private static final class Progress implements KeyListener {
    private final Lease lease;
    private final int bytesPerRecord;
    private final KeyListener next;
    private int acknowledgedBytes;

    Progress(Lease lease, int bytesPerRecord, KeyListener next) {
      this.lease = lease;
      this.bytesPerRecord = bytesPerRecord;
      this.next = next;
    }

    @Override
    public void onKeyAcknowledged(int eventIndex, String entity) {
      next.onKeyAcknowledged(eventIndex, entity);
      acknowledgedBytes += bytesPerRecord;
      if (isRequired(acknowledgedBytes)) {
        lease.returnBytes(acknowledgedBytes);
        acknowledgedBytes = 0;
      }
    }

    @Override
    public void onEventEncodedAgain(int eventIndex, EncodedEvent event) {
      next.onEventEncodedAgain(eventIndex, event);
    }
  }

  public WriteAdmission(Duration maxWait) {
    this(DEFAULT_MAX_ACTIVE_BYTES, maxWait);
  }

  WriteAdmission(long maxActiveBytes, Duration maxWait) {
    this.maxActiveBytes = maxActiveBytes;
    this.maxWait = maxWait;
  }

  /** The connection limit already bounds smaller writes, so they need not wait. */
  public static boolean isRequired(int byteCount) {
    return byteCount > MAX_UNQUEUED_BYTES;
  }

  /**
   * Runs {@code write} on {@code executor} once admitted, or fails with {@link CapacityException}
   * after the maximum wait.
   */
  public <T> CompletableFuture<T> submitWrite(
      int byteCount, Executor executor, Function<Lease, CompletableFuture<T>> write) {
    return submitWrite(byteCount, maxWait, executor, write);
  }

  /** Like the other overload, but waits for {@code timeout}. */
  public <T> CompletableFuture<T> submitWrite(
      int byteCount,
      Duration timeout,
      Executor executor,
      Function<Lease, CompletableFuture<T>> write) {
    Waiter waiter;
    synchronized (this) {
      waiter = new Waiter(byteCount, virtualTime + byteCount, new CompletableFuture<>());
      waiters.add(waiter);
    }
    releaseBytes(0);
    return waiter
        .isAdmitted()
        .completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS)
        .thenCompose(
            isAdmitted -> {
              if (!isAdmitted) {
                throw new CapacityException(
                    "writes exceed the node's capacity: the request waited "
                        + timeout.toMillis()
                        + " ms; nothing was applied, so resend it");
              }
              return runWrite(byteCount, executor, write);
            });
  }

  private <T> CompletableFuture<T> runWrite(
      int byteCount, Executor executor, Function<Lease, CompletableFuture<T>> write) {
    Lease lease = new Lease(byteCount);
    CompletableFuture<T> result =
        CompletableFuture.completedFuture(lease).thenComposeAsync(write, executor);
    // A write that waits for a stalled partition must not keep the other requests out. So
    // its bytes expire, and at least maxActiveBytes are admitted in each fifth of the maximum wait.
    long leaseNanos = maxWait.toNanos() / 5 * Math.max(1, byteCount / maxActiveBytes);
    var _ =
        result
            .copy()
            .orTimeout(leaseNanos, TimeUnit.NANOSECONDS)
            .whenComplete((_, _) -> lease.returnBytes(byteCount));
    return result;
  }

  private void releaseBytes(int byteCount) {
    List<Waiter> admitted = new ArrayList<>();
    synchronized (this) {
      activeBytes -= byteCount;
      while (activeBytes < maxActiveBytes && !waiters.isEmpty()) {
        Waiter waiter = waiters.remove();
        if (!waiter.isAdmitted().isDone()) {
          activeBytes += waiter.byteCount();
          virtualTime += Math.ceilDiv(waiter.byteCount(), waiters.size() + 1);
          admitted.add(waiter);
        }
      }
    }
    for (Waiter waiter : admitted) {
      if (!waiter.isAdmitted().complete(true)) {
        releaseBytes(waiter.byteCount());
      }
    }
  }
}
