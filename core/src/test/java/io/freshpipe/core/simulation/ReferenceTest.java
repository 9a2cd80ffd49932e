package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.Features;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.client.routing.RoutingCore;
import io.freshpipe.core.base.runtime.ObjectStorage;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.operations.backup.RestorePoint;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.RoutingTable;
import io.freshpipe.protocol.message.StreamFingerprint;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a reversal copies from its payment, and the bucket in which it counts. */
class ReferenceTest {
  private static final long DAY_MILLIS = 86_400_000;
  private static final String STREAMS =
      """
      streams:
        reversals:
          retention: 40d
          fields: {payment_id: string, card: string, merchant: string, device: string, paid_at: long, change: long}
          keys: {card: card, merchant: merchant}
          reference: {stream: orders, key: payment_id, fields: {card: card, merchant: merchant, paid_at: event_time}}
          window_time_field: paid_at
        orders:
          retention: 40d
          event_id_field: payment_id
          fields: {payment_id: string, card: string, merchant: string, amount: long}
          keys: {card: card, merchant: merchant, payment: payment_id}
      """;

  private final ObjectStorage storage = StoreFixture.createStorage(false);
  @AutoClose private StoreFixture cluster = new StoreFixture(1, 3, storage, null);
  private DirectedCluster nodes = cluster.test;
  private int eventCount;

  @BeforeEach
  void createPipeline() {
    nodes.applyPipeline(1, STREAMS);
    activateView("card", 1);
    activateView("merchant", 1);
  }

  @Test
  void reversalCountsInItsPaymentsBucketInAReplayASplitAnAddedKeyAndARestore() throws IOException {
    writePayment("old", "c", 900, 8);
    writePayment("new", "c", 100, 0);
    Map<String, Object> reversal = createReversal("old", -900);
    reversal.put("card", "ignored");
    assertThat(writeReversal(reversal).offsets()).containsOnlyKeys("card", "merchant");
    assertThat(writeReversal(reversal).status()).isEqualTo(WriteStatus.DUPLICATE);
    assertNetSums("card", "c", 100, 100);
    assertNetSums("merchant", "m", 100, 100);

    cluster.runSeconds(100);
    activateView("card", 2);
    assertNetSums("card", "c", 100, 100);

    nodes.runCommand(1, new AdminCommand.SplitPartitions(4));
    nodes.waitUntil(() -> nodes.cluster.getNewestMetadata().getSplit().parentCount() == 4);
    assertThat(writeReversal(createReversal("new", -30)).status()).isEqualTo(WriteStatus.ACCEPTED);
    assertNetSums("card", "c", 70, 70);

    new SimulatedRekeyWorkers(nodes.cluster, 10, copier -> copier).startWorkers();
    nodes.applyPipeline(
        1,
        """
        streams: {reversals: {keys: {device: device}}}
        views: {device: {version: 1, entity: device, features: {changed: {stream: reversals, function: sum, value: change, window: 7d}}}}
        """);
    nodes.waitUntilRekeyed("device");
    writeReversal(createReversal("new", -20));
    assertThat(readFeatures("device", "d").getValue("changed")).isEqualTo(-50L);

    cluster.runSeconds(100);
    RestorePoint point =
        new SlowStore(storage.store(), () -> {}).openRepository().readRestorePoint("latest");
    cluster.close();
    cluster = new StoreFixture(2, 3, storage, point);
    nodes = cluster.test;
    assertThat(writeReversal(createReversal("old", 900)).status()).isEqualTo(WriteStatus.ACCEPTED);
    assertNetSums("card", "c", 50, 950);
  }

  @Test
  void findsPaymentsInTheObjectStoreWhileANodeIsDown() {
    for (int day = 35; day > 0; day -= 5) {
      for (int i = 0; i < 30; i++) {
        writePayment(day + "-" + i, "c-" + day, 10, day);
      }
      cluster.runSeconds(40);
    }
    cluster.runSeconds(100);
    cluster.getMachine(2).killProcess();
    List<Map<String, Object>> reversals = new ArrayList<>();
    for (int i = 0; i < 210; i++) {
      reversals.add(createReversal(5 * (1 + i % 7) + "-" + i / 7, -1));
    }

    assertThat(nodes.writeEvents(cluster.client, "reversals", reversals))
        .allMatch(result -> result.status() == WriteStatus.ACCEPTED);

    assertNetSums("card", "c-5", 270, 270);
    assertNetSums("card", "c-25", 0, 270);
    assertNetSums("card", "c-35", 0, 0);
  }

  @Test
  void copiesFromTheEventWithTheHighestTime() {
    writePayment("p", "newest", 10, 1);
    cluster.runSeconds(200);
    writePayment("p", "older", 10, 2);

    writeReversal(createReversal("p", -10));

    assertNetSums("card", "newest", 0, 0);
    assertNetSums("card", "older", 10, 10);
  }

  @Test
  void rejectsAReversalBeforeItsPaymentAndAfterItsExpiry() {
    Map<String, Object> reversal = createReversal("p", -10);
    WriteResult early = writeReversal(reversal);
    assertThat(early.status()).isEqualTo(WriteStatus.REJECTED);
    assertThat(early.error()).contains("payment_id 'p' of stream orders");
    assertThat(writeReversal(createReversal(null, -10)).error()).contains("payment_id is required");

    writePayment("p", "c", 10, 40 - 60_000.0 / DAY_MILLIS);
    assertThat(writeReversal(reversal).status()).isEqualTo(WriteStatus.ACCEPTED);
    cluster.runSeconds(61);

    assertThat(writeReversal(reversal).status()).isEqualTo(WriteStatus.REJECTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void erasedKeyIsNullAndAReversalWithoutKeysIsRejected(boolean awaitsBatch) {
    writePayment("p", "c", 100, 1);
    Map<String, Object> reversal = createReversal("p", -10);
    writeReversal(reversal);
    eraseKey("card", "c", awaitsBatch);

    assertThat(writeReversal(createReversal("p", -20)).offsets()).containsOnlyKeys("merchant");
    assertNetSums("merchant", "m", 70, 70);
    assertNetSums("card", "c", 0, 0);

    eraseKey("merchant", "m", awaitsBatch);
    WriteResult result = writeReversal(createReversal("p", -20));
    assertThat(result.status()).isEqualTo(WriteStatus.REJECTED);
    assertThat(result.error()).contains("has no key");
  }

  @Test
  void backfillTakesTheFieldsFromItsInput() {
    Map<String, Object> reversal = createReversal("unknown", -10);
    reversal.put("card", "c");
    reversal.put("event_time", nodes.timeline.getWallMillis() - DAY_MILLIS);
    reversal.put("paid_at", nodes.timeline.getWallMillis() - 9 * DAY_MILLIS);
    writePayment("p", "c", 100, 0);
    RoutingCore core = cluster.client.getCore();
    EncodedEvent event =
        core.getEncoder()
            .encode("reversals", reversal, OptionalLong.of(nodes.timeline.getWallMillis()));
    List<WriteResult> results = new ArrayList<>();

    cluster.client.runOnLoop(
        () -> core.writeBackfill(List.of(event), WriteOptions.DEFAULT, results::addAll));

    nodes.waitUntil(() -> !results.isEmpty());
    cluster.runSeconds(1);
    assertNetSums("card", "c", 100, 90);
  }

  @Test
  void decisionReadsTheCopiedKeyAndALookupUsesIt() {
    nodes.applyPipeline(
        1,
        """
        streams: {reversals: {fields: {paid: long}, lookups: {paid: {view: card, key: card, feature: paid_7d}}}}
        views: {seen: {version: 1, entity: card, features: {paid: {stream: reversals, function: sum, value: paid, window: 7d}}}}
        """);
    nodes.waitUntilReady("seen", 1);
    writePayment("p", "c", 100, 1);

    DecisionContext decision = decideOnEvent("reversals", "p", 1000, KeyRead.ofEvent("card"));

    assertThat(decision.write().status()).isEqualTo(WriteStatus.ACCEPTED);
    assertThat(decision.results().getFirst().features().getValues())
        .containsEntry("paid_7d", 100L)
        .containsEntry("count_7d", 0L);
    assertThat(readFeatures("seen", "c").getValue("paid")).isEqualTo(100L);
  }

  @Test
  void writeIsUnknownAndUnsentWhileThePaymentCannotBeSearched() {
    writePayment("p", "c", 100, 1);
    nodes.cutLinks(List.of(1, 2, 3), List.of(1, 2, 3));
    List<WriteResult> results =
        nodes.startWrite(
            cluster.client,
            "reversals",
            List.of(createReversal("p", -10)),
            WriteOptions.DEFAULT.withTimeout(Duration.ofSeconds(2)));

    nodes.waitUntil(() -> !results.isEmpty());

    assertThat(results.getFirst().status()).isEqualTo(WriteStatus.UNKNOWN);
    assertThat(results.getFirst().error())
        .contains("was not sent", "the reference to payment_id of stream orders")
        .doesNotContain("'p'");
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void decisionStoresNothingAndRefusesTheCopiedKeyWhileThePaymentCannotBeSearched() {
    writePayment("p", "c", 100, 1);
    cluster.runSeconds(1);
    nodes.cutLinks(List.of(1, 2, 3), List.of(1, 2, 3));

    DecisionContext decision =
        decideOnEvent("reversals", "p", 200, KeyRead.ofEvent("card"), new KeyRead("merchant", "m"));

    assertThat(decision.write().status()).isEqualTo(WriteStatus.UNKNOWN);
    assertThat(decision.write().error()).contains("was not sent", "the reference to payment_id");
    assertThat(decision.getStatus()).isEqualTo(ReadStatus.REFUSED);
    assertThat(decision.results().getFirst().status()).isEqualTo(ReadStatus.REFUSED);
    assertThat(decision.results().getFirst().error()).contains("the reference to payment_id");
    assertThat(decision.results().getLast().status()).isEqualTo(ReadStatus.FRESH);
  }

  @Test
  void decisionWithoutItsPaymentIsRejectedAndReadsItsOwnKeys() {
    nodes.applyPipeline(
        1,
        """
        streams:
          disputes:
            retention: 40d
            fields: {payment_id: string, card: string, device: string}
            keys: {card: card, device: device}
            reference: {stream: orders, key: payment_id, fields: {card: card}}
        views: {device: {version: 1, entity: device, features: {count: {stream: disputes, function: count, window: 7d}}}}
        """);
    nodes.waitUntilReady("device", 1);

    DecisionContext decision =
        decideOnEvent(
            "disputes", "missing", 2000, KeyRead.ofEvent("device"), KeyRead.ofEvent("card"));

    assertThat(decision.write().status()).isEqualTo(WriteStatus.REJECTED);
    assertThat(decision.write().error()).contains("payment_id 'missing'");
    assertThat(decision.results())
        .map(ReadResult::status)
        .containsExactly(ReadStatus.FRESH, ReadStatus.SKIPPED);
    assertThat(decision.results().getFirst().key()).isEqualTo("d");
  }

  @Test
  void featureOfACopiedFailedLookupIsIncomplete() {
    nodes.applyPipeline(
        1,
        """
        views: {scores: {version: 1, entity: card, features: {count: {stream: orders, function: count, window: 7d}}, derived: {score: 1 % count}}}
        """);
    nodes.waitUntilReady("scores", 1);
    nodes.applyPipeline(
        1,
        """
        streams:
          orders: {fields: {score: long}, lookups: {score: {view: scores, key: card, feature: score}}}
          disputes:
            retention: 40d
            fields: {payment_id: string, card: string, score: long}
            keys: {card: card}
            reference: {stream: orders, key: payment_id, fields: {card: card, score: score}}
        views:
          disputed:
            version: 1
            entity: card
            features:
              score_sum: {stream: disputes, function: sum, value: score, window: 7d}
              unknown_count: {stream: disputes, function: count, where: score_failed, window: 7d}
        """);
    nodes.waitUntilReady("disputed", 1);
    writePayment("p", "c", 100, 1);
    nodes.writeEvents(cluster.client, "disputes", List.of(createReversal("p", 0)));

    Features features = readFeatures("disputed", "c");

    assertThat(features.getValue("unknown_count")).isEqualTo(1L);
    assertThat(features.getIncompleteFeatures()).containsExactly("score_sum");
    cluster.runSeconds(100);
    nodes.applyPipeline(
        1,
        "views: {replayed: {version: 1, entity: card, features: {score_sum: {stream: disputes, function: sum, value: score, window: 8d}}}}");
    nodes.waitUntilReady("replayed", 1);
    assertThat(readFeatures("replayed", "c").getIncompleteFeatures()).containsExactly("score_sum");
  }

  @Test
  void leaderRefusesAClientThatDoesNotKnowTheReference() {
    writePayment("p", "c", 100, 1);
    RoutingTable table = cluster.client.getCore().getRoutingTable();
    StreamSchema stream = table.catalog().requireStream("reversals");
    StreamFingerprint fingerprint =
        StreamFingerprint.of(stream.withReference(null), stream.fields().size());
    Request.Write write =
        new Request.Write(1, 0, table.metadataVersion(), nodes.getHistoryId(), false, new byte[0])
            .withChecks(false, false, List.of(fingerprint));

    assertThat(nodes.sendRequest(1, write).toString())
        .contains("INVALID_REQUEST", "a Java client of 0.5.0");
    assertThat(nodes.runCommand(1, new AdminCommand.DropStream("orders")).message())
        .contains("stream reversals refers to");
  }

  private DecisionContext decideOnEvent(
      String stream, String paymentId, long timeoutMillis, KeyRead... reads) {
    RoutingCore core = cluster.client.getCore();
    List<DecisionContext> decisions = new ArrayList<>();
    cluster.client.runOnLoop(
        () ->
            core.decide(
                core.getEncoder().encode(stream, createReversal(paymentId, -10)),
                false,
                List.of(reads),
                ReadOptions.DEFAULT.withTimeout(Duration.ofMillis(timeoutMillis)),
                decisions::add));
    nodes.waitUntil(() -> !decisions.isEmpty());
    return decisions.getFirst();
  }

  private void activateView(String entity, int version) {
    nodes.applyPipeline(
        1,
        """
      views:
        %s:
          version: %d
          entity: %1$s
          features:
            paid_7d: {stream: orders, function: sum, value: amount, window: 7d}
            paid_30d: {stream: orders, function: sum, value: amount, window: 30d}
            changed_7d: {stream: reversals, function: sum, value: "change * %2$d / %2$d", window: 7d}
            changed_30d: {stream: reversals, function: sum, value: "change + %2$d - %2$d", window: 30d}
            count_7d: {stream: reversals, function: count, window: 7d, where: "%2$d > 0"}
      """
            .formatted(entity, version));
    nodes.waitUntilReady(entity, version);
    if (version > 1) {
      assertThat(nodes.runCommand(1, new AdminCommand.Promote(entity, version, true)).status())
          .isEqualTo(AdminResult.Status.OK);
    }
  }

  private void eraseKey(String entity, String key, boolean awaitsBatch) {
    cluster.runSeconds(1);
    nodes.runCommand(1, new AdminCommand.Erase(entity, key, awaitsBatch, 17, 4711 + eventCount++));
    cluster.runSeconds(awaitsBatch ? 300 : 1);
  }

  private void writePayment(String id, String card, long amount, double ageDays) {
    Map<String, Object> payment =
        Map.of(
            "payment_id",
            id,
            "event_time",
            nodes.timeline.getWallMillis() - (long) (ageDays * DAY_MILLIS),
            "card",
            card,
            "merchant",
            "m",
            "amount",
            amount);
    assertThat(nodes.writeEvents(cluster.client, "orders", List.of(payment)).getFirst().status())
        .isEqualTo(WriteStatus.ACCEPTED);
  }

  private Map<String, Object> createReversal(String paymentId, long change) {
    Map<String, Object> reversal = new HashMap<>();
    reversal.put("event_id", "r-" + eventCount++);
    reversal.put("event_time", nodes.timeline.getWallMillis());
    reversal.put("payment_id", paymentId);
    reversal.put("device", "d");
    reversal.put("change", change);
    return reversal;
  }

  private WriteResult writeReversal(Map<String, Object> reversal) {
    return nodes.writeEvents(cluster.client, "reversals", List.of(reversal)).getFirst();
  }

  private void assertNetSums(String view, String key, long weekSum, long monthSum) {
    Map<String, Object> values = readFeatures(view, key).getValues();
    assertThat(
            Stream.of("7d", "30d")
                .map(
                    window ->
                        Stream.of("paid_", "changed_")
                            .map(name -> (Number) values.get(name + window))
                            .filter(Objects::nonNull)
                            .mapToLong(Number::longValue)
                            .sum()))
        .as("%s", values)
        .containsExactly(weekSum, monthSum);
  }

  private Features readFeatures(String view, String key) {
    ReadResult result = nodes.readKey(cluster.client, new KeyRead(view, key));
    assertThat(result.status()).as("%s", result).isEqualTo(ReadStatus.FRESH);
    return result.features();
  }
}
