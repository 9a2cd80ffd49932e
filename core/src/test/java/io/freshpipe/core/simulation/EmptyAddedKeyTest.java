package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.WriteResult;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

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

  private final DirectedCluster test = new DirectedCluster(3, 1);
  private final RekeyFixture fixture = new RekeyFixture(test, 10);
  private SimulatedClient client;

  @BeforeEach
  void addKeysAndWriteEvent() {
    test.applyPipeline(1, NEW_KEYS);
    test.waitUntilReady("accounts", 1);
    client = test.connectClient();
    Map<String, ?> event =
        Map.of(
            "event_id",
            "e",
            "event_time",
            test.timeline.getWallMillis() - 1000,
            "ip",
            "",
            "account",
            "a");
    assertThat(test.writeEvents(client, "payments", List.of(event)))
        .allMatch(WriteResult::isAcknowledged);
    assertThat(readFeature("event_count")).isEqualTo(1L);
  }

  @AfterEach
  void closeCluster() {
    fixture.close();
  }

  /** Release 0.3.0 omits an event from exports and rekeys if its first non-null key is empty. */
  @Test
  void firstNonNullKeyIsNotEmpty() {
    assertThat(readFeature("last_ip")).isNull();
  }

  @Test
  @ExpectedToFail(
      value = "A client does not know the feature level, so it writes what release 0.3.0 can scan",
      withExceptions = AssertionFailedError.class)
  void emptyValueStaysEmptyAtTheNewestFeatureLevel() {
    assertThat(readFeature("last_ip")).isEqualTo("");
  }

  private Object readFeature(String name) {
    return test.readKey(client, new KeyRead("accounts", "a")).features().getValue(name);
  }
}
