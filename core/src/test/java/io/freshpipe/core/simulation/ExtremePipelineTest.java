package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.WriteResult;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.core.storage.rowstore.RowMemory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Legal but extreme features, keys and values in an inactive version. They must refuse no write,
 * leave the active version and other keys readable, and keep the rows' memory bounded.
 */
class ExtremePipelineTest {
  private static final long MEMORY_LIMIT_BYTES = 4 << 20;
  private static final long HEAP_BYTES = 64 << 20;
  private static final int ROUND_COUNT = 6;
  private static final String PIPELINE =
      """
      streams:
        payments: {retention: 35d, fields: {card: string, note: string, amount: long}, keys: {card: card}}
      views:
        card:
          version: %d
          entity: card
          features:
            payment_count: {stream: payments, function: count, window: 30d}
      """;

  private SplittableRandom random;
  private DirectedCluster directed;
  private SimulatedClient client;
  private long eventCount;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("seed.count", 6));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void extremeVersionAffectsOnlyItsOwnOversizedKeys(long seed) {
    random = new SplittableRandom(seed);
    directed =
        new DirectedCluster(
            new SimulatedCluster.Shape(
                3,
                seed % 3 == 0 ? 2 : 0,
                2,
                MILLISECOND,
                MEMORY_LIMIT_BYTES,
                HEAP_BYTES,
                3_600_000,
                new LogTuning(500_000, SECOND, 1000)));
    directed.applyPipeline(1, PIPELINE.formatted(1));
    directed.waitUntilReady("card", 1);
    client = directed.connectClient();
    String hotKey = pickOne("unknown", "k".repeat(1024), "\0", "é".repeat(512));
    long hotCount = 0;

    for (int round = 1; round <= ROUND_COUNT; round++) {
      int noteLength = pickOne(0, 10, 3000, 200_000);
      int batchSize = Math.min(3000, 400_000 / (noteLength + hotKey.length()));
      writeEvents(hotKey, batchSize, noteLength);
      hotCount += batchSize;
      writeEvents("ordinary", 1, 0);
      if (round == 2) {
        directed.applyPipeline(1, PIPELINE.formatted(2) + drawFeatures());
        directed.waitUntilReady("card", 2);
      } else if (round == 4) {
        directed.cluster.getMachines().forEach(SimulatedMachine::killProcess);
        directed.cluster.getMachines().forEach(SimulatedMachine::startProcess);
        directed.waitUntil(() -> listNodes().allMatch(node -> node.findUnreadyReason() == null));
        client = directed.connectClient();
      }
      requireCount(1, hotKey, hotCount);
      requireCount(1, "ordinary", round);
      directed.timeline.runFor(5 * SECOND);
      assertThat(listNodes().map(NodeInspector::getRowMemory).map(RowMemory::getUsedBytes))
          .allMatch(usedBytes -> usedBytes <= MEMORY_LIMIT_BYTES);
    }

    requireCount(2, "ordinary", ROUND_COUNT);
    ReadResult hot = directed.readKey(client, new KeyRead("card", 2, hotKey));
    if (hot.status() == ReadStatus.REFUSED) {
      assertThat(hot.error()).contains("has exceeded the limit of");
    } else {
      requireCount(2, hotKey, hotCount);
    }
  }

  @AfterEach
  void closeCluster() {
    directed.close();
  }

  private String drawFeatures() {
    return IntStream.range(0, pickOne(1, 10, 40))
        .mapToObj(
            index ->
                "      f%d: {stream: payments, %s, where: amount <> %d, window: %s, resolution: %s}\n"
                    .formatted(
                        index,
                        drawFunction(),
                        index,
                        pickOne("1s", "30d", "30d"),
                        pickOne("1ms", "1s")))
        .collect(Collectors.joining());
  }

  private String drawFunction() {
    String text =
        pickOne("note", "note || note || note", "card || note || '" + "y".repeat(500) + "'");
    return pickOne(
        "function: " + pickOne("sum", "stddev", "max", "count_distinct") + ", value: amount",
        "function: " + pickOne("first", "last", "count_distinct") + ", value: \"" + text + "\"",
        "function: last_n, n: 1000, value: \"" + text + "\"");
  }

  private void writeEvents(String card, int count, int noteLength) {
    List<Map<String, Object>> events = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      events.add(
          Map.of(
              "event_id",
              "e" + ++eventCount,
              "event_time",
              directed.timeline.getWallMillis() - index,
              "card",
              card,
              "note",
              "x".repeat(noteLength),
              "amount",
              pickOne(Long.MIN_VALUE, Long.MAX_VALUE, random.nextLong())));
    }
    assertThat(directed.writeEvents(client, "payments", events))
        .allMatch(WriteResult::isAcknowledged);
  }

  private void requireCount(int version, String card, long expectedCount) {
    ReadResult result = directed.readKey(client, new KeyRead("card", version, card));
    assertThat(result.status()).as(result.error()).isEqualTo(ReadStatus.FRESH);
    assertThat(result.features().getValues()).containsEntry("payment_count", expectedCount);
  }

  private Stream<SimulatedNode> listNodes() {
    return directed.cluster.getMachines().stream().map(machine -> machine.getProcess().getNode());
  }

  @SafeVarargs
  private <T> T pickOne(T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
