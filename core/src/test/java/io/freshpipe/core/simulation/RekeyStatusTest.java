package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.core.node.Fault;
import io.freshpipe.protocol.message.Stage;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RekeyStatusTest {
  private DirectedCluster test = new DirectedCluster(3, 2);
  @AutoClose private RekeyFixture fixture = new RekeyFixture(test, 100);

  @Test
  void statusNamesWhyCopiesAreThrottled() {
    writeEvent();
    setDiskCapacity(1L << 30);

    test.applyPipeline(1, RekeyFixture.NEW_KEY);
    test.timeline.runFor(10 * SECOND);

    assertThat(test.readStatus(1).views())
        .singleElement()
        .asString()
        .contains("free disk space is down to the reserve");
    setDiskCapacity(1L << 40);
    test.waitUntil(fixture::isViewReady);
  }

  @Test
  void statusNamesWhyTheScanIsThrottled() {
    test.applyPipeline(
        1,
        "views: {cards: {version: 1, entity: card, features: {count: {stream: payments, function: count, window: 1d}}}}");
    test.waitUntilReady("cards", 1);
    writeEvent();
    test.cluster
        .getMachines()
        .forEach(
            machine ->
                machine
                    .getProcess()
                    .getNode()
                    .injectFault(new Fault.SlowStage(Stage.INDEX, null, 1500, 60_000)));
    test.timeline.runFor(3 * SECOND);

    test.applyPipeline(1, RekeyFixture.NEW_KEY);
    test.timeline.runFor(10 * SECOND);

    assertThat(test.readStatus(1).views().getLast().throttleReason())
        .contains("cannot scan partition", "no slack");
  }

  @Test
  void statusAndATimedOutWriteNameTheHold() {
    fixture.close();
    fixture = RekeyFixture.createWithHold();
    test = fixture.test;
    writeEvent();
    fixture.areLastCopiesStalled = true;
    test.applyPipeline(1, RekeyFixture.NEW_KEY);
    SimulatedClient client = test.connectClient();
    List<WriteResult> results = List.of();
    for (int id = 2; results.stream().allMatch(WriteResult::isAcknowledged); id++) {
      assertThat(id).isLessThan(1000);
      List<WriteResult> pending =
          test.startWrite(
              client,
              RekeyFixture.STREAM,
              List.of(createEvent(id)),
              WriteOptions.DEFAULT.withTimeout(Duration.ofMillis(300)));
      test.waitUntil(() -> !pending.isEmpty());
      results = pending;
    }

    assertThat(results.getFirst().error())
        .contains("a rekey of the stream is copying its last events");
    assertThat(test.readStatus(1).views())
        .singleElement()
        .asString()
        .contains("holding the stream's writes");
  }

  private void writeEvent() {
    test.writeEvents(test.connectClient(), RekeyFixture.STREAM, List.of(createEvent(1)));
  }

  private Map<String, ?> createEvent(int id) {
    return Map.of(
        "event_id", id, "event_time", test.timeline.getWallMillis(), "card", "c", "ip", "i");
  }

  private void setDiskCapacity(long byteCount) {
    test.cluster
        .getMachines()
        .forEach(machine -> machine.getDisk().getFiles().setCapacityBytes(byteCount));
  }
}
