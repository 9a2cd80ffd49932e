package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.MILLISECOND;

import io.freshpipe.client.Session;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Delivers a session's results for one key in the order of their offsets, so that no position is
 * overtaken. The order has a timeout. Only {@link Session.KeyFloor} keeps offsets from decreasing,
 * and it turns an overtaken position into a {@code latest} read. See
 * journal/bugs/clients-and-sessions/position-below-concurrent-result.md.
 */
final class DeliveryOrder {
  /** How long a slow call, or a stalled partition, may delay another call's result. */
  static final long MAX_DELAY_NANOS = 100 * MILLISECOND;

  static final long UNKNOWN_OFFSET = -1;

  private static final Comparator<Entry> ENTRY_ORDER =
      Comparator.comparingLong(Entry::offset).thenComparingLong(Entry::callIndex);

  private final Map<Session.KeyFloor, NavigableSet<Entry>> entriesByKey = new HashMap<>();
  private long callCount;

  /**
   * An undelivered result.
   *
   * @param offset {@link #UNKNOWN_OFFSET} for a position that has no answer yet
   * @param minOffset a lower limit of an unknown offset
   */
  record PendingResult(Session.KeyFloor key, long offset, long minOffset, boolean isPosition) {}

  private record Entry(long offset, long callIndex, Call call, PendingResult result) {}

  /** A call's positions, or its other results. */
  private record SkippedResults(Call call, boolean arePositions) {
    SkippedResults(Entry entry) {
      this(entry.call(), entry.result().isPosition());
    }
  }

  /** The results of one {@link Decision}. */
  final class Call {
    private final long index = callCount++;
    private final LongSupplier stallStart;
    private final Runnable changeListener;
    private List<PendingResult> results = List.of();
    private boolean isSettled;
    // The number of calls that had started when this one first settled, or 0.
    private long settledCallCount;
    private @Nullable Entry awaitedEntry;
    private final List<Call> waiters = new ArrayList<>(0);
    // The results that this call overtakes, since their calls wait for it.
    private @Nullable Set<SkippedResults> skippedResults;

    private Call(LongSupplier stallStart, Runnable changeListener) {
      this.stallStart = stallStart;
      this.changeListener = changeListener;
    }

    /** Replaces the results for which other calls wait. */
    void setResults(List<PendingResult> newResults, boolean newIsSettled) {
      awaitedEntry = null;
      if (newIsSettled != isSettled || !newResults.equals(results)) {
        results.forEach(result -> removeEntry(createEntry(result)));
        results = newResults;
        isSettled = newIsSettled;
        for (PendingResult result : results) {
          entriesByKey
              .computeIfAbsent(result.key(), key -> new TreeSet<>(ENTRY_ORDER))
              .add(createEntry(result));
        }
        waiters.forEach(Call::endWait);
        waiters.clear();
      }
    }

    /**
     * Returns until when the settled call must wait, or {@code now} if it can be delivered. The
     * listener runs if the wait may end earlier.
     *
     * @param slowCallDeadline the end of the wait for calls that are not settled
     * @param deadline the end of the wait for the others, which have a {@code slowCallDeadline} too
     */
    long computeDeliveryTime(
        List<PendingResult> newResults, long slowCallDeadline, long deadline, long now) {
      settledCallCount = settledCallCount == 0 ? callCount : settledCallCount;
      for (int i = 0; i < newResults.size() && now < deadline; i++) {
        Entry entry = findPrecedingEntry(newResults.get(i), now < slowCallDeadline, now);
        if (entry != null) {
          setResults(newResults, /* newIsSettled= */ true);
          awaitedEntry = entry;
          entry.call().waiters.add(this);
          breakCycle();
          return entry.call().isSettled
              ? deadline
              : Math.min(slowCallDeadline, entry.call().computeStallTimeout());
        }
      }
      return now;
    }

    private @Nullable Entry findPrecedingEntry(
        PendingResult result, boolean awaitsSlowCalls, long now) {
      NavigableSet<Entry> entries = entriesByKey.get(result.key());
      if (entries == null) {
        return null;
      }
      // A client sends its events in order, so a later call's position is rarely lower.
      long callIndexLimit = result.isPosition() ? index : settledCallCount;
      Entry entry = entries.lower(new Entry(result.offset(), -1, this, result));
      for (; entry != null; entry = entries.lower(entry)) {
        Call call = entry.call();
        boolean isUnknown = entry.offset() == UNKNOWN_OFFSET;
        if (isUnknown && call.index >= callIndexLimit) {
          entry = new Entry(UNKNOWN_OFFSET, callIndexLimit, this, result);
        } else if ((!isUnknown && entry.offset() < result.key().getOffset())
            || (!call.isSettled && now >= call.computeStallTimeout())) {
          removeEntry(entry);
        } else if (!call.equals(this)
            && (call.isSettled || awaitsSlowCalls)
            && entry.result().minOffset() < result.offset()
            && (skippedResults == null || !skippedResults.contains(new SkippedResults(entry)))) {
          return entry;
        }
      }
      return null;
    }

    private long computeStallTimeout() {
      return Math.min(stallStart.getAsLong(), Long.MAX_VALUE - MAX_DELAY_NANOS) + MAX_DELAY_NANOS;
    }

    /**
     * Two keys can have opposite orders, so that calls wait for each other. One then overtakes
     * another, if possible in a result that is no position.
     */
    private void breakCycle() {
      Call overtakingCall = this;
      Call call = this;
      do {
        Entry entry = call.awaitedEntry;
        if (entry == null) {
          return;
        }
        overtakingCall = entry.result().isPosition() ? overtakingCall : call;
        call = entry.call();
      } while (!call.equals(this));
      overtakingCall.skipAwaitedEntry();
    }

    private void skipAwaitedEntry() {
      skippedResults = skippedResults == null ? new HashSet<>() : skippedResults;
      skippedResults.add(new SkippedResults(Objects.requireNonNull(awaitedEntry)));
      endWait();
    }

    private void endWait() {
      awaitedEntry = null;
      changeListener.run();
    }

    private Entry createEntry(PendingResult result) {
      return new Entry(result.offset(), index, this, result);
    }
  }

  /**
   * Registers a call. {@code stallStart} returns since when a partition of its event has
   * acknowledged nothing, or {@link Long#MAX_VALUE}.
   */
  Call beginCall(LongSupplier stallStart, Runnable changeListener) {
    return new Call(stallStart, changeListener);
  }

  boolean isEmpty() {
    return entriesByKey.isEmpty();
  }

  private void removeEntry(Entry entry) {
    NavigableSet<Entry> entries = entriesByKey.get(entry.result().key());
    if (entries != null && entries.remove(entry) && entries.isEmpty()) {
      entriesByKey.remove(entry.result().key());
    }
  }
}
