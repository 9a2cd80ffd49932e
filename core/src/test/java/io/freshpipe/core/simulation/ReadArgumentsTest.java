package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.Features;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadCause;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.WriteResult;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.protocol.catalog.Catalog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Request fields, feature selection and groups, from a client to a replica and back. */
class ReadArgumentsTest {
  private final DirectedCluster test = new DirectedCluster(3, 1);
  private final KeyRead read = new KeyRead("pairs", "c").withGroup("007");
  private SimulatedClient client;

  @BeforeEach
  void writePayment() {
    applyVersion(1, "amount: long", "request.amount / spend");
    client = test.connectClient();
    Map<String, ?> event =
        Map.of(
            "event_id",
            "a",
            "event_time",
            test.timeline.getWallMillis(),
            "card",
            "c",
            "terminal",
            7,
            "amount",
            100);
    assertThat(test.writeEvents(client, "payments", List.of(event)))
        .allMatch(WriteResult::isAcknowledged);
  }

  @AfterEach
  void closeCluster() {
    test.close();
  }

  @Test
  void selectedFeatureIsComputedFromUnselectedOnes() {
    Features features =
        readKey(read.withFeatures("is_large"), Map.of("Amount", "250", "other", 1)).features();

    assertThat(features.getValues()).isEqualTo(Map.of("is_large", true));
    assertThat(features.getIncompleteFeatures()).isEmpty();
    assertThat(readKey(read.withFeatures("failing"), Map.of()).features().getIncompleteFeatures())
        .containsExactly("failing");
  }

  @Test
  void missingRequestFieldIsNullAfterAnotherReadHasSetIt() {
    assertThat(readKey(read, Map.of("amount", 50)).features().getValue("ratio")).isEqualTo(0.5);
    assertThat(readKey(read, Map.of()).features().getValue("ratio")).isNull();
  }

  @Test
  void readDuringAPromotionPassesTheRequestFieldsOfTheAnsweringVersion() {
    promoteNewVersion(2, "tip amount: double", "request.\"tip amount\" / spend");

    ReadResult result = readKey(read, Map.of("amount", 50, "tip amount", 10));

    assertThat(result.version()).isEqualTo(2);
    assertThat(result.features().getValue("ratio")).isEqualTo(0.1);
  }

  @ParameterizedTest
  @CsvSource({
    "string, length(request.amount) / spend, 0.04",
    "double, request.amount / spend, 0.5"
  })
  void readDuringAPromotionConvertsARetypedFieldAgain(String type, String ratio, double expected) {
    promoteNewVersion(2, "amount: " + type, ratio);

    ReadResult result = readKey(read, Map.of("amount", "0050"));

    assertThat(result.version()).isEqualTo(2);
    assertThat(result.features().getValue("ratio")).isEqualTo(expected);
  }

  @Test
  void readDuringAPromotionIsRefusedIfAValueDoesNotFitTheNewType() {
    promoteNewVersion(2, "amount: boolean", "CASE WHEN request.amount THEN 1.0 ELSE 0.0 END");

    ReadResult result = readKey(read, Map.of("amount", 50));

    assertThat(result.cause()).isEqualTo(ReadCause.INVALID_REQUEST);
    assertThat(result.error()).contains("amount is 50");
  }

  @Test
  void invalidArgumentsAreRefused() {
    assertThat(
            List.of(
                readKey(read.withFeatures("spent"), Map.of()),
                readKey(read.withGroup(), Map.of()),
                readKey(read.withGroup("x"), Map.of()),
                readKey(read, Map.of("amount", 1.5))))
        .allMatch(result -> result.cause() == ReadCause.INVALID_REQUEST)
        .map(ReadResult::error)
        .containsExactly(
            "version 1 of view 'pairs' has no feature 'spent'",
            "in a read of view 'pairs', the key must have the parts [card, terminal], but has 1",
            "in a read of view 'pairs', key part terminal is 'x', but must be a long",
            "in a read of view 'pairs', amount is 1.5, but must be an integer in the range of a long");
  }

  private ReadResult readKey(KeyRead key, Map<String, ?> request) {
    List<DecisionContext> decisions = new ArrayList<>();
    client.runOnLoop(
        () ->
            client
                .getCore()
                .read(List.of(key), ReadOptions.DEFAULT.withRequest(request), decisions::add));
    test.waitUntil(() -> !decisions.isEmpty());
    return decisions.getFirst().results().getFirst();
  }

  /** Leaves the client with a catalog in which the previous version is active. */
  private void promoteNewVersion(int version, String request, String ratio) {
    applyVersion(version, request, ratio);
    test.timeline.runFor(6 * Timeline.SECOND);
    AdminResult result =
        test.runCommand(1, new AdminCommand.Promote("pairs", version, /* force= */ true));
    assertThat(result.status()).as(result.message()).isEqualTo(AdminResult.Status.OK);
    Catalog catalog = client.getCore().getRoutingTable().catalog();
    assertThat(catalog.findView("pairs", Catalog.ACTIVE_VERSION).definition().version())
        .isEqualTo(version - 1);
  }

  private void applyVersion(int version, String request, String ratio) {
    test.applyPipeline(
        1,
        """
        streams:
          payments: {retention: 1d, fields: {card: string, terminal: long, amount: long}, keys: {card: card}}
        views:
          pairs:
            version: %d
            entity: card
            group_by: [terminal]
            request: {%s}
            features:
              spend: {stream: payments, function: sum, value: amount, window: 1h}
              failing: {stream: payments, function: sum, value: amount %% 0, window: 1h}
            derived:
              ratio: %s
              is_large: ratio > 2
        """
            .formatted(version, request, ratio));
    test.waitUntilReady("pairs", version);
  }
}
