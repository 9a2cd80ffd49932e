package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.ErasureFixture.CARD;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.WriteResult;
import io.freshpipe.core.runtime.ObjectStorage;
import io.freshpipe.protocol.rejected.RejectedFormat;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** The known cases in which an erasure misses its key, or changes a count. */
class ErasureLimitsTest {
  private final ErasureFixture cluster =
      new ErasureFixture(
          0,
          0,
          new ObjectStorage(StoreFixture.createStorage(false).store(), 172_800_000, false),
          null);

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  @ExpectedToFail(
      value = "A top_k does not tell which occurrences of a value are from before the erasure",
      withExceptions = AssertionFailedError.class)
  void frequentValuesHaveTheKeyOfLaterEventsBeforeTheBatch() {
    cluster.test.applyPipeline(
        1,
        """
        views:
          regulars: {version: 1, entity: merchant, features: {cards: {stream: payments, function: top_k, k: 2, value: card, window: 1d}}}
        """);
    cluster.test.waitUntilReady("regulars", 1);
    cluster.postponeBatches();
    cluster.eraseKey("card", CARD, false);
    cluster.writePayments(1);
    assertThat(cluster.readFeature("regulars", "7", "cards").toString().contains(CARD)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "Only a value that equals the key is masked",
      withExceptions = AssertionFailedError.class)
  void computedValueLosesTheKeyBeforeTheBatch() {
    cluster.test.applyPipeline(
        1,
        """
        views:
          labels: {version: 1, entity: merchant, features: {label: {stream: payments, function: last, value: "upper(card)"}}}
        """);
    cluster.test.waitUntilReady("labels", 1);
    cluster.postponeBatches();
    cluster.writePayments(1);
    cluster.eraseKey("card", CARD, false);
    assertThat(cluster.readFeature("labels", "7", "label").toString().contains("FORGOTTEN"))
        .isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "Each chunk of an undecodable value is searched apart",
      withExceptions = AssertionFailedError.class)
  void keyAcrossTwoChunksOfAnUndecodableValueIsMasked() throws IOException {
    String prefix = CARD.substring(0, CARD.length() - 1);
    cluster.writeInvalidRecords(" ".repeat(RejectedFormat.CHUNK_BYTES - prefix.length()) + CARD);
    cluster.eraseKey("card", CARD, true);
    cluster.waitUntilComplete();
    assertThat(cluster.findCopies(prefix)).isEqualTo(List.of());
  }

  @Test
  @ExpectedToFail(
      value = "A batch keeps 100,000 event ids for each partition",
      withExceptions = AssertionFailedError.class)
  void batchKeepsTheIdsOfAllFutureDatedEvents() {
    int eventCount = 101_000;
    int batchSize = 1000;
    long eventTime = cluster.test.timeline.getWallMillis() + 290_000;
    for (int start = 0; start < eventCount; start += batchSize) {
      List<Map<String, Object>> events =
          IntStream.range(start, start + batchSize)
              .mapToObj(
                  id ->
                      Map.<String, Object>of(
                          "event_id", "e" + id, "event_time", eventTime, "card", CARD))
              .toList();
      assertThat(cluster.test.writeEvents(cluster.client, "payments", events))
          .allMatch(WriteResult::isAcknowledged);
    }
    cluster.eraseKey("card", CARD, true);
    cluster.waitUntilComplete();
    assertThat(cluster.getErasures().getResendFilter().entries().getFirst().idHashes().size())
        .isEqualTo(eventCount);
  }
}
