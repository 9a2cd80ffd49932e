package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.core.control.AdminCommand;
import io.freshpipe.core.partition.LogTuning;
import io.freshpipe.core.runtime.FeatureLevels;
import io.freshpipe.protocol.catalog.Erasures;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Before {@code finalize-upgrade}, a batch collects no id of an event that arrived late. */
class ThirdLevelErasureTest {
  private static final String CARD = "card-to-erase";

  @AutoClose
  private final DirectedCluster test =
      new DirectedCluster(
          SimulatedCluster.createAtFeatureLevel(
              new SplittableRandom(1),
              new SimulatedCluster.Shape(
                  3, 0, 2, MILLISECOND, 1L << 30, 1L << 30, 3_600_000, LogTuning.DEFAULT),
              FeatureLevels.FOURTH - 1));

  private final SimulatedClient client = test.connectClient();

  @BeforeEach
  void applyPipeline() {
    test.applyPipeline(
        1,
        """
        streams:
          payments: {retention: 1d, fields: {card: string, shop: string}, keys: {card: card, shop: shop}}
        views:
          cards: {version: 1, entity: card, features: {total: {stream: payments, function: count, window: 1d}}}
          shops: {version: 1, entity: shop, features: {card: {stream: payments, function: last, value: card, window: 1d}}}
        """);
    test.waitUntilReady("cards", 1);
    test.waitUntilReady("shops", 1);
    // This batch makes the next one wait for a day.
    runBatch();
  }

  @Test
  void retryOfALateEventLeavesNoKeyAfterTheBatch() throws IOException {
    long lateTime = test.timeline.getWallMillis() - 1000;
    eraseCard();
    writeEventAndRetry(lateTime);

    runBatch();

    assertThat(readFeature("cards", CARD, "total")).isEqualTo(0L);
    assertThat(KeySearch.findCopies(test.cluster, test.cluster.getMachines(), CARD)).isEmpty();
  }

  @Test
  void laterEventWithARetryKeepsItsKeyAfterTheBatch() {
    eraseCard();
    writeEventAndRetry(test.timeline.getWallMillis());

    runBatch();

    assertThat(readFeature("cards", CARD, "total")).isEqualTo(1L);
    assertThat(readFeature("shops", "s", "card")).isEqualTo(CARD);
  }

  private void eraseCard() {
    test.runCommand(1, new AdminCommand.Erase("card", CARD, false, 1, 2));
    test.timeline.runFor(2 * SECOND);
  }

  private void writeEventAndRetry(long eventTime) {
    writeEvent(eventTime);
    test.timeline.runFor(2 * SECOND);
    long retryTime = test.timeline.getWallMillis();
    assertThat(writeEvent(retryTime)).isEqualTo(WriteStatus.DUPLICATE);
    assertThat(writeEvent(retryTime)).isEqualTo(WriteStatus.DUPLICATE);
  }

  private WriteStatus writeEvent(long eventTime) {
    Map<String, ?> event =
        Map.of("event_id", "p", "event_time", eventTime, "card", CARD, "shop", "s");
    return test.writeEvents(client, "payments", List.of(event)).getFirst().status();
  }

  private void runBatch() {
    test.runCommand(1, new AdminCommand.Erase("card", "unknown", true, 1, 3));
    test.waitUntil(
        () -> {
          Erasures erasures = test.cluster.getNewestMetadata().catalog().getErasures();
          return erasures.progress().purgedId() == erasures.lastId();
        });
  }

  private Object readFeature(String view, String key, String feature) {
    return test.readKey(client, new KeyRead(view, key)).features().getValue(feature);
  }
}
