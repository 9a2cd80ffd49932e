package io.freshpipe.core.partition;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** For each stream, how late its live events reach the partitions that this node leads. */
public final class IngestStatistics {
  private final Map<Integer, Totals> totalsByStreamId = new TreeMap<>();

  /**
   * One stream's totals since the node started.
   *
   * @param delaySumMillis the sum of source time minus event time
   */
  public record Sample(int streamId, long recordCount, long delaySumMillis, long lastSourceTime) {}

  private static final class Totals {
    long recordCount;
    long delaySumMillis;
    long lastSourceTime;
  }

  public List<Sample> getSamples() {
    return totalsByStreamId.entrySet().stream()
        .map(
            entry ->
                new Sample(
                    entry.getKey(),
                    entry.getValue().recordCount,
                    entry.getValue().delaySumMillis,
                    entry.getValue().lastSourceTime))
        .toList();
  }

  void addRecord(int streamId, long eventTime, long sourceTime) {
    Totals totals = totalsByStreamId.computeIfAbsent(streamId, _ -> new Totals());
    totals.recordCount++;
    totals.delaySumMillis += Math.max(0, sourceTime - eventTime);
    totals.lastSourceTime = sourceTime;
  }
}
