package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.RekeyFixture.STREAM;
import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.Features;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.WriteResult;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.protocol.catalog.Erasures;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Erasures on a stream that binds one field to two entities. */
class SharedKeyFieldTest {
  private static final String SHARED_KEY =
      """
      streams: {payments: {keys: {payer: card}}}
      views:
        payers: {version: 1, entity: payer, features: {value: {stream: payments, function: count, window: 1d}}}
        devices: {version: 1, entity: device, features: {value: {stream: payments, function: last, value: card}}}
      """;

  private static final String REFUNDS_STREAM =
      "streams: {refunds: {retention: 35d, fields: {payer: string}, keys: {payer: payer}}}";
  private static final String VIEW_OF_BOTH_STREAMS =
      """
      views:
        both:
          version: 1
          entity: payer
          features:
            payments: {stream: payments, function: count, window: 1d}
            refunds: {stream: refunds, function: count, window: 1d}
      """;

  private final DirectedCluster test = new DirectedCluster(3, 1);
  private final RekeyFixture fixture = new RekeyFixture(test, 10);
  private final SimulatedClient client = test.connectClient();
  private final long eventTime = test.timeline.getWallMillis();

  @BeforeEach
  void postponeBatches() {
    test.runCommand(1, new AdminCommand.Erase("card", "other", true, 1, 1));
    waitUntilErasuresComplete();
  }

  @AfterEach
  void closeCluster() {
    fixture.close();
  }

  @Test
  void keyThatIsAddedAfterTheErasureGetsNoErasedEvent() {
    writeEvent("before");
    test.runCommand(1, new AdminCommand.Erase("card", "c", false, 1, 2));

    addSharedKey();
    assertThat(readValue("payers", "c")).isEqualTo(0L);
    test.runCommand(1, new AdminCommand.Erase("card", "other", true, 1, 3));
    waitUntilErasuresComplete();
    writeEvent("imported");

    assertThat(readValue("payers", "c")).isEqualTo(0L);
  }

  @Test
  void pendingErasureOmitsNoEventOfAStreamThatLacksItsEntity() {
    test.applyPipeline(
        1,
        """
        streams: {refunds: {retention: 35d, fields: {payer: string}, keys: {payer: payer}}}
        views:
          refunds: {version: 1, entity: payer, features: {value: {stream: refunds, function: count, window: 1d}}}
        """);
    Map<String, Object> refund = Map.of("event_id", "r", "event_time", eventTime, "payer", "c");
    assertThat(test.writeEvents(client, "refunds", List.of(refund)))
        .allMatch(WriteResult::isAcknowledged);
    writeEvent("before");
    test.runCommand(1, new AdminCommand.Erase("card", "c", false, 1, 2));

    addSharedKey();
    test.applyPipeline(1, VIEW_OF_BOTH_STREAMS);
    test.waitUntilReady("both", 1);

    assertThat(areErasuresComplete()).isFalse();
    assertThat(readValue("refunds", "c")).isEqualTo(1L);
    Features both = test.readKey(client, new KeyRead("both", "c")).features();
    assertThat(both.getValue("payments")).isEqualTo(0L);
    assertThat(both.getIncompleteFeatures()).containsExactly("refunds");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void erasureUnderBothEntitiesMarksNoFeature(boolean hasBatchInBetween) {
    addSharedKey();
    test.applyPipeline(1, REFUNDS_STREAM);
    test.applyPipeline(1, VIEW_OF_BOTH_STREAMS);
    test.waitUntilReady("both", 1);
    writeEvent("before");

    test.runCommand(1, new AdminCommand.Erase("payer", "c", hasBatchInBetween, 1, 2));
    if (hasBatchInBetween) {
      waitUntilErasuresComplete();
    }
    test.runCommand(1, new AdminCommand.Erase("card", "c", false, 1, 3));
    test.timeline.runFor(SECOND);

    assertThat(areErasuresComplete()).isFalse();
    Features both = test.readKey(client, new KeyRead("both", "c")).features();
    assertThat(both.getValue("payments")).isEqualTo(0L);
    assertThat(both.getIncompleteFeatures()).isEmpty();
  }

  @Test
  void separateErasuresBeforeTheSharedKeyMarkTheOtherStream() {
    test.applyPipeline(1, REFUNDS_STREAM);
    test.applyPipeline(
        1,
        """
        streams: {logins: {retention: 35d, fields: {card: string}, keys: {card: card}}}
        views:
          cards:
            version: 1
            entity: card
            features:
              payments: {stream: payments, function: count, window: 1d}
              logins: {stream: logins, function: count, window: 1d}
        """);
    test.waitUntilReady("cards", 1);
    test.runCommand(1, new AdminCommand.Erase("card", "c", false, 1, 2));
    test.timeline.runFor(10 * SECOND);
    test.runCommand(1, new AdminCommand.Erase("payer", "c", false, 1, 3));

    test.runCommand(1, new AdminCommand.Apply(SHARED_KEY, 0, false, false, true));
    test.timeline.runFor(500 * MILLISECOND);

    assertThat(areErasuresComplete()).isFalse();
    assertThat(test.readKey(client, new KeyRead("cards", "c")).features().getIncompleteFeatures())
        .containsExactly("logins");
  }

  @Test
  void keyWhoseErasuresDeleteAnotherEntitysEventsRequiresForce() {
    test.applyPipeline(
        1,
        """
        streams: {refunds: {retention: 35d, fields: {payer: string}, keys: {payer: payer}}}
        views:
          cards: {version: 1, entity: card, features: {value: {stream: payments, function: count, window: 1d}}}
        """);
    test.waitUntilReady("cards", 1);
    writeEvent("before");
    test.runCommand(1, new AdminCommand.Erase("payer", "c", true, 1, 2));
    waitUntilErasuresComplete();

    AdminResult refused = test.runCommand(1, new AdminCommand.Apply(SHARED_KEY, 0));
    assertThat(refused.status()).isEqualTo(AdminResult.Status.BAD_REQUEST);
    assertThat(refused.message())
        .contains("entity payer has erased keys", "earlier events of card", "--force");
    assertThat(readValue("cards", "c")).isEqualTo(1L);

    AdminResult forced =
        test.runCommand(1, new AdminCommand.Apply(SHARED_KEY, 0, false, false, true));
    assertThat(forced.status()).isEqualTo(AdminResult.Status.OK);
    // A key that exists needs no force.
    addSharedKey();
    assertThat(readValue("cards", "c")).isEqualTo(0L);
  }

  @Test
  void fieldKeepsTheSurrogateOfTheFirstErasure() {
    addSharedKey();
    writeEvent("before");

    test.runCommand(1, new AdminCommand.Erase("card", "c", false, 1, 2));
    test.runCommand(1, new AdminCommand.Erase("payer", "c", true, 1, 3));
    waitUntilErasuresComplete();

    assertThat(readValue("devices", "d")).isEqualTo("erased-0000000000000002");
  }

  private void addSharedKey() {
    test.applyPipeline(1, SHARED_KEY);
    test.waitUntilReady("payers", 1);
    test.waitUntilReady("devices", 1);
  }

  private void writeEvent(String id) {
    Map<String, Object> event =
        Map.of("event_id", id, "event_time", eventTime, "card", "c", "device", "d");
    assertThat(test.writeEvents(client, STREAM, List.of(event)))
        .allMatch(WriteResult::isAcknowledged);
  }

  private void waitUntilErasuresComplete() {
    assertThat(test.timeline.runUntil(this::areErasuresComplete, 300 * SECOND, 10 * MILLISECOND))
        .isTrue();
  }

  private boolean areErasuresComplete() {
    Erasures erasures = test.cluster.getNewestMetadata().catalog().getErasures();
    return erasures.progress().purgedId() == erasures.lastId();
  }

  private Object readValue(String view, String key) {
    return test.readKey(client, new KeyRead(view, key)).features().getValue("value");
  }
}
