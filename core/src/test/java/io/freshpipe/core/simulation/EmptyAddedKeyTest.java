package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An event has an empty added key, no earlier key, and a later one. */
class EmptyAddedKeyTest {
  private static final String NEW_KEYS =
      """
      streams: {payments: {fields: {account: string}, keys: {ip: ip, account: account}}}
      views:
        accounts:
          version: 1
          entity: account
          features:
            event_count: {stream: payments, function: count, window: 1h}
            last_ip: {stream: payments, function: last, value: ip, window: 1h}
      """;

  private DirectedCluster test;
  private RekeyFixture fixture;
  private long eventTime;
  private SimulatedClient client;

  @BeforeEach
  void addKeys() {
    test = new DirectedCluster(SimulatedCluster.Shape.SINGLE_PARTITION);
    fixture = new RekeyFixture(test, 10);
    test.applyPipeline(1, NEW_KEYS);
    test.waitUntilReady("accounts", 1);
    client = test.connectClient();
    eventTime = test.timeline.getWallMillis() - 1000;
  }

  @AfterEach
  void closeCluster() {
    fixture.close();
  }

  @Test
  void emptyValueStaysEmpty() {
    assertThat(writeEvent("e").isAcknowledged()).isTrue();

    assertThat(readFeature("event_count")).isEqualTo(1L);
    assertThat(readFeature("last_ip")).isEqualTo("");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200})
  void resendAcrossTheUpgradeIsNoConflict(int delaySeconds) {
    // Feature level 3 stored null for the empty key.
    test.writeEvents(
        client,
        "payments",
        List.of(Map.of("event_id", "e", "event_time", eventTime, "account", "a")));
    test.timeline.runFor(delaySeconds * Timeline.SECOND);
    ThirdLevelData.restartCluster(test);
    test.timeline.runFor(Timeline.SECOND);
    client = test.connectClient();

    WriteResult resend = writeEvent("e");

    assertThat(resend.status()).isEqualTo(WriteStatus.DUPLICATE);
    assertThat(resend.conflict()).isFalse();
    assertThat(writeEvent("later").status()).isEqualTo(WriteStatus.ACCEPTED);
    assertThat(readFeature("last_ip")).isEqualTo("");
  }

  private WriteResult writeEvent(String eventId) {
    Map<String, ?> event =
        Map.of("event_id", eventId, "event_time", eventTime, "ip", "", "account", "a");
    return test.writeEvents(client, "payments", List.of(event)).getFirst();
  }

  private Object readFeature(String name) {
    return test.readKey(client, new KeyRead("accounts", "a")).features().getValue(name);
  }
}
