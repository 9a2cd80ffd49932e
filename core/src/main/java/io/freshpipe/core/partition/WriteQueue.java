package io.freshpipe.core.partition;

import io.freshpipe.core.feature.RecordCostMeter;
import io.freshpipe.core.feature.ViewProgram;
import io.freshpipe.core.history.LookupSize;
import io.freshpipe.core.history.StoredCopy;
import io.freshpipe.core.runtime.WorkClass;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.Request.Write;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordKind;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A leader's writes, from arrival to acknowledgment: validation, admission of backfill, the search
 * for duplicates, and the wait for the commit.
 *
 * <p>A write is appended in order, and a client has one in flight for each partition. So a history
 * lookup holds back the client's other keys too. If it is slow, the write goes on without the keys
 * that need it.
 *
 * <p>Live writes are staged until the node's next flush, and share one entry. With many producers a
 * write has about one record, and each entry costs every replica time and heap until it is sealed.
 */
final class WriteQueue {
  static final int MAX_ENTRY_RECORDS = 256;
  private static final int MAX_WAITING_WRITES = 1024;
  private static final long MAX_UNCOMMITTED_BYTES = 8 << 20;
  private static final long MAX_BACKFILL_UNCOMMITTED_BYTES = 256 << 10;
  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * One replica's CPU time to store and seal a record (journal/http-and-backfill-input.md). The
   * cost of its features is measured.
   */
  private static final long BACKFILL_RECORD_COST_NANOS = 2000;

  /** A replica's event loop cannot interrupt an entry, so this limits the delay that one adds. */
  private static final long MAX_BACKFILL_WRITE_COST_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A deferral costs its keys a round trip, which is longer than a lookup in cached pages. */
  private static final long DEFERRAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final long SLOW_LOOKUP_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Prevents repeated leadership transfers when all replicas exceed {@link #SLOW_LOOKUP_NANOS}. */
  private static final long SLOW_LOOKUP_COOLDOWN_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final PartitionLog log;
  private final PartitionHost host;
  private final RecordCursor cursor = new RecordCursor();
  private final ArrayDeque<PendingWrite> catalogQueue = new ArrayDeque<>();
  private final LiveAdmission liveAdmission;
  private final OrderCaps orderCaps = new OrderCaps();
  private final ArrayDeque<PendingWrite> liveQueue = new ArrayDeque<>();
  private final ArrayDeque<PendingWrite> backfillQueue = new ArrayDeque<>();
  // Each lookup keeps in memory the recent ids that it does not cover.
  private final Set<Lookup> lookups = new LinkedHashSet<>();
  private final ArrayDeque<PendingWrite> commitQueue = new ArrayDeque<>();

  private final ArrayDeque<PendingWrite> stagedWrites = new ArrayDeque<>();
  private final LookupProgress lookupProgress = new LookupProgress(SLOW_LOOKUP_NANOS);
  private final Runnable appendTask = this::appendStagedWrites;
  // The size of the writes in catalogQueue, liveQueue and stagedWrites.
  private long waitingBytes;
  private long slowLookupExpiryNanos;

  /** A search of history for the copies of a write's {@code candidates}. */
  private static final class Lookup {
    final PendingWrite write;
    final BitSet candidates;
    final long startNanos;
    RecentIds.EvictionLimit evictionLimit;
    boolean isMeasuring;
    RecordCostMeter.@Nullable Cost cost;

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

  WriteQueue(PartitionLog log, PartitionHost host) {
    this.log = log;
    this.host = host;
    liveAdmission = new LiveAdmission(host.getLimits(), host.getNowNanos());
  }

  void submitWrite(Write request, Consumer<Response> reply) {
    PendingWrite write = new PendingWrite(request, reply, host.getNowNanos());
    if (!checkWritable(write)) {
      return;
    }
    String exceededLimit = findExceededQueueLimit(write);
    if (exceededLimit != null) {
      refuseForLoad(write, exceededLimit);
      return;
    }
    try {
      resetCursor(write);
      write.recordCount =
          RecordValidator.validateRecords(
              cursor,
              host.getCatalog(),
              request.partition(),
              host.getPartitionCount(),
              host.getClusterClock().getTimeMillis());
    } catch (RecordValidator.DroppedStreamException e) {
      fail(write, ErrorCode.STALE_CATALOG, String.valueOf(e.getMessage()));
      return;
    } catch (MalformedDataException e) {
      // The records may use a stream or field that this node has yet to learn of.
      boolean isCatalogOlder = request.metadataVersion() > host.getMetadataVersion();
      fail(
          write,
          isCatalogOlder ? ErrorCode.UNAVAILABLE : ErrorCode.INVALID_REQUEST,
          String.valueOf(e.getMessage()));
      return;
    }
    write.validatedVersion = host.getMetadataVersion();
    write.arrivalIndex = log.getGroup().getLastIndex();
    if (request.dropsFields()) {
      catalogQueue.addLast(write);
      waitingBytes += request.records().length;
      log.getGroup().requestProof();
      log.requestTicks();
    } else {
      enqueueWrite(write);
      admitBackfill();
    }
  }

  /** Passes on or refuses the writes whose {@link CatalogCheck} can be made. It appends nothing. */
  void checkCatalogs() {
    while (!catalogQueue.isEmpty()) {
      PendingWrite write = catalogQueue.getFirst();
      boolean isCurrent =
          CatalogCheck.isCatalogCurrent(host, log.getGroup().getProofNanos(), write.arrivalNanos);
      if (!isCurrent && host.getNowNanos() - write.arrivalNanos <= MAX_WAIT_NANOS) {
        return;
      }
      catalogQueue.removeFirst();
      waitingBytes -= write.getByteCount();
      StreamSchema extendedStream = CatalogCheck.findExtendedStream(host, write.request);
      if (!isCurrent) {
        fail(
            write,
            ErrorCode.UNAVAILABLE,
            "no majority of the replicas has confirmed the leader's catalog");
      } else if (extendedStream != null) {
        fail(
            write,
            ErrorCode.STALE_CATALOG,
            "stream "
                + extendedStream.name()
                + " has fields that metadata version "
                + write.request.metadataVersion()
                + " lacks");
      } else {
        enqueueWrite(write);
      }
    }
  }

  private void enqueueWrite(PendingWrite write) {
    if (write.request.backfill()) {
      backfillQueue.addLast(write);
    } else {
      resetCursor(write);
      write.maxPlausibleTime = OrderCaps.findMaxPlausibleTime(cursor, host.getClusterClock());
      liveQueue.addLast(write);
      waitingBytes += write.getByteCount();
      admitLiveWrites();
    }
    if (hasWaitingWrites()) {
      log.requestTicks();
    }
  }

  /**
   * Stages the live writes that {@link LiveAdmission} admits, and fails those that have waited too
   * long.
   */
  private void admitLiveWrites() {
    while (!liveQueue.isEmpty()) {
      PendingWrite write = liveQueue.getFirst();
      long nowNanos = host.getNowNanos();
      LiveAdmission.Outcome outcome = liveAdmission.checkWrite(write, nowNanos);
      if (outcome == LiveAdmission.Outcome.WAIT
          && nowNanos - write.arrivalNanos <= MAX_WAIT_NANOS) {
        return;
      }
      liveQueue.removeFirst();
      if (outcome == LiveAdmission.Outcome.ADMIT) {
        if (stagedWrites.isEmpty()) {
          host.scheduleAppend(appendTask);
        }
        stagedWrites.addLast(write);
      } else {
        waitingBytes -= write.getByteCount();
        fail(write, ErrorCode.OVERLOADED, RecentIdPacer.REASON);
      }
    }
  }

  /** Returns whether a write waits for something that a tick must check or time out. */
  boolean hasWaitingWrites() {
    return !(catalogQueue.isEmpty()
        && liveQueue.isEmpty()
        && backfillQueue.isEmpty()
        && lookups.isEmpty());
  }

  void onTick() {
    admitLiveWrites();
    admitBackfill();
    if (!lookups.isEmpty() && host.getLimits().isUnderRecentIdMemoryPressure()) {
      failStalledBackfillLookups();
    }
    if (hasLiveLookupOlderThan(DEFERRAL_NANOS)) {
      for (Lookup lookup : List.copyOf(lookups)) {
        if (lookup.write.request.allowsDeferral() && lookup.isAwaited()) {
          lookup.write.deferKeys(lookup.candidates);
          appendWrite(lookup.write);
        }
      }
    }
  }

  /** Without slack such a lookup never ends, and its eviction limit would fill the id table. */
  private void failStalledBackfillLookups() {
    for (Lookup lookup : List.copyOf(lookups)) {
      if (lookup.write.request.backfill()
          && host.getNowNanos() - lookup.startNanos > MAX_WAIT_NANOS) {
        lookups.remove(lookup);
        fail(
            lookup.write,
            ErrorCode.THROTTLED,
            "live writes need the memory of the event ids that the history lookup keeps");
      }
    }
  }

  private boolean hasLiveLookupOlderThan(long ageNanos) {
    for (Lookup lookup : lookups) {
      if (!lookup.write.request.backfill()) {
        return host.getNowNanos() - lookup.startNanos > ageNanos;
      }
    }
    return false;
  }

  private void appendStagedWrites() {
    OpenEntry entry = new OpenEntry(log, host, orderCaps, false, waitingBytes, stagedWrites);
    while (!stagedWrites.isEmpty()) {
      PendingWrite write = stagedWrites.removeFirst();
      waitingBytes -= write.getByteCount();
      if (checkWritable(write) && !tryStartLookup(write)) {
        addRecords(write, entry);
      }
    }
    entry.close(commitQueue);
  }

  /**
   * Starts the next backfill write if there is slack, and fails those that have waited too long.
   */
  private void admitBackfill() {
    while (!backfillQueue.isEmpty()) {
      PendingWrite write = backfillQueue.getFirst();
      String exceededLimit = findExceededBackfillLimit();
      if (exceededLimit == null) {
        if (!tryStartLookup(backfillQueue.removeFirst())) {
          appendWrite(write);
        }
      } else if (host.getNowNanos() - write.arrivalNanos > MAX_WAIT_NANOS) {
        fail(backfillQueue.removeFirst(), ErrorCode.THROTTLED, exceededLimit);
      } else {
        return;
      }
    }
  }

  /**
   * Returns whether a live write has lately waited so long for the disk that another should lead.
   */
  boolean hasRecentSlowLookup() {
    if (lookups.isEmpty() && slowLookupExpiryNanos == 0) {
      return false;
    }
    long nowNanos = host.getNowNanos();
    if (lookupProgress.checkSlow(
            host.getScheduler().getSliceCount(WorkClass.LIVE),
            host.getHistoryResources().getSlowReadNanos(),
            nowNanos)
        && hasLiveLookupOlderThan(SLOW_LOOKUP_NANOS)) {
      slowLookupExpiryNanos = nowNanos + SLOW_LOOKUP_COOLDOWN_NANOS;
    }
    return nowNanos < slowLookupExpiryNanos;
  }

  void acknowledgeThrough(long commitIndex) {
    while (!commitQueue.isEmpty() && commitQueue.getFirst().index <= commitIndex) {
      if (!isCatalogConfirmed(commitQueue.getFirst())) {
        return;
      }
      PendingWrite write = commitQueue.removeFirst();
      if (write.validatedVersion < host.getMetadataVersion()
          && CatalogCheck.hasDroppedStream(host, write.request)) {
        // STALE_CATALOG would mean that no record is applied. The resend gets that code.
        fail(write, ErrorCode.UNAVAILABLE, "a stream was dropped before the write committed");
      } else {
        write.sendAcknowledgment(log);
      }
    }
  }

  /**
   * Returns whether the node has every command that succeeded before a committed write arrived. The
   * commit of a later entry is the round trip that shows it. A write of only duplicates may have
   * none.
   */
  private boolean isCatalogConfirmed(PendingWrite write) {
    return (write.index > write.arrivalIndex && !host.hasNewerMetadataSince(write.arrivalNanos))
        || log.getMark().watermark().proofNanos() > write.arrivalNanos;
  }

  void failAll() {
    for (Collection<PendingWrite> writes :
        List.of(catalogQueue, liveQueue, backfillQueue, stagedWrites, commitQueue)) {
      writes.forEach(write -> fail(write, ErrorCode.NOT_LEADER, "the leadership changed"));
      writes.clear();
    }
    lookups.stream()
        .filter(Lookup::isAwaited)
        .forEach(lookup -> fail(lookup.write, ErrorCode.NOT_LEADER, "the leadership changed"));
    lookups.clear();
    waitingBytes = 0;
  }

  /** Returns how far recent ids may be evicted without hiding a copy from a pending lookup. */
  RecentIds.EvictionLimit computeEvictionLimit() {
    return lookups.isEmpty() ? log.getEvictionLimit() : lookups.iterator().next().evictionLimit;
  }

  /** Keeps the ids from {@code sourceTime} on for the pending lookups, which do not cover them. */
  void lowerEvictionLimits(long sourceTime) {
    for (Lookup lookup : lookups) {
      lookup.evictionLimit = lookup.evictionLimit.lowerTo(sourceTime);
    }
  }

  /** Returns whether the write may go on; otherwise fails it. */
  private boolean checkWritable(PendingWrite write) {
    String exceededLimit = findExceededMemoryLimit();
    if (!log.getGroup().canPropose()) {
      fail(write, ErrorCode.REDIRECTED, "this replica does not lead");
    } else if (log.getRecentIds() == null || !host.getClusterClock().allowsWrites()) {
      fail(
          write,
          ErrorCode.UNAVAILABLE,
          "the leader is still loading recent event ids or the cluster time");
    } else if (exceededLimit != null) {
      refuseForLoad(write, exceededLimit);
    } else {
      return true;
    }
    return false;
  }

  /**
   * A write within an equal share of the queue's bytes is limited only by the count, so large ones
   * cannot displace it.
   */
  private @Nullable String findExceededQueueLimit(PendingWrite write) {
    int writeCount =
        catalogQueue.size()
            + liveQueue.size()
            + backfillQueue.size()
            + stagedWrites.size()
            + lookups.size()
            + commitQueue.size();
    if (writeCount >= MAX_WAITING_WRITES) {
      return "the partition has reached its limit of " + MAX_WAITING_WRITES + " uncommitted writes";
    }
    long byteCount = getUncommittedBytes() + waitingBytes;
    return write.getByteCount() > MAX_UNCOMMITTED_BYTES / MAX_WAITING_WRITES
            && byteCount > MAX_UNCOMMITTED_BYTES
        ? "the partition has %d uncommitted bytes, above its limit of %d"
            .formatted(byteCount, MAX_UNCOMMITTED_BYTES)
        : null;
  }

  private void refuseForLoad(PendingWrite write, String reason) {
    fail(write, write.request.backfill() ? ErrorCode.THROTTLED : ErrorCode.OVERLOADED, reason);
  }

  private @Nullable String findExceededMemoryLimit() {
    String exceededLimit = log.findExceededLimit();
    return exceededLimit == null && log.getGroup().isQuorumUnderMemoryPressure()
        ? "the followers have reached a memory or disk limit"
        : exceededLimit;
  }

  private @Nullable String findExceededBackfillLimit() {
    String exceededLimit = host.getLimits().findExceededBackfillLimit();
    if (exceededLimit != null) {
      return exceededLimit;
    }
    if (!log.getGroup().doFollowersAcceptBackfill()) {
      return "a follower has no slack, memory or disk space to spare";
    }
    if (getUncommittedBytes() > MAX_BACKFILL_UNCOMMITTED_BYTES || !log.acceptsBackfill()) {
      return "the partition is still storing earlier records";
    }
    return null;
  }

  /**
   * Appends a backfill write whose lookup has ended, or fails it after the timeout. Returns false
   * if it must wait. Lookups end in bursts, so an earlier permit would not spread the appends.
   */
  private boolean tryAppendBackfill(Lookup lookup) {
    if (!lookups.contains(lookup)) {
      return true;
    }
    PendingWrite write = lookup.write;
    String exceededLimit = findExceededBackfillLimit();
    if (exceededLimit == null && host.getScheduler().hasBackfillPermit()) {
      if (!tryMeasureAndAppend(lookup)) {
        return false;
      }
    } else if (host.getNowNanos() - write.arrivalNanos > MAX_WAIT_NANOS) {
      fail(
          write,
          ErrorCode.THROTTLED,
          Objects.requireNonNullElse(exceededLimit, "waiting for a permit"));
    } else {
      return false;
    }
    lookups.remove(lookup);
    return true;
  }

  /** Returns false while a worker measures the write's cost. */
  private boolean tryMeasureAndAppend(Lookup lookup) {
    PendingWrite write = lookup.write;
    if (!lookup.isMeasuring) {
      List<ViewProgram> programs = log.findActivePrograms();
      if (programs == null) {
        fail(write, ErrorCode.THROTTLED, "the leader is still compiling an active view");
        return true;
      }
      lookup.isMeasuring = true;
      new RecordCostMeter(
              programs,
              host.getRuntime().clock()::getThreadCpuNanos,
              host.getClusterClock().getTimeMillis())
          .startMeasurement(
              write.request.records(),
              MAX_BACKFILL_WRITE_COST_NANOS,
              host.getScheduler(),
              cost -> lookup.cost = cost);
    }
    if (lookup.cost != null) {
      chargeAndAppend(write, lookup.cost);
    }
    return lookup.cost != null;
  }

  /** Charges a backfill write's cost and appends it, unless it is too costly for one step. */
  private void chargeAndAppend(PendingWrite write, RecordCostMeter.Cost cost) {
    host.getScheduler().chargeBackfill(cost.nanos(), 0);
    if (!cost.isComplete()) {
      // The client halves the batch.
      fail(
          write,
          ErrorCode.OVERLOADED,
          "the features of "
              + write.recordCount
              + " backfill records need too much CPU time for one batch");
      return;
    }
    // A node follows in proportion to what it leads, and takes no permit as a follower.
    long replicaCount = log.getGroup().getMembership().voters().size();
    host.getScheduler()
        .chargeBackfill(
            replicaCount * (cost.nanos() + write.recordCount * BACKFILL_RECORD_COST_NANOS),
            replicaCount * write.getByteCount());
    appendWrite(write);
  }

  /**
   * Returns false if the recent ids cover all of the write's records that are not deferred.
   * Otherwise the write has a lookup, or has failed.
   */
  private boolean tryStartLookup(PendingWrite write) {
    RecentIds recentIds = log.getRecentIds();
    RecentIds.EvictionLimit evictionLimit = log.getEvictionLimit();
    if (recentIds != null) {
      // Whatever this limit lets the table evict during the lookup must be a candidate.
      recentIds.raiseHorizon(evictionLimit.logTimeMillis() - RecentIds.RESEND_WINDOW_MILLIS);
    }
    BitSet candidates = new BitSet();
    resetCursor(write);
    for (int i = 0; recentIds != null && cursor.next(); i++) {
      if (write.request.backfill() || recentIds.needsHistoryLookup(cursor.getTimeMillis())) {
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
        && hasLiveLookupOlderThan(MAX_WAIT_NANOS)) {
      // A lookup outlasts its client's timeout, so the backlog would grow until none ends in time.
      fail(
          write,
          ErrorCode.THROTTLED,
          "late events arrive faster than the leader can look them up in history");
      return true;
    }
    Lookup lookup = new Lookup(write, candidates, evictionLimit, host.getNowNanos());
    lookups.add(lookup);
    log.requestTicks();
    log.getHistory()
        .findDuplicates(
            write.request.records(),
            candidates,
            write.request.backfill(),
            copies -> {
              if (lookups.contains(lookup) && lookup.isAwaited()) {
                write.duplicates.setHistoryCopies(copies);
                if (write.request.backfill()) {
                  host.getBackfillScheduler().scheduleAppend(() -> tryAppendBackfill(lookup));
                  return;
                }
                // The lookup's eviction limit must hold until the last record is checked.
                appendWrite(write);
              }
              lookups.remove(lookup);
            },
            failure -> {
              if (lookups.remove(lookup) && lookup.isAwaited()) {
                fail(write, ErrorCode.UNAVAILABLE, "the history lookup failed: " + failure);
              }
            });
    return true;
  }

  private void appendWrite(PendingWrite write) {
    if (write.request.backfill() && !host.getLimits().hasRoomForBackfillIds(write.recordCount)) {
      // Unlike THROTTLED, this makes the client halve the batch, which might otherwise never fit.
      fail(
          write,
          ErrorCode.OVERLOADED,
          "the ids of "
              + write.recordCount
              + " backfill records would take the memory reserved for live writes");
    } else if (checkWritable(write)) {
      OpenEntry entry =
          new OpenEntry(
              log, host, orderCaps, write.request.backfill(), write.getByteCount(), List.of(write));

      addRecords(write, entry);
      entry.close(commitQueue);
    }
  }

  private void addRecords(PendingWrite write, OpenEntry entry) {
    RecentIds recentIds = Objects.requireNonNull(log.getRecentIds());
    boolean isLive = !write.request.backfill();
    long sourceTime = entry.sourceTime;
    long nowMillis = host.getClusterClock().getTimeMillis();
    resetCursor(write);
    RecentIds.Identities identities = recentIds.hashRecords(cursor, write.recordCount);
    resetCursor(write);
    for (int i = 0; cursor.next(); i++) {
      recentIds.selectIdentity(identities, i);
      if (write.deferred.get(i)) {
        continue;
      }
      StoredCopy copy =
          write.duplicates.checkRecord(
              i,
              recentIds.findCopy(cursor.getTimeMillis(), isLive, sourceTime),
              sourceTime,
              write.request);
      if (copy != null) {
        if (copy.isConflict()) {
          host.getIngestStatistics().addConflict(cursor.getStreamId());
        }
        if (isLive && !copy.hasExactLiveCopy()) {
          RecordKind kind =
              RecordKind.selectAliasKind(copy.isConflict(), recentIds.isInResendWindow(sourceTime));
          recentIds.addAlias(cursor.getTimeMillis(), sourceTime, kind);
          entry.addAlias(cursor, kind);
        }
        continue;
      }
      recentIds.addRecord(
          cursor.getTimeMillis(), isLive, sourceTime, entry.computeBatchIdOrTag(write));
      if (isLive) {
        host.getIngestStatistics().addRecord(write.request.partition(), cursor, nowMillis);
      }
      entry.addRecord(cursor, write);
    }
    entry.addWrite(write);
  }

  private long getUncommittedBytes() {
    return log.getGroup()
        .getBytesBetween(log.getGroup().getCommitIndex(), log.getGroup().getLastIndex());
  }

  private void resetCursor(PendingWrite write) {
    cursor.reset(write.request.records(), 0, write.getByteCount());
  }

  private void fail(PendingWrite write, ErrorCode code, String message) {
    write.reply.accept(
        new Response.Failure(
            write.request.requestId(),
            code,
            log.getGroup().getLeaderId(),
            host.getMetadataVersion(),
            message));
  }
}
