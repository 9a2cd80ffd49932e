package io.freshpipe.bench.workload;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * One entity's keys in the template partition of a {@link SeededHistory}. A key's event count is a
 * closed formula of its rank, so the checker needs none of the events.
 */
public final class TemplateKeys {
  /** Its multiples have evenly spread fractions. */
  private static final double GOLDEN_RATIO = (1 + Math.sqrt(5)) / 2;

  private final WorkloadFile file;
  private final SeededHistory history;
  private final WorkloadFile.Entity spec;
  private final String prefix;
  private final double[] trafficShares;

  public TemplateKeys(WorkloadFile file, String entity, SeededHistory history) {
    this.file = file;
    this.history = history;
    spec = Workload.getRequired(file.entities(), entity, "entity");
    // Live keys sort after these. Otherwise each lookup of one would read the busiest key's large
    // row.
    prefix = entity.charAt(0) + "--";
    trafficShares = computeZipfShares(spec, 1 - spec.affinity());
    double[] primaryShares =
        computeZipfShares(file.entities().values().iterator().next(), spec.affinity());
    for (int rank = 0; rank < primaryShares.length; rank++) {
      trafficShares[rank % trafficShares.length] += primaryShares[rank];
    }
  }

  private double[] computeZipfShares(WorkloadFile.Entity entity, double totalShare) {
    double[] weights =
        IntStream.rangeClosed(
                1, Math.ceilDiv(entity.keysPerNode(), file.load().partitionsPerNode()))
            .mapToDouble(rank -> Math.pow(rank, -entity.zipfExponent()))
            .toArray();
    double totalWeight = Arrays.stream(weights).sum();
    return Arrays.stream(weights).map(weight -> totalShare * weight / totalWeight).toArray();
  }

  public int getRankCount() {
    return trafficShares.length;
  }

  public double getAffinity() {
    return spec.affinity();
  }

  /** Returns the key of {@code rank}. Generation 0 is today's, and higher ones are retired. */
  public String formatKey(int rank, int generation) {
    return spec.formatKey(prefix, (long) generation * getRankCount() + rank);
  }

  /** Returns how often the key of {@code rank} was replaced after {@code timeMillis}. */
  public int computeGeneration(int rank, long timeMillis) {
    long ageDays =
        history.endMillis() / SeededHistory.DAY_MILLIS - timeMillis / SeededHistory.DAY_MILLIS;
    return (int) (ageDays * spec.dailyChurnShare() + computePhase(rank));
  }

  /** Returns the events of all generations of {@code rank} before {@code trafficSeconds}. */
  public long countEventsBefore(int rank, String stream, double trafficSeconds) {
    double partitionRate =
        file.load().eventsPerSecondPerNode()
            / file.load().partitionsPerNode()
            * Workload.getRequired(file.traffic(), stream, "stream").share();
    return (long) (partitionRate * trafficShares[rank] * trafficSeconds + computePhase(rank));
  }

  /** Returns the events of today's key of {@code rank} from the midnight {@code startMillis} on. */
  public long countEventsSince(int rank, String stream, long startMillis) {
    long firstMillis = startMillis;
    while (computeGeneration(rank, firstMillis) > 0) {
      firstMillis += SeededHistory.DAY_MILLIS;
    }
    return countEventsBefore(rank, stream, history.toTrafficSeconds(history.endMillis()))
        - countEventsBefore(rank, stream, history.toTrafficSeconds(firstMillis));
  }

  private static double computePhase(int rank) {
    return rank * GOLDEN_RATIO % 1;
  }
}
