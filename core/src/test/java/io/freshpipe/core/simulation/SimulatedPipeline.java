package io.freshpipe.core.simulation;

import io.freshpipe.core.simulation.LogObserver.TrueRecord;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The simulator's pipeline, and what its features must be for a prefix of the true log. */
final class SimulatedPipeline {
  static final List<String> ENTITIES = List.of("card", "merchant");
  static final String PAYMENTS = "payments";

  /** A stream whose retention ends within a run. */
  static final String PINGS = "pings";

  private static final int PAYMENTS_ID = 1;
  private static final long HOUR_MILLIS = 3_600_000;
  private static final String STREAMS =
      """
      streams:
        payments:
          retention: 2h
          fields: {amount: long, card: string, merchant: string}
          keys: {card: card, merchant: merchant}
        pings:
          retention: 3s
          fields: {amount: long, card: string}
          keys: {card: card}
      views:
      """;
  private static final String CARD_FEATURES =
      """
            ping_count: {stream: pings, function: count, window: 2s, resolution: 50ms}
            last_ping: {stream: pings, function: last, value: amount}
      """;

  private SimulatedPipeline() {}

  /** Returns a pipeline file with one version of the view that is named after {@code entity}. */
  static String createFile(String entity, int version) {
    return STREAMS
        + """
        %s:
          version: %d
          entity: %s
          features:
            payment_count: {stream: payments, function: count, window: 1h, resolution: 1m}
            recent_sum: {stream: payments, function: sum, value: amount, window: 5s, resolution: 1ms}
            last_amounts: {stream: payments, function: last_n, n: 3, value: amount, window: 1h, resolution: 1m}
      """
            .formatted(entity, version, entity)
        + (entity.equals("card") ? CARD_FEATURES : "");
  }

  /** Computes a view's features from one key's records, in log order. */
  static Map<String, Object> computeFeatures(
      String entity, List<TrueRecord> records, long evaluatedAt) {
    List<TrueRecord> payments =
        records.stream().filter(record -> record.streamId() == PAYMENTS_ID).toList();
    List<TrueRecord> pings =
        records.stream().filter(record -> record.streamId() != PAYMENTS_ID).toList();
    Map<String, Object> features = new LinkedHashMap<>();
    List<TrueRecord> hourPayments = selectWindow(payments, evaluatedAt, HOUR_MILLIS, 60_000);
    features.put("payment_count", (long) hourPayments.size());
    features.put(
        "recent_sum",
        listNewestAmounts(selectWindow(payments, evaluatedAt, 5000, 1)).stream()
            .mapToLong(Long::longValue)
            .sum());
    features.put("last_amounts", listNewestAmounts(hourPayments).stream().limit(3).toList());
    if (entity.equals("card")) {
      features.put("ping_count", (long) selectWindow(pings, evaluatedAt, 2000, 50).size());
      features.put("last_ping", listNewestAmounts(pings).stream().findFirst().orElse(null));
    }
    return features;
  }

  static boolean isPayment(TrueRecord record) {
    return record.streamId() == PAYMENTS_ID;
  }

  private static List<TrueRecord> selectWindow(
      List<TrueRecord> records, long evaluatedAt, long windowMillis, long resolutionMillis) {
    long startMillis =
        Math.floorDiv(evaluatedAt - windowMillis + 1, resolutionMillis) * resolutionMillis;
    return records.stream().filter(record -> record.eventTime() >= startMillis).toList();
  }

  private static List<Long> listNewestAmounts(List<TrueRecord> records) {
    return records.stream()
        .filter(record -> record.amount() != null)
        .sorted(
            Comparator.comparingLong(TrueRecord::eventTime)
                .thenComparing(record -> !record.backfill())
                .thenComparingLong(TrueRecord::offset)
                .reversed())
        .map(TrueRecord::amount)
        .toList();
  }
}
