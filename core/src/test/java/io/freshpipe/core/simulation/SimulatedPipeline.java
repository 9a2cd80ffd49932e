package io.freshpipe.core.simulation;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The simulator's streams and views. */
final class SimulatedPipeline {
  static final List<String> ENTITIES = List.of("card", "merchant");
  static final String PAYMENTS = "payments";

  /** A view of cards by the remainder of {@code amount} modulo {@link #GROUP_COUNT}. */
  static final String GROUPED_VIEW = "card_group";

  static final int GROUP_COUNT = 3;

  /** A stream whose retention ends within a run, and which gains fields. */
  static final String PINGS = "pings";

  static final long PING_RETENTION_MILLIS = 3000;

  /** The fields that an operator adds to {@link #PINGS}, in this order. */
  static final List<String> ADDED_FIELDS =
      IntStream.range(0, 8).mapToObj(index -> "added_" + index).toList();

  /** A stream whose keys an operator erases, and which gains the key {@code ip}. */
  static final String TRANSFERS = "transfers";

  static final List<String> TRANSFER_ENTITIES = List.of("account", "device", "ip");

  /** With {@code logins}, an address can be erased before it is a key of {@link #TRANSFERS}. */
  static final String TRANSFERS_FILE =
      """
      streams:
        transfers:
          retention: 2h
          fields: {amount: long, account: string, device: string, ip: string}
          keys: {account: account, device: device}
        logins: {retention: 2h, fields: {ip: string}, keys: {ip: ip}}
      views:
      """
          + formatTransferView("account")
          + formatTransferView("device");

  static final String NEW_KEY_FILE =
      "streams: {transfers: {keys: {ip: ip}}}\nviews:\n" + formatTransferView("ip");

  private static final int PAYMENTS_ID = 1;
  private static final int TRANSFERS_ID = 3;
  private static final long HOUR_MILLIS = 3_600_000;
  private static final List<String> PAYMENT_FIELDS = List.of("amount", "card", "merchant");
  private static final List<String> PING_FIELDS =
      Stream.concat(Stream.of("amount", "card", "tier"), ADDED_FIELDS.stream()).toList();
  private static final List<String> NUMERIC_FUNCTIONS = List.of("sum", "avg", "stddev", "quantile");
  static final List<String> FUNCTIONS =
      List.of(
          "count",
          "count_distinct",
          "sum",
          "avg",
          "stddev",
          "min",
          "max",
          "first",
          "last",
          "last_n",
          "quantile",
          "top_k");

  private SimulatedPipeline() {}

  /**
   * Returns a pipeline file with one version of the view that is named after {@code entity}, or of
   * {@link #GROUPED_VIEW}.
   */
  static String createFile(String entity, int version) {
    return createFile(entity, version, listBaseFeatures(entity), 0);
  }

  static String createFile(
      String entity, int version, List<FeatureModel> features, int addedFieldCount) {
    return formatStreams(addedFieldCount)
        + "views:\n  %s:\n    version: %d\n    entity: %s\n    features:\n"
            .formatted(
                entity,
                version,
                entity.equals(GROUPED_VIEW)
                    ? "card\n    group_by: [amount % " + GROUP_COUNT + "]"
                    : entity)
        + features.stream()
            .map(feature -> "      " + feature.name() + ": " + feature.formatDefinition() + "\n")
            .collect(Collectors.joining());
  }

  static String formatStreams(int addedFieldCount) {
    return """
      streams:
        payments:
          retention: 2h
          fields: {amount: long, card: string, merchant: string}
          keys: {card: card, merchant: merchant}
        pings:
          retention: 3s
          fields: {amount: long, card: string, tier: string%s}
          keys: {card: card}
      """
        .formatted(
            ADDED_FIELDS.stream()
                .limit(addedFieldCount)
                .map(field -> ", " + field + ": long")
                .collect(Collectors.joining()));
  }

  /** Returns the features that every version of an entity's view has. */
  static List<FeatureModel> listBaseFeatures(String entity) {
    List<FeatureModel> features =
        List.of(
            new FeatureModel("payment_count", PAYMENTS, "count", null, false, HOUR_MILLIS, 60_000),
            new FeatureModel("recent_sum", PAYMENTS, "sum", "amount", false, 5000, 1),
            new FeatureModel(
                "last_amounts", PAYMENTS, "last_n", "amount", false, HOUR_MILLIS, 60_000),
            new FeatureModel("ping_count", PINGS, "count", null, false, 2000, 50),
            new FeatureModel("last_ping", PINGS, "last", "amount", false, 0, 0));
    return entity.equals("merchant") ? features.subList(0, 3) : features;
  }

  /** Returns the base features and some random ones. Equal names mean equal definitions. */
  static List<FeatureModel> drawFeatures(
      SimulatedCluster cluster, String entity, int addedFieldCount) {
    RandomGenerator random = cluster.getRandom();
    Set<FeatureModel> features = new LinkedHashSet<>(listBaseFeatures(entity));
    for (int count = random.nextInt(7); count > 0; count--) {
      features.add(
          !entity.equals("merchant") && random.nextInt(4) > 0
              ? drawFeature(cluster, PINGS, PING_FIELDS.subList(0, 3 + addedFieldCount))
              : drawFeature(cluster, PAYMENTS, PAYMENT_FIELDS));
    }
    return List.copyOf(features);
  }

  static FeatureModel drawPingFeature(SimulatedCluster cluster) {
    return drawFeature(cluster, PINGS, PING_FIELDS.subList(0, 3));
  }

  static List<String> listFields(String stream) {
    return stream.equals(PAYMENTS) ? PAYMENT_FIELDS : PING_FIELDS;
  }

  static long getRetentionMillis(String stream) {
    return stream.equals(PAYMENTS) ? 2 * HOUR_MILLIS : PING_RETENTION_MILLIS;
  }

  static String getStream(TrueRecord record) {
    return isPayment(record) ? PAYMENTS : PINGS;
  }

  /**
   * Returns whether {@code record} is in {@code group}, which is empty for all of a key's records.
   */
  static boolean isInGroup(TrueRecord record, List<Object> group) {
    return group.isEmpty()
        || (record.getValue(0) instanceof Long amount
            && group.equals(List.of(amount % GROUP_COUNT)));
  }

  static boolean isTransfer(TrueRecord record) {
    return record.streamId() == TRANSFERS_ID;
  }

  static boolean isPayment(TrueRecord record) {
    return record.streamId() == PAYMENTS_ID;
  }

  private static String formatTransferView(String entity) {
    return """
      %1$s:
        version: 1
        entity: %1$s
        features:
          count: {stream: transfers, function: count, window: 1h}
          amounts: {stream: transfers, function: last_n, n: 1000, value: amount, window: 1h}
          account_amounts: {stream: transfers, function: last_n, n: 1000, value: amount, window: 1h, where: "account != ''"}
          accounts: {stream: transfers, function: last_n, n: 1000, value: account, window: 1h}
          account_count: {stream: transfers, function: count_distinct, value: account, window: 1h}
    """
        .formatted(entity);
  }

  private static FeatureModel drawFeature(
      SimulatedCluster cluster, String stream, List<String> fields) {
    RandomGenerator random = cluster.getRandom();
    String value = random.nextInt(8) == 0 ? "event_time" : cluster.pickOne(fields);
    if (random.nextInt(3) == 0) {
      String last = random.nextInt(4) == 0 ? FeatureModel.LAST_KEEPING_NULLS : "last";
      return new FeatureModel(last + "_" + stream + "_" + value, stream, last, value, false, 0, 0);
    }
    String function = cluster.pickOne(FUNCTIONS);
    boolean isFailing = random.nextInt(8) == 0;
    boolean isFiltered = random.nextInt(4) == 0;
    value = NUMERIC_FUNCTIONS.contains(function) ? "amount" : value;
    // A coarse resolution makes a window reach beyond the retention.
    long windowMillis =
        cluster.pickOne(List.of(1000L, Math.min(HOUR_MILLIS, getRetentionMillis(stream))));
    long resolutionMillis = cluster.pickOne(List.of(1L, windowMillis / 20, windowMillis));
    String name =
        "%s_%s_%s_%b_%d_%d"
            .formatted(
                function,
                stream,
                isFailing ? "failing" : value,
                isFiltered,
                windowMillis,
                resolutionMillis);
    return new FeatureModel(
        name,
        stream,
        function,
        isFailing ? FeatureModel.FAILING_VALUE : value,
        isFiltered,
        windowMillis,
        resolutionMillis);
  }
}
