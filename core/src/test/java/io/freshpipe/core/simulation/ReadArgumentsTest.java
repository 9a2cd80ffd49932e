package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.Features;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadCause;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.WriteResult;
import io.freshpipe.core.control.AdminCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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
    applyVersion(2, "tip amount: double", "request.\"tip amount\" / spend");
    test.timeline.runFor(6 * Timeline.SECOND);
    test.runCommand(1, new AdminCommand.Promote("pairs", 2, /* force= */ false));

    ReadResult result = readKey(read, Map.of("amount", 50, "tip amount", 10));

    assertThat(result.version()).isEqualTo(2);
    assertThat(result.features().getValue("ratio")).isEqualTo(0.1);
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
