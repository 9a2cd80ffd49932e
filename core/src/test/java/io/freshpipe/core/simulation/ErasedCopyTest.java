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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * A rekey's copies of erased records. Each retry reaches only the added key, so no other partition
 * can report its id.
 */
class ErasedCopyTest {
  private static final String IP = "ip-1";

  private final DirectedCluster test = new DirectedCluster(3, 1);
  private final RekeyFixture fixture = new RekeyFixture(test, 10);
  private final SimulatedClient client = test.connectClient();

  @AfterEach
  void closeCluster() {
    fixture.close();
  }

  @Test
  void copyOfAnErasedEventDetectsItsRetry() {
    postponeBatches();
    writeEvent(createEvent(test.timeline.getWallMillis()));

    eraseKeyDuringRekey();
    writeRetryToAddedKey();

    assertThat(readCount()).isEqualTo(0L);
  }

  @Test
  void copyOfAnErasedAliasDetectsItsRetry() {
    postponeBatches();
    long wholeSecond = test.timeline.getWallMillis() / 1000 * 1000 - 1000;
    writeEvent(createEvent(wholeSecond + 1));
    // The event's resend window ends, and a copy with a truncated time starts another.
    test.timeline.runFor(200 * SECOND);
    writeEvent(createEvent(wholeSecond));

    eraseKeyDuringRekey();
    writeRetryToAddedKey();

    assertThat(readCount()).isEqualTo(0L);
  }

  private void postponeBatches() {
    test.runCommand(1, new AdminCommand.Erase("card", "other", true, 1, 1));
    test.timeline.runFor(60 * SECOND);
  }

  private void eraseKeyDuringRekey() {
    test.timeline.runFor(SECOND);
    test.runCommand(1, new AdminCommand.Apply(NEW_KEY, 1));
    test.runCommand(1, new AdminCommand.Pause("ips", 1));
    test.runCommand(1, new AdminCommand.Erase("ip", IP, false, 1, 2));
    test.timeline.runFor(SECOND);
    test.runCommand(1, new AdminCommand.Resume("ips", 1));
    test.waitUntilReady("ips", 1);
  }

  private void writeRetryToAddedKey() {
    // A new client has the catalog with the added key.
    SimulatedClient writer = test.connectClient();
    EncodedEvent retry =
        writer
            .getCore()
            .getEncoder()
            .encode(STREAM, createEvent(test.timeline.getWallMillis()))
            .selectEntity("ip");
    List<WriteResult> results = new ArrayList<>();
    writer.runOnLoop(
        () -> writer.getCore().write(List.of(retry), WriteOptions.DEFAULT, results::addAll));
    test.waitUntil(() -> !results.isEmpty());
    assertThat(results).allMatch(WriteResult::isAcknowledged);
  }

  private Map<String, ?> createEvent(long eventTime) {
    return Map.of("event_id", "p-1", "event_time", eventTime, "card", "c", "ip", IP);
  }

  private void writeEvent(Map<String, ?> event) {
    assertThat(test.writeEvents(client, STREAM, List.of(event)))
        .allMatch(WriteResult::isAcknowledged);
  }

  private Object readCount() {
    return test.readKey(client, new KeyRead("ips", IP)).features().getValue("count");
  }
}
