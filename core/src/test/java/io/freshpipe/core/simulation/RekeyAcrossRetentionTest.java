package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.WriteResult;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A rekey's scanned page waits while its events expire and the retention is extended. */
class RekeyAcrossRetentionTest {
  private static final String STREAM = "orders";
  private static final String PIPELINE =
      "streams: {orders: {retention: %s, fields: {card: string, ip: string}, keys: {%s}}}\n";
  private static final String BOTH_KEYS = "card: card, ip: ip";
  private static final String VIEW =
      "views: {ips: {version: %d, entity: ip, features: {count: {stream: orders, function: count, window: %s}}}}";
  private static final int EVENT_COUNT = 200;

  private final DirectedCluster test = new DirectedCluster(3, 1);
  @AutoClose private final RekeyFixture fixture = new RekeyFixture(test, 1000);

  @Test
  void resentEventsCountUnderTheAddedKey() {
    test.applyPipeline(1, PIPELINE.formatted("20s", "card: card"));
    SimulatedClient client = test.connectClient();
    long eventTime = test.timeline.getWallMillis() - 10_001;
    List<Map<String, ?>> events =
        IntStream.range(0, EVENT_COUNT)
            .<Map<String, ?>>mapToObj(
                index ->
                    Map.of(
                        "event_id", "o-" + index, "event_time", eventTime, "card", "c", "ip", "i"))
            .toList();
    assertThat(test.writeEvents(client, STREAM, events)).allMatch(WriteResult::isAcknowledged);
    test.runCommand(
        1,
        new AdminCommand.Apply(PIPELINE.formatted("20s", BOTH_KEYS) + VIEW.formatted(1, "10s"), 1));
    test.timeline.runFor(40 * SECOND);
    assertThat(fixture.isViewReady()).isFalse();
    assertThat(test.cluster.getNewestMetadata().catalog().findStream(STREAM).retentionHorizon())
        .isGreaterThan(eventTime);

    test.applyPipeline(1, PIPELINE.formatted("1h", BOTH_KEYS) + VIEW.formatted(2, "1h"));
    test.waitUntilReady("ips", 2);
    assertThat(test.writeEvents(client, STREAM, events)).allMatch(WriteResult::isAcknowledged);

    assertThat(test.readKey(client, new KeyRead("ips", 2, "i")).features().getValue("count"))
        .isEqualTo((long) EVENT_COUNT);
  }
}
