package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.RekeyFixture.NEW_KEY;
import static io.freshpipe.core.simulation.RekeyFixture.STREAM;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.protocol.catalog.Erasures;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A later event of an erased key counts, even if it has the id of an erased event. */
class ErasedIdReuseTest {
  private final DirectedCluster test = new DirectedCluster(3, 1);
  @AutoClose private final RekeyFixture fixture = new RekeyFixture(test, 10);
  private final SimulatedClient client = test.connectClient();
  private final long startTime = test.timeline.getWallMillis() / 1000 * 1000 - 999;

  @BeforeEach
  void applyPipeline() {
    test.applyPipeline(
        1,
        """
        streams: {logins: {retention: 35d, fields: {ip: string}, keys: {ip: ip}}}
        views:
          cards:
            version: 1
            entity: card
            features:
              amounts: {stream: payments, function: last_n, n: 10, value: amount, window: 1d}
        """);
    test.waitUntilReady("cards", 1);
    // This batch makes the next one wait for a day.
    eraseKey("card", "unknown");
    waitUntilErasuresComplete();
  }

  @Test
  void erasedRowStartsNoResendWindowUnderAnAddedKey() {
    writeRow();
    eraseKey("ip", "i");
    writeEventAfter(50, 2);
    writeEventAfter(50, 3);
    test.applyPipeline(1, NEW_KEY);
    test.waitUntilReady("ips", 1);
    waitUntilErasuresComplete();

    assertThat(readAmounts("ips", "i")).isEqualTo(List.of(2L));
  }

  @Test
  void rekeyDoesNotRestartTheResendWindowOfAnErasedAlias() {
    writeRow();
    writeFirstEvent();
    IntStream.range(0, 50)
        .forEach(
            id ->
                writeEvent(
                    Map.of("event_id", id, "event_time", startTime, "card", "d", "ip", "j")));
    eraseKey("ip", "i");
    test.timeline.runFor(100 * SECOND);
    test.runCommand(1, new AdminCommand.Apply(NEW_KEY, 20));
    test.waitUntil(
        () ->
            fixture.findKey().progress() != null && fixture.findKey().progress().countEvents() > 0);
    // The batch follows the rekey, and thus the end of the window.
    test.runCommand(1, new AdminCommand.Pause("ips", 1));
    test.timeline.runFor(40 * SECOND);
    test.runCommand(1, new AdminCommand.Resume("ips", 1));
    test.waitUntilReady("ips", 1);

    writeEventAfter(0, 2);

    assertThat(readAmounts("ips", "i")).isEqualTo(List.of(2L));
  }

  @Test
  void erasedAttemptInTheWindowOfALaterEventStartsNoWindow() {
    eraseKey("card", "c");
    writeEventAfter(2, 2);
    test.timeline.runFor(100 * SECOND);
    writeFirstEvent();

    writeEventAfter(50, 3);

    assertThat(readAmounts("cards", "c")).isEqualTo(List.of(3L, 2L));
  }

  @Test
  void exactResendStartsNoWindowBeforeTheBatch() {
    writeFirstEvent();
    // Later events seal the first one, and evict its id.
    for (int round = 0; round < 3; round++) {
      long time = test.timeline.getWallMillis();
      test.writeEvents(
          client,
          STREAM,
          IntStream.range(0, 1000)
              .<Map<String, ?>>mapToObj(
                  id -> Map.of("event_id", id, "event_time", time, "card", "d"))
              .toList());
      test.timeline.runFor(140 * SECOND);
    }
    eraseKey("card", "c");
    test.timeline.runFor(SECOND);
    writeFirstEvent();

    writeEventAfter(2, 2);

    assertThat(readAmounts("cards", "c")).isEqualTo(List.of(2L));
  }

  @Test
  @ExpectedToFail(
      value = "The batch deletes the record that tells a resend from a late event",
      withExceptions = InvariantViolation.class)
  void exactResendStartsNoWindowAfterTheBatch() {
    writeFirstEvent();
    test.timeline.runFor(200 * SECOND);
    test.runCommand(1, new AdminCommand.Erase("card", "c", true, 1, 2));
    waitUntilErasuresComplete();
    restartNodes();
    writeFirstEvent();

    writeEventAfter(2, 2);

    Object amounts = readAmounts("cards", "c");
    if (amounts.equals(List.of())) {
      throw new InvariantViolation("erasure", "a later event does not count");
    }
    assertThat(amounts).isEqualTo(List.of(2L));
  }

  private void restartNodes() {
    test.cluster.getMachines().forEach(SimulatedMachine::killProcess);
    test.cluster.getMachines().forEach(SimulatedMachine::startProcess);
    test.timeline.runFor(10 * SECOND);
  }

  private void eraseKey(String entity, String key) {
    test.runCommand(1, new AdminCommand.Erase(entity, key, false, 1, key.hashCode()));
  }

  private void waitUntilErasuresComplete() {
    test.waitUntil(
        () -> {
          Erasures erasures = test.cluster.getNewestMetadata().catalog().getErasures();
          return erasures.progress().purgedId() == erasures.lastId();
        });
  }

  private void writeRow() {
    List<EncodedEvent> rows = List.of(client.encodePayment(createEvent(startTime, 1)));
    List<WriteResult> results = new ArrayList<>();
    client.runOnLoop(
        () -> client.getCore().writeBackfill(rows, WriteOptions.DEFAULT, results::addAll));
    test.waitUntil(() -> !results.isEmpty());
    assertThat(results).allMatch(WriteResult::isAcknowledged);
  }

  private void writeFirstEvent() {
    writeEvent(createEvent(startTime, 1));
  }

  private void writeEventAfter(int delaySeconds, int amount) {
    test.timeline.runFor(delaySeconds * SECOND);
    writeEvent(createEvent(test.timeline.getWallMillis(), amount));
  }

  private void writeEvent(Map<String, ?> event) {
    assertThat(test.writeEvents(client, STREAM, List.of(event)))
        .allMatch(WriteResult::isAcknowledged);
  }

  private static Map<String, ?> createEvent(long time, int amount) {
    return Map.of("event_id", "p", "event_time", time, "card", "c", "ip", "i", "amount", amount);
  }

  private Object readAmounts(String view, String key) {
    return test.readKey(client, new KeyRead(view, key)).features().getValue("amounts");
  }
}
