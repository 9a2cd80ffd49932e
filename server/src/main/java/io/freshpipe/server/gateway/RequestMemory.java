package io.freshpipe.server.gateway;

import io.freshpipe.core.base.runtime.HeapBudget;
import io.freshpipe.core.base.runtime.HeapShare;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits the heap of a node's decoded HTTP and Kafka requests, which can be a hundred times their
 * size on the wire. Thread-safe.
 *
 * <p>A request waits for its estimated size, and enlarges its reservation as it decodes. If that
 * does not fit, it releases everything and starts again with a higher estimate, so no request waits
 * while it holds memory. Small requests have a pool of their own, and never wait for large ones. A
 * request that needs heap which resident data has borrowed recalls it, and waits outside the queue.
 */
public final class RequestMemory {
  public static final String TIMEOUT_REASON =
      "other requests hold the node's memory for requests, or its recent event ids leave too little";

  private static final long MAX_SMALL_BYTES = 512 << 10;
  private static final int RETRY_FACTOR = 4;

  /** Resident data is evicted by housekeeping, which runs at this interval. */
  private static final long RECALL_POLL_MILLIS = 100;

  /** A recall frees nearly all that it could; the owners' sizes are estimates. */
  private static final double RECALLED_FRACTION = 0.95;

  private final HeapBudget budget;
  private final Duration maxWait;
  private final Pool smallPool;
  private final Pool largePool;
  private final Queue<Long> demands = new PriorityQueue<>(Comparator.reverseOrder());

  private static final class Pool {
    // In order of arrival, so a retry keeps its position.
    final Queue<Reservation> waiting =
        new PriorityQueue<>(
            (first, second) -> Long.signum(first.deadlineNanos - second.deadlineNanos));
    final HeapBudget.Account share;

    Pool(HeapBudget.Account share) {
      this.share = share;
    }
  }

  /** The request needs more heap than any one request may have. */
  public static final class LimitException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private LimitException(long limitBytes) {
      super(
          "the request needs more than "
              + limitBytes
              + " bytes of memory, its share of the node's Java heap; split it",
          null,
          false,
          false);
    }
  }

  /** Ends an attempt whose reservation cannot grow now. It must reach {@link #runRequest}. */
  public static final class RetryException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private RetryException() {
      super(null, null, false, false);
    }
  }

  /** The heap of one attempt of a request. One thread at a time uses it. */
  public final class Reservation {
    private final CompletableFuture<Boolean> isGranted = new CompletableFuture<>();
    private final long deadlineNanos;
    private long reservedBytes;
    private long usedBytes;

    private Reservation(long estimatedBytes, long deadlineNanos) {
      this.deadlineNanos = deadlineNanos;
      reservedBytes = estimatedBytes;
    }

    public long getUsedBytes() {
      return usedBytes;
    }

    /**
     * Counts bytes that the request allocates, or frees if {@code byteCount} is negative.
     *
     * @throws LimitException if the request exceeds the limit of one request
     * @throws RetryException if it does not fit now
     */
    public void addBytes(long byteCount) {
      if (usedBytes + byteCount > reservedBytes && byteCount > 0) {
        checkRequestLimit(usedBytes + byteCount);
      }
      usedBytes += byteCount;
      if (usedBytes > reservedBytes
          && byteCount > 0
          && !tryResize(this, limitEstimate(usedBytes + usedBytes / 8, usedBytes))) {
        throw new RetryException();
      }
    }
  }

  /**
   * Counts the heap that a request would take, in a decoding that keeps no event. It throws like
   * {@link Reservation#addBytes}.
   */
  public final class Measurement implements LongConsumer {
    private final Reservation reservation;
    private long totalBytes;

    private Measurement(Reservation reservation) {
      this.reservation = reservation;
    }

    @Override
    public void accept(long byteCount) {
      if (totalBytes + byteCount > largePool.share.getMaxBytes()) {
        throw new LimitException(largePool.share.getMaxBytes());
      }
      reservation.addBytes(Math.max(byteCount, -reservation.usedBytes));
      totalBytes += byteCount;
    }

    /** Records that all bytes so far are garbage. They stay in the total. */
    public void releaseBytes() {
      reservation.addBytes(-reservation.usedBytes);
    }
  }

  public RequestMemory(HeapBudget budget, Duration maxWait) {
    this.budget = budget;
    this.maxWait = maxWait;
    smallPool = new Pool(budget.getAccount(HeapShare.SMALL_DECODED_REQUESTS));
    largePool = new Pool(budget.getAccount(HeapShare.DECODED_REQUESTS));
  }

  /**
   * Runs {@code attempt} with a reservation, which lasts until its future completes. It runs at
   * once if the estimate fits, and otherwise later on {@code executor}. It may run several times.
   *
   * @param onTimeout runs on {@code executor} instead, once the request has waited for the maximum
   */
  public <T> CompletableFuture<T> runRequest(
      long estimatedBytes,
      Executor executor,
      Function<Reservation, CompletableFuture<T>> attempt,
      Supplier<CompletableFuture<T>> onTimeout) {
    return runRequest(estimatedBytes, maxWait, executor, attempt, onTimeout);
  }

  /** Like the other overload, but waits for at most {@code timeout}. */
  public <T> CompletableFuture<T> runRequest(
      long estimatedBytes,
      Duration timeout,
      Executor executor,
      Function<Reservation, CompletableFuture<T>> attempt,
      Supplier<CompletableFuture<T>> onTimeout) {
    return new Request<>(executor, attempt, onTimeout, onTimeout, computeDeadline(timeout))
        .reserveAndRun(estimatedBytes, 0);
  }

  /**
   * Like {@link #runRequest}. If recent event ids leave too little heap to decode the request,
   * {@code measurement} runs instead of {@code onTimeout}, to find whether it can ever fit.
   *
   * @param timeout null for the maximum
   */
  public <T> CompletableFuture<T> runWrite(
      long estimatedBytes,
      @Nullable Duration timeout,
      Executor executor,
      Function<Reservation, CompletableFuture<T>> attempt,
      Function<Measurement, CompletableFuture<T>> measurement,
      Supplier<CompletableFuture<T>> onTimeout) {
    long deadlineNanos = computeDeadline(timeout == null ? maxWait : timeout);
    Request<T> measuringRequest =
        new Request<>(
            executor,
            reservation -> measurement.apply(new Measurement(reservation)),
            onTimeout,
            onTimeout,
            deadlineNanos);
    return new Request<>(
            executor, attempt, () -> measuringRequest.reserveAndRun(0, 0), onTimeout, deadlineNanos)
        .reserveAndRun(estimatedBytes, 0);
  }

  private long computeDeadline(Duration timeout) {
    return System.nanoTime() + Math.min(maxWait.toNanos(), timeout.toNanos());
  }

  public HeapBudget getBudget() {
    return budget;
  }

  /**
   * Decoding stops at the reachable size, which any ids can put below the maximum, so that size
   * must refuse a request. While live ids take most of the share, ordinary requests reach it too.
   * They then time out instead, so that their producers resend them, unless a {@link Measurement}
   * exceeds the maximum.
   */
  private void checkRequestLimit(long requiredBytes) {
    long maxBytes = largePool.share.getMaxBytes();
    long reachableBytes = computeReachableBytes();
    long limitBytes = reachableBytes >= maxBytes / 2 ? reachableBytes : maxBytes;
    if (requiredBytes > limitBytes) {
      throw new LimitException(limitBytes);
    }
  }

  /** Returns the size of the largest request that fits now, or after a recall. */
  private long computeReachableBytes() {
    return Math.max(
        largePool.share.computeIdleLimitBytes(),
        (long) (budget.computeRecallLimitBytes() * RECALLED_FRACTION));
  }

  private synchronized void addDemand(long byteCount) {
    demands.add(byteCount);
    budget.setRequestDemand(demands.element());
  }

  private synchronized void removeDemand(long byteCount) {
    demands.remove(byteCount);
    budget.setRequestDemand(demands.isEmpty() ? 0 : demands.element());
  }

  /** An estimate that is too high must not refuse a request that fits. */
  private long limitEstimate(long estimatedBytes, long requiredBytes) {
    return Math.max(
        requiredBytes, Math.min(estimatedBytes, largePool.share.computeIdleLimitBytes()));
  }

  private final class Request<T> {
    private final Executor executor;
    private final Function<Reservation, CompletableFuture<T>> attempt;
    private final Supplier<CompletableFuture<T>> onUnreachable;
    private final Supplier<CompletableFuture<T>> onTimeout;
    private final long deadlineNanos;

    Request(
        Executor executor,
        Function<Reservation, CompletableFuture<T>> attempt,
        Supplier<CompletableFuture<T>> onUnreachable,
        Supplier<CompletableFuture<T>> onTimeout,
        long deadlineNanos) {
      this.onUnreachable = onUnreachable;
      this.executor = executor;
      this.attempt = attempt;
      this.onTimeout = onTimeout;
      this.deadlineNanos = deadlineNanos;
    }

    /** {@code requiredBytes} is what the previous attempt had counted, or 0 for the first. */
    CompletableFuture<T> reserveAndRun(long estimatedBytes, long requiredBytes) {
      if (requiredBytes <= largePool.share.computeIdleLimitBytes()) {
        return runWhenGranted(estimatedBytes, requiredBytes);
      }
      addDemand(estimatedBytes);
      return runAfterRecall(estimatedBytes, requiredBytes);
    }

    /** In the queue, the request would hold back those that fit. */
    private CompletableFuture<T> runAfterRecall(long estimatedBytes, long requiredBytes) {
      boolean fits = requiredBytes <= largePool.share.computeIdleLimitBytes();
      boolean isReachable = requiredBytes <= computeReachableBytes();
      if (!fits && isReachable && System.nanoTime() - deadlineNanos < 0) {
        return new CompletableFuture<Boolean>()
            .completeOnTimeout(true, RECALL_POLL_MILLIS, TimeUnit.MILLISECONDS)
            .thenComposeAsync(_ -> runAfterRecall(estimatedBytes, requiredBytes), executor);
      }
      // A backfill could not store its ids during its own recall.
      removeDemand(estimatedBytes);
      CompletableFuture<T> result =
          fits
              ? runWhenGranted(estimatedBytes, requiredBytes)
              : CompletableFuture.completedFuture(isReachable ? onTimeout : onUnreachable)
                  .thenComposeAsync(Supplier::get, executor);
      grantWaitingRequests();
      return result;
    }

    private CompletableFuture<T> runWhenGranted(long estimatedBytes, long requiredBytes) {
      Reservation reservation =
          new Reservation(limitEstimate(estimatedBytes, requiredBytes), deadlineNanos);
      if (reserveOrEnqueue(reservation, /* isRetry= */ requiredBytes > 0)) {
        return runAttempt(reservation);
      }
      return reservation
          .isGranted
          .completeOnTimeout(false, deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)
          .thenComposeAsync(
              isGranted -> {
                if (isGranted) {
                  return runAttempt(reservation);
                }
                grantWaitingRequests();
                return onTimeout.get();
              },
              executor);
    }

    private CompletableFuture<T> runAttempt(Reservation reservation) {
      CompletableFuture<T> result =
          CompletableFuture.completedFuture(reservation).thenCompose(attempt);
      return result
          .handle(
              (_, failure) ->
                  failure instanceof CompletionException
                      && failure.getCause() instanceof RetryException)
          .thenCompose(
              needsRetry -> {
                releaseBytes(reservation);
                // A retry enters the queue before later requests can take the released bytes.
                CompletableFuture<T> next =
                    needsRetry
                        ? reserveAndRun(
                            RETRY_FACTOR
                                * Math.max(reservation.usedBytes, reservation.reservedBytes),
                            reservation.usedBytes)
                        : result;
                grantWaitingRequests();
                return next;
              });
    }
  }

  private synchronized boolean reserveOrEnqueue(Reservation reservation, boolean isRetry) {
    Pool pool = selectPool(reservation.reservedBytes);
    // A retry always passes through the queue, which returns it to the request's executor.
    if (!isRetry && pool.waiting.isEmpty() && tryReserve(reservation.reservedBytes)) {
      return true;
    }
    pool.waiting.add(reservation);
    return false;
  }

  private void grantWaitingRequests() {
    for (List<Reservation> granted = pollGranted(); !granted.isEmpty(); granted = pollGranted()) {
      for (Reservation reservation : granted) {
        if (!reservation.isGranted.complete(true)) {
          releaseBytes(reservation);
        }
      }
    }
  }

  private synchronized List<Reservation> pollGranted() {
    List<Reservation> granted = new ArrayList<>();
    for (Pool pool : List.of(smallPool, largePool)) {
      for (; !pool.waiting.isEmpty(); pool.waiting.remove()) {
        Reservation first = pool.waiting.element();
        if (!first.isGranted.isDone()) {
          if (!tryReserve(first.reservedBytes)) {
            break;
          }
          granted.add(first);
        }
      }
    }
    return granted;
  }

  private synchronized boolean tryResize(Reservation reservation, long byteCount) {
    if (reservation.reservedBytes <= MAX_SMALL_BYTES
        && byteCount > MAX_SMALL_BYTES
        && !largePool.waiting.isEmpty()) {
      return false;
    }
    releaseBytes(reservation);
    if (byteCount <= largePool.share.computeIdleLimitBytes() && tryReserve(byteCount)) {
      reservation.reservedBytes = byteCount;
      return true;
    }
    selectPool(reservation.reservedBytes).share.addBytes(reservation.reservedBytes);
    return false;
  }

  private synchronized void releaseBytes(Reservation reservation) {
    selectPool(reservation.reservedBytes).share.addBytes(-reservation.reservedBytes);
  }

  private boolean tryReserve(long byteCount) {
    HeapBudget.Account share = selectPool(byteCount).share;
    long usedBytes = share.getUsedBytes();
    boolean fits = usedBytes == 0 || usedBytes + byteCount <= share.computeLimitBytes();
    share.addBytes(fits ? byteCount : 0);
    return fits;
  }

  private Pool selectPool(long byteCount) {
    return byteCount <= MAX_SMALL_BYTES ? smallPool : largePool;
  }
}
