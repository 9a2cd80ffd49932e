package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.core.control.AdminCommand;
import io.freshpipe.core.control.AdminResult;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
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

  private void addKeysAndWriteEvent(int featureLevel) {
    test =
        new DirectedCluster(
            SimulatedCluster.createAtFeatureLevel(
                new SplittableRandom(1), SimulatedCluster.Shape.SINGLE_PARTITION, featureLevel));
    fixture = new RekeyFixture(test, 10);
    test.applyPipeline(1, NEW_KEYS);
    test.waitUntilReady("accounts", 1);
    client = test.connectClient();
    eventTime = test.timeline.getWallMillis() - 1000;
    assertThat(writeEvent("e").isAcknowledged()).isTrue();
    assertThat(readFeature("event_count")).isEqualTo(1L);
  }

  @AfterEach
  void closeCluster() {
    fixture.close();
  }

  /** Release 0.3.0 omits an event from exports and rekeys if its first non-null key is empty. */
  @Test
  void firstNonNullKeyIsNotEmpty() {
    addKeysAndWriteEvent(3);
    assertThat(readFeature("last_ip")).isNull();
  }

  @Test
  void emptyValueStaysEmptyAtTheNewestFeatureLevel() {
    addKeysAndWriteEvent(4);
    assertThat(readFeature("last_ip")).isEqualTo("");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200})
  void resendAcrossTheUpgradeIsNoConflict(int delaySeconds) {
    addKeysAndWriteEvent(3);
    test.timeline.runFor(delaySeconds * Timeline.SECOND);
    for (SimulatedMachine machine : test.cluster.getMachines()) {
      machine.killProcess();
      machine.setNextRelease(true);
      machine.startProcess();
    }
    test.timeline.runFor(10 * Timeline.SECOND);
    assertThat(test.runCommand(1, new AdminCommand.FinalizeUpgrade()).status())
        .isEqualTo(AdminResult.Status.OK);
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
