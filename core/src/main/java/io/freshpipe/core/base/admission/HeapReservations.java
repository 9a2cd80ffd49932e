package io.freshpipe.core.base.admission;

import io.freshpipe.core.base.runtime.HeapBudget;
import io.freshpipe.core.base.runtime.HeapShare;
import io.freshpipe.core.base.runtime.TaskExecutor;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Divides a work class's share of the {@link HeapBudget} among its tasks, in the order of their
 * requests. One task at a time may exceed the share, so some task can always run. Small steps also
 * have a share of their own, so a catch-up does not wait for long folds. The lock of the {@link
 * WorkQueue} guards it.
 */
final class HeapReservations {
  private static final int MIN_SMALL_STEP_COUNT = 3;

  private final Share mainShare;
  private final Share smallStepShare;
  private final long maxSmallStepBytes;
  private final Map<ScheduledTask<?>, Reservation> reservations = new LinkedHashMap<>();
  // Tasks that hold memory and need more.
  private final SequencedSet<Reservation> growing = new LinkedHashSet<>();
  // Tasks that hold nothing.
  private final SequencedSet<Reservation> starting = new LinkedHashSet<>();
  // The reservation that may grow beyond its share, until it is released.
  private @Nullable Reservation unlimited;
  private volatile boolean hasWaitingTasks;

  /** A fraction of the current limit of {@code account}. */
  private static final class Share {
    final HeapBudget.Account account;
    final double fraction;
    long usedBytes;

    Share(HeapBudget.Account account, double fraction) {
      this.account = account;
      this.fraction = fraction;
    }

    boolean hasFreeBytes(long byteCount) {
      return usedBytes + byteCount <= account.computeLimitBytes() * fraction;
    }

    void addBytes(long byteCount) {
      usedBytes += byteCount;
      account.addBytes(byteCount);
    }
  }

  private static final class Reservation {
    final ScheduledTask<?> task;
    Share share;
    long requestedBytes;
    long grantedBytes;

    Reservation(ScheduledTask<?> task, Share share) {
      this.task = task;
      this.share = share;
    }

    void grantRequest() {
      share.addBytes(requestedBytes - grantedBytes);
      grantedBytes = requestedBytes;
      task.isWaitingForHeap = false;
    }
  }

  HeapReservations(HeapBudget.Account account) {
    mainShare = new Share(account, HeapShare.LARGE_ITEM_FRACTION);
    smallStepShare = new Share(account, 1 - HeapShare.LARGE_ITEM_FRACTION);
    maxSmallStepBytes =
        (long) (account.getMaxBytes() * smallStepShare.fraction) / MIN_SMALL_STEP_COUNT;
  }

  /** Any thread may call this, without the lock. */
  boolean hasWaitingTasks() {
    return hasWaitingTasks;
  }

  /** Sets the total that a task needs, and grants the requests that fit. 0 releases everything. */
  @SuppressWarnings("ReferenceEquality")
  void requestBytes(ScheduledTask<?> task, long byteCount) {
    Reservation reservation =
        byteCount == 0
            ? reservations.remove(task)
            : reservations.computeIfAbsent(task, _ -> new Reservation(task, mainShare));
    if (reservation == null || reservation.requestedBytes == byteCount) {
      return;
    }
    reservation.requestedBytes = byteCount;
    task.isWaitingForHeap = true;
    if (byteCount <= reservation.grantedBytes) {
      growing.remove(reservation);
      starting.remove(reservation);
      reservation.grantRequest();
      unlimited = byteCount == 0 && unlimited == reservation ? null : unlimited;
    } else if (reservation.grantedBytes > 0) {
      growing.addLast(reservation);
    } else if (task.jobId == TaskExecutor.URGENT_JOB_ID) {
      starting.addFirst(reservation);
    } else {
      starting.addLast(reservation);
    }
    growing.removeIf(this::tryGrantGrowth);
    grantStarts();
    hasWaitingTasks = !growing.isEmpty() || !starting.isEmpty();
  }

  /**
   * Returns the newest task that holds heap, if the node is overcommitted and the share's limit has
   * fallen below its usage. The oldest one is never returned, so the work still ends.
   */
  @Nullable ScheduledTask<?> findRecalledTask() {
    HeapBudget.Account total = mainShare.account;
    if (!total.isOvercommitted() || total.getUsedBytes() <= total.computeLimitBytes()) {
      return null;
    }
    List<Reservation> holders =
        reservations.values().stream().filter(held -> held.grantedBytes > 0).toList();
    return holders.size() > 1 ? holders.getLast().task : null;
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean tryGrantGrowth(Reservation reservation) {
    if (!reservation.share.hasFreeBytes(reservation.requestedBytes - reservation.grantedBytes)) {
      if (unlimited != null && unlimited != reservation) {
        return false;
      }
      unlimited = reservation;
    }
    reservation.grantRequest();
    return true;
  }

  private void grantStarts() {
    boolean isFirst = growing.isEmpty();
    for (Iterator<Reservation> iterator = starting.iterator(); iterator.hasNext(); ) {
      Reservation reservation = iterator.next();
      long byteCount = reservation.requestedBytes;
      if (isFirst && mainShare.hasFreeBytes(byteCount)) {
        reservation.share = mainShare;
      } else if (isFirst && mainShare.usedBytes == 0 && unlimited == null) {
        unlimited = reservation;
      } else if (byteCount <= maxSmallStepBytes && smallStepShare.hasFreeBytes(byteCount)) {
        reservation.share = smallStepShare;
      } else {
        isFirst = false;
        continue;
      }
      reservation.grantRequest();
      iterator.remove();
    }
  }
}
