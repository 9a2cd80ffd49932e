package io.freshpipe.client.routing;

import io.freshpipe.protocol.message.ClockBaselines;
import io.freshpipe.protocol.message.ClockReading;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * The nodes' clocks, which all reads of a client share. Once for each poll, it checks the answers
 * that wait for readings, and sends at most one request to each node.
 */
final class RemoteClocks {
  /** From this age, a third clock keeps a bound under 100 ms for a third longer. */
  static final long OLD_PROOF_NANOS = 35 * Scheduler.MILLISECOND;

  private static final long MIN_LAG_THRESHOLD_NANOS = 150 * Scheduler.MILLISECOND;

  /** The oldest proof that the nodes' pacing explains. An older one counts as this in the mean. */
  private static final long MAX_PACED_PROOF_NANOS = 200 * Scheduler.MILLISECOND;

  private static final int PROOF_SAMPLE_COUNT = 1024;

  /** A client keeps its contacts for this long after a read. */
  private static final long CONTACT_RETENTION_NANOS = 60 * Scheduler.SECOND;

  /** A kept contact adds at most twice this to a bound. */
  private static final long CONTACT_INTERVAL_NANOS = 125 * Scheduler.MILLISECOND;

  private final Scheduler scheduler;
  private final ConnectionPool pool;
  private final Scheduler.Timer timer;
  private final NodeTable<RemoteClock> clocksByNode = new NodeTable<>(RemoteClock::new);
  private final ClientStalls stalls = new ClientStalls();
  private final RecentClocks recentClocks = new RecentClocks();
  private final Set<RemoteClock> dueClocks = new LinkedHashSet<>();
  private final List<ReadAttempt> newAttempts = new ArrayList<>();
  private final List<ReadAttempt> waitingAttempts = new ArrayList<>();
  private final ZoneDistances distances;
  private final Scheduler.Timer contactTimer;
  private final Map<RemoteClock, Long> contactExpiryTimes = new LinkedHashMap<>();
  private long lastInstant;
  private long meanProofAgeNanos;
  private long lastAttemptAt = Scheduler.DISTANT_PAST;

  RemoteClocks(Scheduler scheduler, ConnectionPool pool, ZoneDistances distances) {
    this.distances = distances;
    contactTimer = scheduler.createTimer(this::renewContacts);
    this.scheduler = scheduler;
    this.pool = pool;
    timer = scheduler.createTimer(this::runPendingWork);
  }

  RemoteClock getClock(int nodeId) {
    return clocksByNode.get(nodeId);
  }

  ZoneDistances getDistances() {
    return distances;
  }

  /**
   * Keeps a recent reading of {@code clock}. A node outside the partition has no baseline in an
   * answer, so the client needs its own, from before the proof.
   */
  void keepContact(RemoteClock clock, long now) {
    contactExpiryTimes.put(clock, now + CONTACT_RETENTION_NANOS);
  }

  ClientStalls getStalls() {
    return stalls;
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

  /**
   * Returns the bound above which a replica lags, even if its answer is fresh. It is relative to
   * the usual age of a proof, since loaded nodes renew their proofs less often.
   */
  long getLagThresholdNanos() {
    return Math.max(MIN_LAG_THRESHOLD_NANOS + getDistanceAgeNanos(), meanProofAgeNanos * 5 / 2);
  }

  /** Returns the age from which a proof is unusually old. */
  long getOldProofNanos() {
    return Math.min(
            RemoteClock.STALLED_PROOF_NANOS, Math.max(OLD_PROOF_NANOS, meanProofAgeNanos * 3 / 2))
        + getDistanceAgeNanos();
  }

  /** A proof takes one round trip between regions, and the commit that it awaits another. */
  private long getDistanceAgeNanos() {
    return 2 * distances.getMaxDistanceNanos();
  }

  /** Returns an age that the proof in the next answer of {@code clock}'s node rarely exceeds. */
  long estimateProofAgeNanos(RemoteClock clock) {
    return Math.max(
        Math.min(clock.getProofAgeNanos(), getLagThresholdNanos()), meanProofAgeNanos * 3 / 2);
  }

  void recordAnswer(RemoteClock clock, ClockBaselines baselines, long sentAt, long now) {
    long ageNanos = baselines.getUncoveredNanos();
    clock.recordProofAge(
        ageNanos, getOldProofNanos(), RemoteClock.STALLED_PROOF_NANOS + getDistanceAgeNanos(), now);
    if (ageNanos > 0) {
      meanProofAgeNanos +=
          (Math.min(ageNanos, MAX_PACED_PROOF_NANOS) - meanProofAgeNanos) / PROOF_SAMPLE_COUNT;
    }
    addReading(clock, baselines.arrival(), sentAt, now);
  }

  private void addReading(RemoteClock clock, ClockReading reading, long sentAt, long now) {
    clock.addReading(reading, sentAt, now);
    distances.recordRoundTrip(clock.nodeId, now - sentAt, now);
    recentClocks.recordReading(clock, now);
    stalls.recordResponse(now);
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
      if (distances.hasSeveralZones()) {
        contactTimer.scheduleNoLaterThan(lastAttemptAt + CONTACT_INTERVAL_NANOS);
      }
    }
    newAttempts.clear();
    waitingAttempts.removeIf(attempt -> !attempt.recheckAnswer());
    dueClocks.forEach(this::sendRequest);
    dueClocks.clear();
  }

  private void renewContacts() {
    long now = createInstant(scheduler.getNow());
    IntPredicate isResponsive = nodeId -> pool.getEndpoint(nodeId).isResponsive(now);
    distances.probeZones(isResponsive, nodeId -> requestReading(getClock(nodeId), now), now);
    contactExpiryTimes.values().removeIf(expiresAt -> expiresAt < now);
    for (RemoteClock clock : contactExpiryTimes.keySet()) {
      if (now - clock.getRequestedAt() >= CONTACT_INTERVAL_NANOS
          && isResponsive.test(clock.nodeId)) {
        requestReading(clock, now);
      }
    }
    if (now - lastAttemptAt < CONTACT_RETENTION_NANOS) {
      contactTimer.scheduleAfter(CONTACT_INTERVAL_NANOS);
    }
  }

  private void sendRequest(RemoteClock clock) {
    long sentAt = lastInstant;
    clock.recordRequest(sentAt);
    stalls.recordRequest(clock.nodeId, sentAt);
    pool.getEndpoint(clock.nodeId)
        .send(
            Request.ReadClock::new,
            response -> {
              if (response instanceof Response.Clock answer) {
                addReading(clock, answer.reading(), sentAt, scheduler.getNow());
              } else {
                clock.recordFailure(sentAt);
                wakeWaitingAttempts();
              }
            });
  }
}
