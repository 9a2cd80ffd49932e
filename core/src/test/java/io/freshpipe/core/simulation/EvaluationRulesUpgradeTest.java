package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.protocol.catalog.Catalog;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which groups get exact sums and the cluster's time zone rules, and when. */
class EvaluationRulesUpgradeTest {
  private static final String PIPELINE =
      """
      streams: {payments: {retention: 1h, fields: {score: double, amount: long, card: string}, keys: {card: card}}}
      views:
        scores:
          version: 1
          entity: card
          features: {value: {stream: payments, function: sum, value: score, window: 1h}}
        hours:
          version: 1
          entity: card
          features: {value: {stream: payments, function: last, value: "date_part('hour', amount, 'Asia/Tokyo')"}}
        amounts:
          version: 1
          entity: card
          features: {value: {stream: payments, function: sum, value: amount, window: 1h}}
          derived: {hour: "date_part('hour', value, 'Asia/Tokyo')"}
      """;
  private static final double[] SCORES = {1e100, 1, 1, -1e100};

  @AutoClose private DirectedCluster nodes;
  private SimulatedClient client;

  @Test
  void newViewsHaveTheRulesWithoutARegrouping() {
    startCluster(0);
    writeScores();

    assertThat(readValues("scores")).containsEntry("value", 2.0);
    nodes.timeline.runFor(10 * SECOND);
    assertThat(listGroupIds()).containsExactly(1, 2, 3);
    assertThat(getCatalog().getEvaluationRules().findTimeZones(2)).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void groupsOfTheThirdLevelAreReplacedWhileTheyServe(int indexNodeCount) {
    startCluster(indexNodeCount);
    ThirdLevelData.restartCluster(nodes);
    writeScores();

    for (int i = 0; i < 1000; i++) {
      assertThat(readValues("scores").get("value")).isIn(0.0, 2.0);
      assertThat(readValues("hours")).containsEntry("value", 9L);
      assertThat(readValues("amounts")).containsEntry("hour", 9L);
      nodes.timeline.runFor(10 * MILLISECOND);
    }

    assertThat(listGroupIds()).containsExactly(3, 4, 5);
    assertThat(readValues("scores")).containsEntry("value", 2.0);
    assertThat(getCatalog().getEvaluationRules().findTimeZones(5)).isNotNull();
  }

  private void startCluster(int indexNodeCount) {
    var shape =
        new SimulatedCluster.Shape(
            3, indexNodeCount, 1, MILLISECOND, 1L << 30, 1L << 30, 60_000, LogTuning.DEFAULT);
    nodes = new DirectedCluster(shape);
    nodes.applyPipeline(1, PIPELINE);
    List.of("scores", "hours", "amounts").forEach(view -> nodes.waitUntilReady(view, 1));
  }

  private void writeScores() {
    client = nodes.connectClient();
    long nowMillis = nodes.timeline.getWallMillis();
    nodes.writeEvents(
        client,
        "payments",
        IntStream.range(0, SCORES.length)
            .mapToObj(
                i ->
                    Map.of(
                        "event_id",
                        "e-" + i,
                        "event_time",
                        nowMillis,
                        "card",
                        "c",
                        "amount",
                        1,
                        "score",
                        SCORES[i]))
            .toList());
  }

  private Map<String, Object> readValues(String view) {
    ReadResult result = nodes.readKey(client, new KeyRead(view, "c"));
    assertThat(result.status()).as("%s", result).isEqualTo(ReadStatus.FRESH);
    return result.features().getValues();
  }

  private Catalog getCatalog() {
    return nodes.cluster.getNewestMetadata().catalog();
  }

  private List<Integer> listGroupIds() {
    return getCatalog().groups().stream().map(group -> group.definition().id()).toList();
  }
}
