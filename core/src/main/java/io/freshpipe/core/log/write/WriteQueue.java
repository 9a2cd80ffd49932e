package io.freshpipe.core.log.write;

import io.freshpipe.core.base.runtime.DecisionMetrics.Wait;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.Request.Write;
import io.freshpipe.protocol.message.Response;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A leader's writes, from arrival to acknowledgment. It connects the stages:
 *
 * <ol>
 *   <li>validation, in {@link WriteValidator};
 *   <li>admission, in {@link LiveAdmission} or {@link BackfillQueue};
 *   <li>a search of history for late records, in {@link DuplicateLookups};
 *   <li>deduplication, in {@code Deduplicator};
 *   <li>the append, in {@link WriteAppender};
 *   <li>acknowledgment, in {@link CommitQueue}.
 * </ol>
 *
 * <p>Live writes are staged until the node's next flush, and share one entry. With many producers a
 * write has about one record, and each entry costs every replica time and heap until it is sealed.
 */
public final class WriteQueue {
  static final int MAX_ENTRY_RECORDS = 256;
  private static final int MAX_WAITING_WRITES = 1024;
  private static final long MAX_UNCOMMITTED_BYTES = 8 << 20;

  private final WritableLog log;
  private final WriteHost host;
  private final WriteGuard guard;
  private final WriteValidator validator;
  private final LiveAdmission liveAdmission;
  private final BackfillQueue backfill;
  private final WriteDeque stagedWrites = new WriteDeque();
  private final DuplicateLookups lookups;
  private final WriteAppender appender;
  private final CommitQueue commits;
  // Every waiting write is in one of these, or has a lookup.
  private final List<WriteDeque> allWrites;
  private final Runnable appendTask = this::appendStagedWrites;
  // Whether the staged writes have missed their flush, so that a tick must schedule another.
  private boolean isAppendDelayed;

  public WriteQueue(WritableLog log, WriteHost host) {
    this.log = log;
    this.host = host;
    guard = new WriteGuard(log, host);
    commits = new CommitQueue(log, host, guard);
    appender = new WriteAppender(log, host, guard, commits.getWaitingWrites());
    lookups = new DuplicateLookups(log, host, guard, appender);
    backfill = new BackfillQueue(log, host, guard, lookups, appender);
    liveAdmission = new LiveAdmission(host, guard, this::stageWrite);
    validator = new WriteValidator(log, host, guard, this::enqueueWrite);
    allWrites =
        List.of(
            validator.getWaitingWrites(),
            validator.getHeldWrites(),
            liveAdmission.getWaitingWrites(),
            backfill.getWaitingWrites(),
            stagedWrites,
            commits.getWaitingWrites());
  }

  void submitWrite(Write request, Consumer<Response> reply) {
    if (request.minBacklogCount() > 0 && log.getGroup().canPropose()) {
      host.getBacklogScheduler().submitWrite(request, reply, this::startWrite, host.getNowNanos());
    } else {
      startWrite(request, reply);
    }
  }

  private void startWrite(Write request, Consumer<Response> reply) {
    PendingWrite write = new PendingWrite(request, reply, host.getNowNanos());
    String blockedReason =
        log.getGroup().isLeader() ? log.getStarts().findWriteBlockedReason() : null;
    if (blockedReason != null) {
      guard.failWrite(write, ErrorCode.UNAVAILABLE, blockedReason);
      return;
    }
    // The staged writes have passed within this round, and the append checks all of them again.
    boolean joinsStagedWrites = !stagedWrites.isEmpty() && !request.backfill();
    if (!guard.checkWritable(write, joinsStagedWrites ? null : guard.findRefusal())) {
      return;
    }
    String exceededLimit = findExceededQueueLimit(write);
    if (exceededLimit != null) {
      guard.refuseForLoad(write, exceededLimit);
      return;
    }
    if (validator.submitWrite(write) && !request.dropsFields()) {
      backfill.admitWrites();
    }
  }

  public void checkCatalogs() {
    validator.checkCatalogs();
  }

  /** Returns whether a write waits for something that a tick must check or time out. */
  public boolean hasWaitingWrites() {
    return !(validator.getWaitingWrites().isEmpty()
        && validator.getHeldWrites().isEmpty()
        && liveAdmission.getWaitingWrites().isEmpty()
        && backfill.getWaitingWrites().isEmpty()
        && lookups.getLookupCount() == 0
        && !appender.getStager().needsTicks()
        && !isAppendDelayed);
  }

  public void onTick() {
    validator.releaseHeldWrites();
    liveAdmission.admitWrites();
    backfill.admitWrites();
    lookups.onTick();
    if (appender.getStager().needsTicks() && canReleaseRecords()) {
      appender.getStager().releaseIfDue();
    }
    if (isAppendDelayed) {
      isAppendDelayed = false;
      host.scheduleAppend(appendTask);
    }
  }

  /** A memory limit does not apply, since no seal can free memory before the release. */
  private boolean canReleaseRecords() {
    WriteGuard.Refusal refusal = guard.findRefusal();
    return (refusal == null || refusal.code() == null)
        && log.getStarts().findWriteBlockedReason() == null
        && !log.awaitsIdIndex();
  }

  public DuplicateLookups getLookups() {
    return lookups;
  }

  public void acknowledgeThrough(long commitIndex) {
    commits.acknowledgeThrough(commitIndex);
  }

  public void failAll() {
    Consumer<PendingWrite> failWrite =
        write -> guard.failWrite(write, ErrorCode.NOT_LEADER, "the leadership changed");
    for (WriteDeque writes : allWrites) {
      while (!writes.isEmpty()) {
        failWrite.accept(writes.removeFirst());
      }
    }
    lookups.cancelLookups(failWrite);
  }

  private void enqueueWrite(PendingWrite write) {
    // The validation has just loaded the records into the CPU's cache.
    write.hashIds(host.getCatalog());
    if (write.request.backfill()) {
      backfill.getWaitingWrites().addLast(write);
    } else {
      liveAdmission.submitWrite(write);
    }
    if (write.request.backfill() || !liveAdmission.getWaitingWrites().isEmpty()) {
      log.requestTicks();
    }
  }

  private void stageWrite(PendingWrite write) {
    if (write.request.minBacklogCount() == 0) {
      host.getBacklogScheduler().countCurrentRecords(write.recordCount);
    }
    if (write.request.needsUrgentFlush()) {
      host.scheduleUrgentAppend(appendTask, log.getGroup().getHostPeerIds());
    } else if (stagedWrites.isEmpty()) {
      host.scheduleAppend(appendTask);
    }
    stagedWrites.addLast(write);
  }

  private void appendStagedWrites() {
    isAppendDelayed =
        !stagedWrites.isEmpty() && (log.awaitsIdIndex() || appender.awaitsOrderCap(stagedWrites));
    if (isAppendDelayed) {
      log.requestTicks();
    } else if (!stagedWrites.isEmpty()) {
      appender.appendLiveWrites(
          stagedWrites,
          write -> {
            write.recordWait(Wait.APPEND, host);
            return !lookups.tryStartLookup(write, this::appendLateWrite);
          });
    }
  }

  private void appendLateWrite(DuplicateLookups.Lookup lookup) {
    appender.appendWrite(lookup.write);
    lookups.endLookup(lookup);
  }

  /**
   * A write within an equal share of the queue's bytes is limited only by the count, so large ones
   * cannot displace it.
   */
  private @Nullable String findExceededQueueLimit(PendingWrite write) {
    int writeCount = lookups.getLookupCount();
    for (WriteDeque writes : allWrites) {
      writeCount += writes.getWriteCount();
    }
    if (writeCount >= MAX_WAITING_WRITES) {
      return "the partition has reached its limit of " + MAX_WAITING_WRITES + " uncommitted writes";
    }
    if (write.getByteCount() <= MAX_UNCOMMITTED_BYTES / MAX_WAITING_WRITES) {
      return null;
    }
    long byteCount =
        guard.getUncommittedBytes()
            + validator.getWaitingWrites().getByteCount()
            + liveAdmission.getWaitingWrites().getByteCount()
            + stagedWrites.getByteCount();
    return byteCount > MAX_UNCOMMITTED_BYTES
        ? "the partition has %d uncommitted bytes, above its limit of %d"
            .formatted(byteCount, MAX_UNCOMMITTED_BYTES)
        : null;
  }
}
