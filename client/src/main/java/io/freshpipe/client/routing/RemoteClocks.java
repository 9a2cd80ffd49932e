package io.freshpipe.client.routing;

import io.freshpipe.protocol.message.ClockBaselines;
import io.freshpipe.protocol.message.ClockReading;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The nodes' clocks, which all reads of a client share. Once for each poll, it checks the answers
 * that wait for readings, and sends at most one request to each node.
 */
final class RemoteClocks {
  private final Scheduler scheduler;
  private final ConnectionPool pool;
  private final Scheduler.Timer timer;
  private final Map<Integer, RemoteClock> clocksByNode = new HashMap<>();
  private final RecentClocks recentClocks = new RecentClocks();
  private final Set<RemoteClock> dueClocks = new LinkedHashSet<>();
  private final List<ReadAttempt> newAttempts = new ArrayList<>();
  private final List<ReadAttempt> waitingAttempts = new ArrayList<>();
  private long lastInstant;
  private long lastOldProofAt = Scheduler.DISTANT_PAST;
  private long lastAttemptAt = Scheduler.DISTANT_PAST;

  RemoteClocks(Scheduler scheduler, ConnectionPool pool) {
    this.scheduler = scheduler;
    this.pool = pool;
    timer = scheduler.createTimer(this::runPendingWork);
  }

  RemoteClock getClock(int nodeId) {
    return clocksByNode.computeIfAbsent(nodeId, RemoteClock::new);
  }

  RecentClocks getRecentClocks() {
    return recentClocks;
  }

  /**
   * Returns about {@code now}, but a later instant for each call, even if the clock has stopped.
   */
  long createInstant(long now) {
    lastInstant = Math.max(now, lastInstant + 1);
    return lastInstant;
  }

  /** Lets {@code attempt} request its readings once its decision's other attempts are sent. */
  void addAttempt(ReadAttempt attempt) {
    newAttempts.add(attempt);
    scheduleWork();
  }

  /** Returns when an earlier poll last sent an attempt. */
  long getLastAttemptAt() {
    return lastAttemptAt;
  }

  void awaitReadings(ReadAttempt attempt) {
    waitingAttempts.add(attempt);
  }

  /** Requests a reading from after {@code instant}. */
  void requestReading(RemoteClock clock, long instant) {
    clock.recordRequest(instant);
    dueClocks.add(clock);
    scheduleWork();
  }

  /** Returns when an answer last had a proof older than {@link ClockReadings#OLD_PROOF_NANOS}. */
  long getLastOldProofAt() {
    return lastOldProofAt;
  }

  void recordAnswer(RemoteClock clock, ClockBaselines baselines, long sentAt, long now) {
    clock.setProofAgeNanos(baselines.getUncoveredNanos());
    if (baselines.getUncoveredNanos() > ClockReadings.OLD_PROOF_NANOS) {
      lastOldProofAt = now;
    }
    addReading(clock, baselines.arrival(), sentAt, now);
  }

  private void addReading(RemoteClock clock, ClockReading reading, long sentAt, long now) {
    clock.addReading(reading, sentAt, now);
    recentClocks.recordReading(clock, now);
    wakeWaitingAttempts();
  }

  private void wakeWaitingAttempts() {
    if (!waitingAttempts.isEmpty()) {
      scheduleWork();
    }
  }

  private void scheduleWork() {
    timer.scheduleNoLaterThan(Scheduler.DISTANT_PAST);
  }

  private void runPendingWork() {
    newAttempts.forEach(ReadAttempt::requestReadings);
    if (!newAttempts.isEmpty()) {
      lastAttemptAt = lastInstant;
    }
    newAttempts.clear();
    waitingAttempts.removeIf(attempt -> !attempt.recheckAnswer());
    dueClocks.forEach(this::sendRequest);
    dueClocks.clear();
  }

  private void sendRequest(RemoteClock clock) {
    long sentAt = lastInstant;
    clock.recordRequest(sentAt);
    pool.getEndpoint(clock.nodeId)
        .send(
            Request.ReadClock::new,
            response -> {
              if (response instanceof Response.Clock answer) {
                addReading(clock, answer.reading(), sentAt, scheduler.getNow());
              } else {
                wakeWaitingAttempts();
              }
            });
  }
}
