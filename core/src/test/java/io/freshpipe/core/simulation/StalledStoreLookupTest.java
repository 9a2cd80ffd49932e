package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.protocol.Partitioner;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A producer has resent an evicted event, whose lookup waits for the object store. */
class StalledStoreLookupTest {
  @AutoClose
  private final StoreFixture fixture =
      new StoreFixture(1, 3, StoreFixture.createStorage(false), null);

  private Map<String, Object> oldEvent;
  private String card;
  private List<WriteResult> resend;
  private long initialTerm;
  private boolean isBufferHalfFull;

  @BeforeEach
  void resendEvictedEvent() {
    oldEvent = fixture.writeEvents(30).getFirst();
    card = (String) oldEvent.get("card");
    fixture.runSeconds(200);
    fixture.client.getCore().setBufferMonitor(() -> isBufferHalfFull);
    setStoreStalled(true);
    initialTerm = getTerm();
    resend = startWrite(List.of(oldEvent), WriteOptions.DEFAULT);
    fixture.runSeconds(3);
  }

  @Test
  void anotherProducersLateEventsAndTheirSuccessorsAreAcknowledged() {
    List<Map<String, Object>> events =
        IntStream.rangeClosed(0, 20)
            .mapToObj(
                index -> {
                  Map<String, Object> event = new HashMap<>(fixture.createEvent(card));
                  long ageMillis = index < 20 ? 130_000 : 0;
                  event.put("event_time", fixture.test.timeline.getWallMillis() - ageMillis);
                  return event;
                })
            .toList();
    WriteOptions options = WriteOptions.DEFAULT.withProducer("other");

    List<WriteResult> lateResults = startWrite(events.subList(0, 20), options);
    fixture.test.timeline.runFor(50 * Timeline.MILLISECOND);
    List<WriteResult> currentResults = startWrite(events.subList(20, 21), options);
    fixture.runSeconds(2);

    assertThat(lateResults).hasSize(20).allMatch(WriteResult::isAcknowledged);
    assertThat(currentResults).hasSize(1).allMatch(WriteResult::isAcknowledged);
    assertThat(resend).isEmpty();
    setStoreStalled(false);
    fixture.runSeconds(2);
    assertThat(resend).extracting(WriteResult::status).containsExactly(WriteStatus.DUPLICATE);
  }

  @Test
  void laterEventsOfItsKeyTakeAtMostHalfOfTheBuffer() {
    List<WriteResult> held = startWrite(List.of(fixture.createEvent(card)), WriteOptions.DEFAULT);
    startWrite(List.of(fixture.createEvent("unrelated")), WriteOptions.DEFAULT);
    fixture.runSeconds(1);
    isBufferHalfFull = true;

    List<WriteResult> results =
        startWrite(
            List.of(fixture.createEvent(card), fixture.createEvent("unrelated")),
            WriteOptions.DEFAULT);
    fixture.runSeconds(1);

    assertThat(results)
        .extracting(WriteResult::status)
        .containsExactly(WriteStatus.UNKNOWN, WriteStatus.ACCEPTED);
    assertThat(held).isEmpty();
    fixture.client.runOnLoop(() -> fixture.client.getCore().evictStalledRecords(Set.of(0, 1)));
    fixture.runSeconds(1);
    assertThat(held).extracting(WriteResult::status).containsExactly(WriteStatus.UNKNOWN);
  }

  @Test
  void leadershipDoesNotMove() {
    fixture.runSeconds(20);

    assertThat(getTerm()).isEqualTo(initialTerm);
  }

  private long getTerm() {
    int partition =
        Partitioner.computePartition(
            1, card.getBytes(StandardCharsets.UTF_8), StoreFixture.CARDS.size());
    return NodeInspector.findGroup(fixture.test.cluster.findProcess(1).getNode(), partition)
        .getTerm();
  }

  private void setStoreStalled(boolean isStalled) {
    for (SimulatedMachine machine : fixture.test.cluster.getMachines()) {
      machine.getProcess().setWorkersStalled(WorkClass.STORE_REQUEST, isStalled);
    }
  }

  private List<WriteResult> startWrite(List<Map<String, Object>> events, WriteOptions options) {
    return fixture.test.startWrite(fixture.client, "payments", List.copyOf(events), options);
  }
}
