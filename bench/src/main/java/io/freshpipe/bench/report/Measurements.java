package io.freshpipe.bench.report;

import io.freshpipe.bench.workload.GeneratedEvent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.PackedHistogram;
import org.jspecify.annotations.Nullable;

/**
 * Latencies and counts, each attributed to the time when its request was due. Context ages are in
 * milliseconds and latencies in microseconds. One thread uses an instance.
 */
public final class Measurements {
  /** The completion time of a request that failed or was never sent. */
  public static final long FAILED = Long.MAX_VALUE;

  /** A decision that is answered later than this after it was due has an infinite context age. */
  public static final long DECISION_DEADLINE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** The same for a decision with {@code write}. */
  public static final long WRITE_DECISION_DEADLINE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The histogram value that stands for infinity. */
  static final long INFINITE = 1L << 32;

  static final String CONTEXT_AGE = "context_age";
  static final String SEND_TO_VISIBLE = "send_to_visible";
  static final String READ = "read";
  static final String ACK = "ack";
  static final String GENERATOR_LATENESS = "generator_lateness";
  static final String SECOND_PREFIX = "second/";
  static final String PARTITION_PREFIX = "partition/";
  static final String NODE_PREFIX = "node/";
  static final String CLIENT_PREFIX = "client/";

  private static final int SIGNIFICANT_DIGITS = 3;

  /**
   * One key's part of a decision.
   *
   * @param partition the key's partition, or -1 if it is not known
   * @param nodeId the node that answered
   * @param boundMillis the bound with transit, or -1 if no replica answered
   * @param failure why the result is not fresh, or null if it is
   */
  public record KeyResult(int partition, int nodeId, long boundMillis, @Nullable String failure) {}

  /** The decisions of one second, and the totals so far. Ages are null without decisions. */
  public record Snapshot(
      int second,
      @Nullable Double contextAgeP50Millis,
      @Nullable Double contextAgeP99Millis,
      long decisionCount,
      long notFreshCount,
      long acknowledgedEventCount) {}

  private final Schedule schedule;
  private final Timeline timeline;
  private final DecisionCauses causes;
  private final Histogram contextAges = createHistogram();
  private final Histogram readLatencies = createHistogram();
  private final Histogram ackLatencies = createHistogram();
  private final Histogram visibleLatencies = createHistogram();
  private final Histogram latenesses = createHistogram();
  private final Map<Integer, Histogram> agesBySecond = new HashMap<>();
  private final Map<Integer, Histogram> agesByPartition = new HashMap<>();
  private final Map<Integer, Histogram> agesByNode = new HashMap<>();
  private final Map<String, Histogram> agesByClient = new HashMap<>();
  private final Map<String, Long> notFreshCounts = new TreeMap<>();
  private final RefusedWrites refusedWrites = new RefusedWrites();
  private final long[] lastAckNanosByPartition;
  private long longestAckGapNanos;
  private long notFreshCount;
  private long acknowledgedCount;
  private long arrivedAcknowledgmentCount;
  private final long deadlineNanos;
  private long duplicateCount;
  private long refusedCount;

  public Measurements(Schedule schedule, int partitionCount, long deadlineNanos) {
    this.deadlineNanos = deadlineNanos;
    this.schedule = schedule;
    timeline = new Timeline(schedule);
    causes = new DecisionCauses(schedule, deadlineNanos);
    lastAckNanosByPartition = new long[partitionCount];
  }

  static Histogram createHistogram() {
    return new Histogram(INFINITE, SIGNIFICANT_DIGITS);
  }

  static Histogram createSparseHistogram() {
    return new PackedHistogram(INFINITE, SIGNIFICANT_DIGITS);
  }

  public Timeline getTimeline() {
    return timeline;
  }

  public DecisionCauses getCauses() {
    return causes;
  }

  /** Records how long after it was due a request was handed to the client. */
  public void recordLateness(long dueNanos, long sentNanos) {
    recordLatency(latenesses, dueNanos, sentNanos);
  }

  public void recordProbe(long dueNanos, long visibleNanos) {
    recordLatency(visibleLatencies, dueNanos, visibleNanos);
  }

  public void recordDecision(
      String client, long dueNanos, long receivedNanos, List<KeyResult> results) {
    String lateFailure = receivedNanos - dueNanos > deadlineNanos ? "late" : null;
    String failure = lateFailure;
    long bound = -1;
    boolean answered = true;
    for (KeyResult result : results) {
      failure = result.failure == null ? failure : result.failure;
      bound = Math.max(bound, result.boundMillis);
      answered &= result.boundMillis >= 0;
      if (schedule.isMeasured(dueNanos) && result.partition >= 0) {
        long age = (result.failure == null && lateFailure == null) ? result.boundMillis : INFINITE;
        recordAge(agesByPartition, result.partition, age);
        recordAge(agesByNode, result.nodeId, age);
      }
    }
    timeline.incrementCount(Timeline.Column.DECISION_COUNT, dueNanos);
    timeline.recordValue(
        Timeline.Column.CONTEXT_AGE_MAX_MS,
        dueNanos,
        failure == null ? (double) bound : Double.POSITIVE_INFINITY);
    timeline.recordValue(
        Timeline.Column.STALENESS_BOUND_MAX_MS, dueNanos, bound < 0 ? Double.NaN : (double) bound);
    timeline.recordValue(
        Timeline.Column.READ_MAX_MS, dueNanos, computeMillis(dueNanos, receivedNanos));
    if (failure != null) {
      timeline.incrementCount(Timeline.Column.NOT_FRESH_COUNT, dueNanos);
    }
    recordLatency(readLatencies, dueNanos, answered ? receivedNanos : FAILED);
    if (schedule.isMeasured(dueNanos)) {
      long age = failure == null ? bound : INFINITE;
      contextAges.recordValue(age);
      int second = (int) TimeUnit.NANOSECONDS.toSeconds(dueNanos - schedule.startNanos());
      recordAge(agesBySecond, second, age);
      recordAge(agesByClient, client, age);
      if (failure != null) {
        notFreshCount++;
        notFreshCounts.merge("not_fresh_" + failure + "_count", 1L, Long::sum);
      }
    }
  }

  private static <K> void recordAge(Map<K, Histogram> histograms, K key, long ageMillis) {
    histograms.computeIfAbsent(key, _ -> createSparseHistogram()).recordValue(ageMillis);
  }

  /** Records an acknowledged write. {@code partition} is that of the event's first key. */
  public void recordAcknowledgment(
      long dueNanos, long receivedNanos, int partition, boolean duplicate) {
    timeline.incrementCount(Timeline.Column.ACKNOWLEDGED_EVENT_COUNT, receivedNanos);
    timeline.recordValue(
        Timeline.Column.ACK_MAX_MS, dueNanos, computeMillis(dueNanos, receivedNanos));
    recordLatency(ackLatencies, dueNanos, receivedNanos);
    arrivedAcknowledgmentCount += schedule.isMeasured(receivedNanos) ? 1 : 0;
    long lastAckNanos = lastAckNanosByPartition[partition];
    lastAckNanosByPartition[partition] = Math.max(lastAckNanos, receivedNanos);
    if (schedule.isMeasured(dueNanos)) {
      acknowledgedCount++;
      duplicateCount += duplicate ? 1 : 0;
      longestAckGapNanos =
          Math.max(longestAckGapNanos, receivedNanos - Math.max(dueNanos, lastAckNanos));
    }
  }

  /** Records a write that ended without an acknowledgment, or that was never sent. */
  public void recordRefusedWrite(long dueNanos) {
    timeline.recordValue(Timeline.Column.ACK_MAX_MS, dueNanos, Double.POSITIVE_INFINITY);
    recordLatency(ackLatencies, dueNanos, FAILED);
    refusedCount += schedule.isMeasured(dueNanos) ? 1 : 0;
  }

  /**
   * Records a write that was sent, and ended without an acknowledgment at {@code receivedNanos}.
   */
  public void recordRefusedWrite(GeneratedEvent event, long dueNanos, long receivedNanos) {
    recordRefusedWrite(dueNanos);
    if (schedule.isMeasured(dueNanos)) {
      refusedWrites.addRefusal(event, dueNanos, receivedNanos, System.currentTimeMillis());
    }
  }

  private void recordLatency(Histogram histogram, long dueNanos, long completedNanos) {
    if (schedule.isMeasured(dueNanos)) {
      histogram.recordValue(Math.clamp((completedNanos - dueNanos) / 1000, 0, INFINITE));
    }
  }

  private static double computeMillis(long dueNanos, long completedNanos) {
    return completedNanos == FAILED ? Double.POSITIVE_INFINITY : (completedNanos - dueNanos) / 1e6;
  }

  public Snapshot takeSnapshot(int second) {
    Histogram ages = agesBySecond.get(second);
    return new Snapshot(
        second,
        Report.computePercentile(ages, 50, 1),
        Report.computePercentile(ages, 99, 1),
        contextAges.getTotalCount(),
        notFreshCount,
        acknowledgedCount);
  }

  public void exportTo(RunResult result) {
    Map<String, Histogram> histograms = result.histograms();
    histograms.put(CONTEXT_AGE, contextAges);
    histograms.put(SEND_TO_VISIBLE, visibleLatencies);
    histograms.put(READ, readLatencies);
    histograms.put(ACK, ackLatencies);
    histograms.put(GENERATOR_LATENESS, latenesses);
    agesBySecond.forEach((second, ages) -> histograms.put(SECOND_PREFIX + second, ages));
    agesByPartition.forEach((id, ages) -> histograms.put(PARTITION_PREFIX + id, ages));
    agesByNode.forEach((id, ages) -> histograms.put(NODE_PREFIX + id, ages));
    agesByClient.forEach((name, ages) -> histograms.put(CLIENT_PREFIX + name, ages));
    result.maxima().put("longest_ack_gap_ms", longestAckGapNanos / 1e6);
    Map<String, Long> counts = result.counts();
    counts.put("decision_count", contextAges.getTotalCount());
    counts.put("not_fresh_count", notFreshCount);
    counts.putAll(notFreshCounts);
    causes.exportTo(result);
    counts.put(Validity.DUE_COUNT, ackLatencies.getTotalCount());
    counts.put("acknowledged_event_count", acknowledgedCount);
    counts.put(Validity.ARRIVED_COUNT, arrivedAcknowledgmentCount);
    counts.put("duplicate_event_count", duplicateCount);
    counts.put("refused_write_count", refusedCount);
    counts.put("refused_late_write_count", refusedWrites.getLateCount());
    counts.put("refused_behind_late_write_count", refusedWrites.countBehindLate());
    counts.put("probe_count", visibleLatencies.getTotalCount());
  }
}
