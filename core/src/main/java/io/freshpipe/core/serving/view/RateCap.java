package io.freshpipe.core.serving.view;

import io.freshpipe.core.base.admission.PermitBucket;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A node's share of one replay's rate cap, for all of its shards. The folds get it in turn, so that
 * one partition is copied and catches up while the next uses the cap. See journal/rate-cap.md.
 *
 * <p>Thread-safe. Only workers take its lock, since an event loop must not wait for one.
 */
final class RateCap {
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The permits that only the first fold may use. Others run if it leaves more unused. */
  private static final double RESERVED_SECONDS = 0.25;

  private final List<ReplayJob> jobs = new CopyOnWriteArrayList<>();
  private final NavigableSet<Ticket> tickets =
      new ConcurrentSkipListSet<>(
          Comparator.comparing(Ticket::startsEmpty).thenComparingLong(Ticket::sequence));
  private final AtomicLong lastSequence = new AtomicLong();
  private final AtomicInteger sharedFoldCount = new AtomicInteger();
  private final PermitBucket permits = new PermitBucket(BURST_NANOS);
  private final FoldHeapShare heapShare = new FoldHeapShare();
  private volatile long waitEndNanos = Long.MIN_VALUE;

  /**
   * A fold's position in the queue. One that continues from earlier rows has less left, and is
   * first.
   */
  record Ticket(boolean startsEmpty, long sequence) {}

  void addJob(ReplayJob job) {
    jobs.add(job);
  }

  /** Returns whether another shard's job remains. */
  boolean removeJob(ReplayJob job) {
    jobs.remove(job);
    return !jobs.isEmpty();
  }

  FoldHeapShare getHeapShare() {
    return heapShare;
  }

  /** Returns whether any shard has folds left that run on slack. */
  boolean isRunning() {
    return jobs.stream().anyMatch(ReplayJob::hasFoldsLeft);
  }

  boolean isCapped() {
    return jobs.stream().anyMatch(ReplayJob::isCapped);
  }

  double getClusterRate() {
    return jobs.stream().mapToDouble(ReplayJob::getMaxRecordsPerSecond).max().orElse(0);
  }

  /** Returns the sum of the shards' shares, or 0 without a cap. */
  double computeRecordsPerSecond() {
    double clusterRate = 0;
    double share = 0;
    for (ReplayJob job : jobs) {
      clusterRate = job.getMaxRecordsPerSecond();
      share += job.getCapShare();
    }
    // The first total of the cluster's input can lack partitions.
    return clusterRate * Math.min(1, share);
  }

  Ticket takeTicket(boolean startsEmpty) {
    Ticket ticket = new Ticket(startsEmpty, lastSequence.incrementAndGet());
    tickets.add(ticket);
    return ticket;
  }

  void releaseTicket(Ticket ticket) {
    tickets.remove(ticket);
  }

  boolean isFirst(Ticket ticket) {
    return tickets.lower(ticket) == null;
  }

  synchronized boolean hasPermit(Ticket ticket, long nowNanos) {
    double rate = computeRecordsPerSecond();
    permits.setRate(rate, nowNanos);
    double missingCount =
        (isFirst(ticket) ? 0 : RESERVED_SECONDS * rate) - permits.computeBalance(nowNanos);
    if (rate == 0 || missingCount <= 0) {
      return true;
    }
    waitEndNanos = nowNanos + (long) (missingCount / rate * 1e9);
    return false;
  }

  synchronized void chargeRecords(long recordCount) {
    permits.charge((double) recordCount);
  }

  /** Returns whether a fold waited for the cap so recently that none of the cap went unused. */
  boolean isReached(long nowNanos) {
    return waitEndNanos > nowNanos - BURST_NANOS;
  }

  /** Returns whether this node folds a partition for its peers. */
  boolean hasSharedFolds() {
    return sharedFoldCount.get() > 0;
  }

  void addSharedFolds(int delta) {
    sharedFoldCount.addAndGet(delta);
  }
}
