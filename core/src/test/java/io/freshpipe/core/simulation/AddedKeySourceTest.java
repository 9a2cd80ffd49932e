package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.RekeyFixture.IP_ENTITY_ID;
import static io.freshpipe.core.simulation.RekeyFixture.NEW_KEY;
import static io.freshpipe.core.simulation.RekeyFixture.STREAM;
import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.routing.SourceTracker;
import io.freshpipe.protocol.Partitioner;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which values of an added key a declared source's unacknowledged event makes stale. */
class AddedKeySourceTest {
  private static final int PARTITION_COUNT = 3;
  private static final int CARD_ENTITY_ID = 1;
  private static final int CARD_PARTITION = 0;
  private static final int IP_PARTITION = 1;
  private static final int OTHER_PARTITION = 2;

  private final DirectedCluster test = new DirectedCluster(3, PARTITION_COUNT);
  private final RekeyFixture fixture = new RekeyFixture(test, 10);
  private final SourceTracker tracker =
      new SourceTracker(Duration.ZERO, test.timeline::getWallMillis);
  private SimulatedClient client;
  private Map<String, ?> properties;

  @BeforeEach
  void startSource() {
    test.applyPipeline(1, "streams: {payments: {sources: [east]}}");
    client = test.connectClient();
    client.runOnLoop(() -> client.getCore().startReporter(STREAM, "east", tracker));
    advanceSource();
    test.timeline.runFor(SECOND);
  }

  @AfterEach
  void closeCluster() {
    fixture.close();
  }

  @Test
  void eventWithTheKeyHoldsOnlyItsPartitions() {
    addKey();

    tracker.addEvents(List.of(encodeNewEvent()));
    test.timeline.runFor(3 * SECOND);

    assertThat(listFreshNodes(OTHER_PARTITION)).containsExactly(1, 2, 3);
    assertThat(listFreshNodes(IP_PARTITION)).isEmpty();
  }

  @Test
  void eventFromBeforeTheKeyHoldsItsPartitionUntilThatRecordIsAcknowledged() {
    EncodedEvent event = encodeNewEvent();
    tracker.addEvents(List.of(event));
    test.timeline.runFor(3 * SECOND);
    addKey();
    assertThat(listFreshNodes(IP_PARTITION)).isEmpty();

    List<EncodedEvent> resend = List.of(client.encodePayment(properties));
    tracker.addEvents(resend);
    tracker.createKeyListener(resend).onKeyAcknowledged(0, "card");
    test.timeline.runFor(500 * MILLISECOND);

    // The reports from before the resend have passed the event in this partition.
    assertThat(listFreshNodes(IP_PARTITION)).isEmpty();
    tracker.releaseEvent(resend.getFirst());
    test.timeline.runFor(SECOND);
    assertThat(listFreshNodes(IP_PARTITION)).containsExactly(1, 2, 3);
  }

  private void advanceSource() {
    tracker.advanceTo(test.timeline.getWallMillis() - 1);
    test.timeline.schedule(50 * MILLISECOND, this::advanceSource);
  }

  private void addKey() {
    test.applyPipeline(1, NEW_KEY);
    test.waitUntilReady("ips", 1);
    test.waitUntil(
        () ->
            client.getCore().getRoutingTable().catalog().findView("ips", 1) != null
                && !client.getCore().getRoutingTable().catalog().isRekeying());
  }

  private EncodedEvent encodeNewEvent() {
    properties =
        Map.of(
            "event_id", "p",
            "event_time", test.timeline.getWallMillis(),
            "card", findKey(CARD_ENTITY_ID, CARD_PARTITION),
            "ip", findKey(IP_ENTITY_ID, IP_PARTITION));
    return client.encodePayment(properties);
  }

  private static String findKey(int entityId, int partition) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> "key-" + index)
        .filter(
            key ->
                Partitioner.computePartition(entityId, key.getBytes(UTF_8), PARTITION_COUNT)
                    == partition)
        .findFirst()
        .orElseThrow();
  }

  /** Reads each replica, since all but one get the source's claims from a peer. */
  private List<Integer> listFreshNodes(int partition) {
    byte[] key = findKey(IP_ENTITY_ID, partition).getBytes(UTF_8);
    Request request = new Request.Read(1, partition, "ips", 1, key, 0, false, 0);
    return IntStream.rangeClosed(1, 3)
        .filter(nodeId -> isFresh(test.sendRequest(nodeId, request)))
        .boxed()
        .toList();
  }

  private static boolean isFresh(Response response) {
    return response instanceof Response.Context context && context.boundNanos() < 2 * SECOND;
  }
}
