package io.freshpipe.core.log.write;

import io.freshpipe.core.base.erasure.MaskedAliases;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.log.deduplication.RecentIds;
import io.freshpipe.core.storage.history.LookupSize;
import io.freshpipe.protocol.message.ErrorCode;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Searches history for the copies of records that {@link RecentIds} does not cover.
 *
 * <p>A write is appended in order, and a client has one in flight for each partition. So a lookup
 * holds back the client's other keys too. If it is slow, the write goes on without the keys that
 * need it.
 */
public final class DuplicateLookups {
  /** A deferral costs its keys a round trip, which is longer than a lookup in cached pages. */
  private static final long DEFERRAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final long SLOW_LOOKUP_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Prevents repeated leadership transfers when all replicas exceed {@link #SLOW_LOOKUP_NANOS}. */
  private static final long SLOW_LOOKUP_COOLDOWN_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final WritableLog log;
  private final WriteHost host;
  private final WriteGuard guard;
  private final WriteAppender appender;
  // Each lookup keeps in memory the recent ids that it does not cover.
  private final Set<Lookup> lookups = new LinkedHashSet<>();
  private final LookupProgress lookupProgress = new LookupProgress(SLOW_LOOKUP_NANOS);
  private long slowLookupExpiryNanos;

  DuplicateLookups(WritableLog log, WriteHost host, WriteGuard guard, WriteAppender appender) {
    this.log = log;
    this.host = host;
    this.guard = guard;
    this.appender = appender;
  }

  /** A search of history for the copies of a write's {@code candidates}. */
  static final class Lookup {
    final PendingWrite write;
    final BitSet candidates;
    final long startNanos;
    RecentIds.EvictionLimit evictionLimit;
    boolean usesStore;

    Lookup(
        PendingWrite write,
        BitSet candidates,
        RecentIds.EvictionLimit evictionLimit,
        long startNanos) {
      this.write = write;
      this.candidates = candidates;
      this.evictionLimit = evictionLimit;
      this.startNanos = startNanos;
    }

    boolean isAwaited() {
      return write.deferred.isEmpty();
    }
  }

  /**
   * Returns false if the recent ids cover all of the write's records that are not deferred.
   * Otherwise the write has a lookup, or has failed.
   *
   * @param onFound gets a lookup that the write still awaits, and must lead to {@link #endLookup}
   */
  boolean tryStartLookup(PendingWrite write, Consumer<Lookup> onFound) {
    RecentIds recentIds = log.getRecentIds();
    RecentIds.EvictionLimit evictionLimit = log.getEvictionLimit();
    if (recentIds != null) {
      // Whatever this limit lets the table evict during the lookup must be a candidate.
      recentIds.raiseHorizon(evictionLimit.logTimeMillis() - RecentIds.RESEND_WINDOW_MILLIS);
    }
    BitSet candidates = new BitSet();
    for (int i = 0; recentIds != null && i < write.recordCount; i++) {
      if (write.request.backfill()
          || recentIds.needsHistoryLookup(write.getIds().getEventTime(i))
          || recentIds.mayLackResendWindow(write.request.getSendTime(i))) {
        candidates.set(i);
      }
    }
    if (candidates.isEmpty()) {
      return false;
    }
    if (write.request.allowsDeferral() && hasLiveLookupOlderThan(DEFERRAL_NANOS)) {
      write.deferKeys(candidates);
      return false;
    }
    if (!write.request.backfill()
        && LookupSize.isBulk(candidates.cardinality())
        && hasLiveLookupOlderThan(PendingWrite.MAX_WAIT_NANOS, /* usesStore= */ false)) {
      // A lookup outlasts its client's timeout, so the backlog would grow until none ends in time.
      guard.failWrite(
          write,
          ErrorCode.THROTTLED,
          "late events arrive faster than the leader can look them up in history");
      return true;
    }
    Lookup lookup = new Lookup(write, candidates, evictionLimit, host.getNowNanos());
    lookups.add(lookup);
    log.requestTicks();
    LookupRecords searched =
        new LookupRecords(
            write,
            candidates,
            new MaskedAliases(host.getCatalog().getErasures(), host.getPartitionCount()));
    log.getHistory()
        .findDuplicates(
            searched.createQuery(
                write.request,
                host.getCatalog(),
                evictionLimit.logTimeMillis() - RecentIds.RESEND_WINDOW_MILLIS),
            write.request.backfill(),
            () -> tryUseStore(lookup),
            copies -> {
              if (lookups.contains(lookup) && lookup.isAwaited()) {
                write.duplicates.setHistoryMatches(searched.mapIndexes(copies));
                onFound.accept(lookup);
              } else {
                endLookup(lookup);
              }
            },
            failure -> {
              if (lookups.contains(lookup)
                  && lookup.isAwaited()
                  && write.request.allowsDeferral()) {
                write.deferKeys(candidates);
                appender.appendWrite(write);
              }
              if (lookups.remove(lookup) && lookup.isAwaited()) {
                guard.failWrite(
                    write, ErrorCode.UNAVAILABLE, "the history lookup failed: " + failure);
              }
            });
    return true;
  }

  /** Limits the backlog of the store's lookups apart from the disk's, which it must not delay. */
  private boolean tryUseStore(Lookup lookup) {
    lookup.usesStore =
        !LookupSize.isBulk(lookup.candidates.cardinality())
            || !hasLiveLookupOlderThan(PendingWrite.MAX_WAIT_NANOS, /* usesStore= */ true);
    return lookup.usesStore;
  }

  int getLookupCount() {
    return lookups.size();
  }

  /** Returns false if the write of {@code lookup} has been failed. */
  boolean isPending(Lookup lookup) {
    return lookups.contains(lookup);
  }

  /** Releases the ids that {@code lookup} keeps. Its last record must have been checked. */
  void endLookup(Lookup lookup) {
    lookups.remove(lookup);
  }

  void onTick() {
    if (!lookups.isEmpty() && host.getLimits().isUnderRecentIdMemoryPressure()) {
      failStalledBackfillLookups();
    }
    if (hasLiveLookupOlderThan(DEFERRAL_NANOS)) {
      for (Lookup lookup : List.copyOf(lookups)) {
        if (lookup.write.request.allowsDeferral() && lookup.isAwaited()) {
          lookup.write.deferKeys(lookup.candidates);
          appender.appendWrite(lookup.write);
        }
      }
    }
  }

  /**
   * Returns whether a live write has lately waited so long for the disk that another should lead.
   */
  public boolean hasRecentSlowLookup() {
    if (lookups.isEmpty() && slowLookupExpiryNanos == 0) {
      return false;
    }
    long nowNanos = host.getNowNanos();
    if (lookupProgress.checkSlow(
            host.getScheduler().getSliceCount(WorkClass.LIVE),
            host.getHistoryResources().getSlowReadNanos(),
            nowNanos)
        && hasLiveLookupOlderThan(SLOW_LOOKUP_NANOS, /* usesStore= */ false)) {
      slowLookupExpiryNanos = nowNanos + SLOW_LOOKUP_COOLDOWN_NANOS;
    }
    return nowNanos < slowLookupExpiryNanos;
  }

  /** Returns how far recent ids may be evicted without hiding a copy from a pending lookup. */
  public RecentIds.EvictionLimit computeEvictionLimit() {
    return lookups.isEmpty() ? log.getEvictionLimit() : lookups.iterator().next().evictionLimit;
  }

  /**
   * Keeps the ids from {@code logAppendTime} on for the pending lookups, which do not cover them.
   */
  public void lowerEvictionLimits(long logAppendTime) {
    for (Lookup lookup : lookups) {
      lookup.evictionLimit = lookup.evictionLimit.lowerTo(logAppendTime);
    }
  }

  /** Ends all lookups, and passes the writes that await one to {@code onCancelled}. */
  void cancelLookups(Consumer<PendingWrite> onCancelled) {
    lookups.stream().filter(Lookup::isAwaited).forEach(lookup -> onCancelled.accept(lookup.write));
    lookups.clear();
  }

  /** Without slack such a lookup never ends, and its eviction limit would fill the id table. */
  private void failStalledBackfillLookups() {
    for (Lookup lookup : List.copyOf(lookups)) {
      if (lookup.write.request.backfill()
          && host.getNowNanos() - lookup.startNanos > PendingWrite.MAX_WAIT_NANOS) {
        lookups.remove(lookup);
        guard.failWrite(
            lookup.write,
            ErrorCode.THROTTLED,
            "live writes need the memory of the event ids that the history lookup keeps");
      }
    }
  }

  private boolean hasLiveLookupOlderThan(long ageNanos) {
    return hasLiveLookupOlderThan(ageNanos, /* usesStore= */ false)
        || hasLiveLookupOlderThan(ageNanos, /* usesStore= */ true);
  }

  private boolean hasLiveLookupOlderThan(long ageNanos, boolean usesStore) {
    for (Lookup lookup : lookups) {
      if (!lookup.write.request.backfill() && lookup.usesStore == usesStore) {
        return host.getNowNanos() - lookup.startNanos > ageNanos;
      }
    }
    return false;
  }
}
