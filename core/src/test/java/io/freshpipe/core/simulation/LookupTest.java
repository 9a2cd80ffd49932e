package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.Features;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.RowEncoder;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.client.routing.RoutingCore;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.node.Fault;
import io.freshpipe.protocol.Partitioner;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.Stage;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What an event stores from a lookup, beside retries, faults and changes of the catalog. */
class LookupTest {
  private static final String PIPELINE =
      """
      tables:
        merchants: {key: id, fields: {id: string, category: string}}
      streams:
        payments:
          retention: 1d
          fields: {card: string, merchant: string, device: string, category: string}
          keys: {card: card, merchant: merchant}
          lookups: {category: {table: merchants, key: merchant, field: category}}
      views:
        card:
          version: 1
          entity: card
          request: {category: string}
          features:
            count: {stream: payments, function: count, window: 1h}
            fuel: {stream: payments, function: count, window: 1h, where: "category = 'fuel'"}
            merchants: {stream: payments, function: last_n, value: merchant, n: 4, window: 1h}
          derived: {is_fuel: "request.category = 'fuel'"}
        merchant:
          version: 1
          entity: merchant
          features:
            count: {stream: payments, function: count, window: 1h}
            fuel: {stream: payments, function: count, window: 1h, where: "category = 'fuel'"}
      """;
  private static final int PARTITION_COUNT = 4;
  private static final int TABLE_ENTITY_ID = 1;

  @AutoClose private final DirectedCluster nodes = new DirectedCluster(3, PARTITION_COUNT);
  private SimulatedClient client;
  private int eventCount;

  @BeforeEach
  void createPipeline() {
    nodes.timeline.runFor(5 * SECOND);
    nodes.applyPipeline(1, PIPELINE);
    nodes.waitUntilReady("card", 1);
    nodes.waitUntilReady("merchant", 1);
    nodes.waitUntilReady("merchants", 1);
    client = nodes.connectClient();
  }

  @Test
  void eventKeepsTheValueOfItsWriteInAReplayAnAddedKeyAndASplit() {
    writeCategory("m", "fuel");
    Map<String, Object> payment = createPayment("c", "m");
    assertThat(writePayment(payment).lookups().get("category").status())
        .isEqualTo(ReadStatus.FRESH);
    writeCategory("m", "hotel");
    Map<String, Object> forged = createPayment("c", "m");
    forged.put("category", "fuel");
    writePayment(forged);
    writePayment(createPayment("c", "unknown"));
    assertThat(writePayment(createPayment("c", null)).lookups().get("category").status())
        .isEqualTo(ReadStatus.SKIPPED);

    WriteResult retry = writePayment(payment);
    assertThat(retry.status()).isEqualTo(WriteStatus.DUPLICATE);
    assertThat(retry.conflict()).isFalse();
    payment.put("device", "other");
    assertThat(writePayment(payment).conflict()).isTrue();

    new SimulatedRekeyWorkers(nodes.cluster, 10, copier -> copier).startWorkers();
    nodes.applyPipeline(
        1,
        """
        streams: {payments: {keys: {device: device}}}
        views:
          device: {version: 1, entity: device, features: {fuel: {stream: payments, function: count, window: 1h, where: "category = 'fuel'"}}}
        """);
    nodes.waitUntilRekeyed("device");
    nodes.runCommand(1, new AdminCommand.SplitPartitions(2 * PARTITION_COUNT));
    nodes.waitUntil(
        () -> nodes.cluster.getNewestMetadata().getSplit().parentCount() == 2 * PARTITION_COUNT);

    assertThat(readFeatures("card", "c").getValues())
        .containsEntry("count", 4L)
        .containsEntry("fuel", 1L);
    assertThat(readFeatures("card", "c").getIncompleteFeatures()).isEmpty();
    assertThat(readFeatures("merchant", "m").getValue("fuel")).isEqualTo(1L);
    assertThat(readFeatures("device", "d").getValue("fuel")).isEqualTo(1L);
  }

  @Test
  void retryWithAnotherValueIsNoConflictAfterARestart() {
    writeCategory("m", "fuel");
    Map<String, Object> payment = createPayment("c", "m");
    writePayment(payment);
    writeCategory("m", "hotel");
    for (long delaySeconds : new long[] {1, 200}) {
      nodes.timeline.runFor(delaySeconds * SECOND);
      for (SimulatedMachine machine : nodes.cluster.getMachines()) {
        machine.killProcess();
        machine.startProcess();
      }
      WriteResult retry = writePayment(payment);
      assertThat(retry.status()).isEqualTo(WriteStatus.DUPLICATE);
      assertThat(retry.conflict()).isFalse();
    }
  }

  @Test
  void backfillStoresItsOwnValue() {
    writeCategory("m", "hotel");
    Map<String, Object> payment = createPayment("c", "m");
    payment.put("category", "fuel");
    payment.put("event_time", nodes.timeline.getWallMillis() - 600_000);
    EncodedEvent event =
        client
            .getCore()
            .getEncoder()
            .encode("payments", payment, OptionalLong.of(nodes.timeline.getWallMillis()));
    List<WriteResult> results = new ArrayList<>();
    client.runOnLoop(
        () ->
            client.getCore().writeBackfill(List.of(event), WriteOptions.DEFAULT, results::addAll));
    nodes.waitUntil(() -> !results.isEmpty());

    nodes.waitUntil(() -> readFeatures("card", "c").getValue("fuel").equals(1L));
  }

  @Test
  void decisionGetsItsEventsValueAsARequestField() {
    writeCategory("m", "fuel");

    DecisionContext decision = decidePayment(createPayment("c", "m"));

    assertThat(decision.write().status()).isEqualTo(WriteStatus.ACCEPTED);
    assertThat(decision.results().getFirst().features().getValues())
        .containsEntry("fuel", 0L)
        .containsEntry("is_fuel", true);
    assertThat(readFeatures("card", "c").getValue("fuel")).isEqualTo(1L);
  }

  @Test
  void decisionIsMadeInTimeWithoutAStalledTableAndItsFeaturesAreMarked() {
    writeCategory("m", "fuel");
    String card = findUnstalledKey("card", stallRow("m"));
    long startNanos = nodes.timeline.getNowNanos();

    DecisionContext decision = decidePayment(createPayment(card, "m"));

    assertThat(nodes.timeline.getNowNanos() - startNanos)
        .isLessThanOrEqualTo(ReadOptions.DEFAULT.timeout().toNanos());
    assertThat(decision.write().lookups().get("category").status()).isEqualTo(ReadStatus.REFUSED);
    ReadResult result = decision.results().getFirst();
    assertThat(result.status()).isEqualTo(ReadStatus.FRESH);
    assertThat(result.features().getErrors()).containsOnlyKeys("is_fuel");
    Features features = readFeatures("card", card);
    assertThat(features.getValues()).containsEntry("count", 1L).containsEntry("fuel", 0L);
    assertThat(features.getIncompleteFeatures()).contains("fuel").doesNotContain("count");
  }

  @Test
  void writeWaitsForAStalledTableAndHoldsBackOnlyItsOwnKeys() {
    writeCategory("m", "fuel");
    int stalledPartition = stallRow("m");
    String card = findUnstalledKey("card", stalledPartition);
    Map<String, Object> first = createPayment(card, "m");
    List<WriteResult> stalled = nodes.startWrite(client, "payments", List.of(first));
    List<WriteResult> sameKey =
        nodes.startWrite(client, "payments", List.of(createPayment(card, null)));
    List<WriteResult> expired =
        nodes.startWrite(
            client,
            "payments",
            List.of(createPayment("expired", "m")),
            WriteOptions.DEFAULT.withTimeout(Duration.ofSeconds(1)));
    List<WriteResult> afterExpired =
        nodes.startWrite(client, "payments", List.of(createPayment("expired", null)));
    assertThat(writePayment(createPayment("other", null)).status()).isEqualTo(WriteStatus.ACCEPTED);
    nodes.timeline.runFor(1500 * MILLISECOND);

    assertThat(stalled).isEmpty();
    assertThat(sameKey).isEmpty();
    assertThat(expired.getFirst().status()).isEqualTo(WriteStatus.UNKNOWN);
    assertThat(expired.getFirst().error()).contains("the lookup of category");

    nodes.waitUntil(() -> !stalled.isEmpty() && !sameKey.isEmpty() && !afterExpired.isEmpty());
    assertThat(afterExpired.getFirst().status()).isEqualTo(WriteStatus.ACCEPTED);
    assertThat(stalled.getFirst().offsets().get("card"))
        .isLessThan(sameKey.getFirst().offsets().get("card"));
    assertThat(readFeatures("card", card).getValue("fuel")).isEqualTo(1L);
  }

  @Test
  void writesThatWaitForAStalledPartitionDelayNoOtherLookup() {
    writeCategory("m", "fuel");
    int stalledPartition = stallRow("m");
    String merchant = findUnstalledKey("merchants", stalledPartition);
    for (int i = 0; i < 50; i++) {
      nodes.startWrite(client, "payments", List.of(createPayment("stalled-" + i, "m")));
      nodes.timeline.runFor(20 * MILLISECOND);
    }
    Map<String, Object> payment = createPayment("c", merchant);
    nodes.startWrite(client, "payments", List.of(createPayment("stalled", "m")));
    long startNanos = nodes.timeline.getNowNanos();

    writePayment(payment);

    assertThat(nodes.timeline.getNowNanos() - startNanos).isLessThan(100 * MILLISECOND);
  }

  @Test
  void rowsThatExceedTheLimitOfOneReadTogetherAreAllFound() {
    List<Map<String, Object>> payments = new ArrayList<>();
    for (int i = 0; i < 90; i++) {
      writeCategory("m-" + i, "x".repeat(200_000));
      payments.add(createPayment("c-" + i, "m-" + i));
    }

    assertThat(nodes.writeEvents(client, "payments", payments))
        .allMatch(result -> result.lookups().get("category").status() == ReadStatus.FRESH);
  }

  @Test
  void lookupOfAnOversizedRowFailsAndItsEventIsStored() {
    nodes.applyPipeline(
        1,
        """
        streams: {notes: {retention: 1d, fields: {card: string, text: string}, keys: {card: card}}}
        views: {notes: {version: 1, entity: card, features: {count: {stream: notes, function: count, window: 1h}, texts: {stream: notes, function: last_n, value: text, n: 100, window: 1h}, more: {stream: notes, function: last_n, value: text, n: 100, window: 2h}}}}
        """);
    nodes.waitUntilReady("notes", 1);
    for (int i = 0; i < 100; i++) {
      nodes.writeEvents(
          client,
          "notes",
          List.of(
              Map.of(
                  "event_id",
                  "n" + i,
                  "event_time",
                  nodes.timeline.getWallMillis(),
                  "card",
                  "c",
                  "text",
                  i + "x".repeat(200_000))));
    }
    nodes.timeline.runFor(30 * SECOND);
    nodes.applyPipeline(
        1,
        "streams: {payments: {fields: {notes: long}, lookups: {notes: {view: notes, key: card, feature: count}}}}");
    nodes.timeline.runFor(5 * SECOND);

    assertThat(writePayment(createPayment("c", null)).lookups().get("notes").error())
        .contains("has exceeded the limit");
  }

  @Test
  void lookupOfAnIncompleteFeatureFails() {
    writeCategory("m", "fuel");
    String card = findUnstalledKey("card", stallRow("m"));
    decidePayment(createPayment(card, "m"));
    nodes.timeline.runFor(10 * SECOND);
    nodes.applyPipeline(
        1,
        "streams: {payments: {fields: {fuel: long}, lookups: {fuel: {view: card, key: card, feature: fuel}}}}");
    nodes.timeline.runFor(5 * SECOND);

    assertThat(writePayment(createPayment(card, null)).lookups().get("fuel").error())
        .contains("the feature is incomplete");
  }

  @Test
  void clientWithAnEarlierCatalogMakesANewLookupAndStopsARemovedOne() {
    writeCategory("m", "fuel");
    // The client learns of the catalog only from the leaders' refusals.
    nodes.cutLinks(List.of(client.getId()), List.of(1, 2, 3));
    List<WriteResult> results =
        nodes.startWrite(
            client, "payments", List.of(createPayment("c", "m"), createPayment("c", "m")));
    List<WriteResult> sent =
        nodes.startWrite(client, "payments", List.of(createPayment("sent", null)));
    nodes.applyPipeline(
        1,
        "streams: {payments: {fields: {kind: string}, lookups: {kind: {table: merchants, key: \"coalesce(merchant, 'm')\", field: category}}}}\n"
            + "views: {kinds: {version: 1, entity: card, features: {fuel: {stream: payments, function: count, window: 1h, where: \"kind = 'fuel'\"}}}}");
    nodes.timeline.runFor(SECOND);
    nodes.restoreLinks();
    nodes.waitUntil(() -> !results.isEmpty() && !sent.isEmpty());
    nodes.waitUntilReady("kinds", 1);

    assertThat(results).allMatch(WriteResult::isAcknowledged);
    assertThat(readFeatures("kinds", "c").getValue("fuel")).isEqualTo(2L);
    assertThat(readFeatures("kinds", "sent").getValue("fuel")).isEqualTo(1L);

    assertThat(nodes.runCommand(1, new AdminCommand.DropTable("merchants")).message())
        .contains("would break lookup");
    nodes.applyPipeline(1, "streams: {payments: {lookups: {kind: none, category: none}}}");
    assertThat(nodes.runCommand(1, new AdminCommand.DropTable("merchants")).status())
        .isEqualTo(AdminResult.Status.OK);
    nodes.timeline.runFor(5 * SECOND);
    assertThat(writePayment(createPayment("c", "m")).lookups()).isEmpty();
    assertThat(readFeatures("kinds", "c").getValue("fuel")).isEqualTo(2L);
  }

  @Test
  void leaderRefusesALiveEventThatSkippedItsLookup() {
    EncodedEvent.KeyRecord record =
        client
            .getCore()
            .getEncoder()
            .encode("payments", createPayment("c", "m"))
            .getRecords()
            .getFirst();
    Request write =
        new Request.Write(
            1,
            record.partition(),
            nodes.cluster.getNewestMetadata().version(),
            nodes.getHistoryId(),
            /* backfill= */ false,
            record.bytes());

    assertThat(List.of(1, 2, 3))
        .map(nodeId -> nodes.sendRequest(nodeId, write))
        .anyMatch(
            response ->
                response instanceof Response.Failure failure
                    && failure.code() == ErrorCode.INVALID_REQUEST
                    && failure.message().contains("did not look up field category"));
    assertThat(readFeatures("card", "c").getValue("count")).isEqualTo(0L);
  }

  @Test
  void furtherHopCombinesTheFeaturesOfSeveralKeys() {
    nodes.applyPipeline(
        1,
        """
        streams:
          payments:
            fields: {own_count: long, peer_count: double}
            lookups:
              own_count: {view: card, key: card, feature: count}
              peer_count: {view: merchant, key: {view: card, key: card, feature: merchants}, feature: count, function: avg}
        views:
          peers:
            version: 1
            entity: card
            features:
              own: {stream: payments, function: last, value: own_count, window: 1h}
              peer: {stream: payments, function: last, value: peer_count, window: 1h}
        """);
    nodes.waitUntilReady("peers", 1);
    for (String merchant : List.of("a", "a", "b", "unread")) {
      nodes.timeline.runFor(10 * MILLISECOND);
      writePayment(createPayment("c", merchant));
    }

    assertThat(readFeatures("peers", "c").getValues())
        .containsEntry("own", 3L)
        .containsEntry("peer", 1.5);
  }

  /** Makes the row's partition unreadable for 4 s, but not unwritable, and returns it. */
  private int stallRow(String merchant) {
    int partition =
        Partitioner.computePartition(
            TABLE_ENTITY_ID, merchant.getBytes(StandardCharsets.UTF_8), PARTITION_COUNT);
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      nodes
          .cluster
          .findProcess(nodeId)
          .getNode()
          .injectFault(new Fault.SlowStage(Stage.PROCESSOR, partition, 4000, 4000));
    }
    writeCategory(merchant, "fuel");
    return partition;
  }

  private String findUnstalledKey(String entity, int stalledPartition) {
    int entityId =
        client.getCore().getRoutingTable().catalog().findView(entity, 1).definition().entityId();
    return IntStream.range(0, 100)
        .mapToObj(index -> "k-" + index)
        .filter(
            key ->
                Partitioner.computePartition(
                        entityId, key.getBytes(StandardCharsets.UTF_8), PARTITION_COUNT)
                    != stalledPartition)
        .findFirst()
        .orElseThrow();
  }

  private void writeCategory(String merchant, String category) {
    RoutingCore core = client.getCore();
    EncodedEvent row =
        new RowEncoder(
                core.getEncoder(),
                core.getRoutingTable().catalog().requireTable("merchants"),
                "w" + eventCount++)
            .encodeRow(Map.of("id", merchant, "category", category), null);
    List<WriteResult> results = new ArrayList<>();
    client.runOnLoop(() -> core.write(List.of(row), WriteOptions.DEFAULT, results::addAll));
    nodes.waitUntil(() -> !results.isEmpty());
    assertThat(results.getFirst().status()).isEqualTo(WriteStatus.ACCEPTED);
  }

  private Map<String, Object> createPayment(String card, String merchant) {
    Map<String, Object> payment = new HashMap<>();
    payment.put("event_id", "e-" + eventCount++);
    payment.put("event_time", nodes.timeline.getWallMillis());
    payment.put("card", card);
    payment.put("merchant", merchant);
    payment.put("device", "d");
    return payment;
  }

  private WriteResult writePayment(Map<String, Object> payment) {
    WriteResult result = nodes.writeEvents(client, "payments", List.of(payment)).getFirst();
    assertThat(result.isAcknowledged()).as("%s", result).isTrue();
    return result;
  }

  private DecisionContext decidePayment(Map<String, Object> payment) {
    List<DecisionContext> decisions = new ArrayList<>();
    RoutingCore core = client.getCore();
    client.runOnLoop(
        () ->
            core.decide(
                core.getEncoder().encode("payments", payment),
                false,
                List.of(KeyRead.ofEvent("card")),
                ReadOptions.DEFAULT,
                decisions::add));
    nodes.waitUntil(() -> !decisions.isEmpty());
    return decisions.getFirst();
  }

  private Features readFeatures(String view, String key) {
    ReadResult result = nodes.readKey(client, new KeyRead(view, key));
    assertThat(result.status()).as("%s", result).isEqualTo(ReadStatus.FRESH);
    return result.features();
  }
}
