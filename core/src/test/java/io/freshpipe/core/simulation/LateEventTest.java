package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.core.base.runtime.WorkClass;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class LateEventTest {
  private final DirectedCluster test = new DirectedCluster(3, 1);
  private SimulatedClient client;

  @AfterEach
  void closeCluster() {
    test.close();
  }

  @Test
  void onlyALateEventsKeyWaitsForASlowLookup() {
    test.applyPipeline(
        1,
        "streams: {payments: {retention: 35d, fields: {fee: long, card: string}, keys: {card: card}}}");
    client = test.connectClient();
    long oldTime = test.timeline.getWallMillis();
    startWrite("late", "resent", oldTime);
    test.timeline.runFor(300 * SECOND);
    long newTime = test.timeline.getWallMillis();

    setLookupsStalled(true);
    // The first write is sent alone, and the next four share a batch.
    startWrite("other", "first", newTime);
    List<WriteResult> before = startWrite("late", "before", newTime);
    List<WriteResult> late = startWrite("late", "new", oldTime);
    List<WriteResult> after = startWrite("late", "after", newTime);
    List<WriteResult> other = startWrite("other", "second", newTime);
    test.timeline.runFor(50 * MILLISECOND);
    List<WriteResult> next = startWrite("late", "next", newTime);
    List<WriteResult> resent = startWrite("late", "resent", oldTime);
    List<WriteResult> nextOther = startWrite("other", "third", newTime);
    test.timeline.runFor(50 * MILLISECOND);

    assertThat(List.of(before, other, nextOther)).noneMatch(List::isEmpty);
    assertThat(List.of(late, after, next, resent)).allMatch(List::isEmpty);

    setLookupsStalled(false);
    test.waitUntil(() -> !resent.isEmpty());
    assertThat(resent.getFirst().status()).isEqualTo(WriteStatus.DUPLICATE);
    assertThat(List.of(before, other, nextOther, late, after, next))
        .map(results -> results.getFirst().offsets().get("card"))
        .containsExactly(3L, 4L, 5L, 6L, 7L, 8L);
  }

  private void setLookupsStalled(boolean isStalled) {
    test.cluster
        .getMachines()
        .forEach(machine -> machine.getProcess().setWorkersStalled(WorkClass.LIVE, isStalled));
  }

  private List<WriteResult> startWrite(String key, String eventId, long eventTime) {
    return test.startWrite(
        client,
        "payments",
        List.of(Map.of("event_id", eventId, "event_time", eventTime, "card", key)));
  }
}
