package io.freshpipe.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardCountIntegrationTest {
  private static final int CARD_COUNT = 30;

  @Test
  void nodesWithDifferentCountsKeepEveryWriteThroughAChangeOfCounts(@TempDir Path directory)
      throws Exception {
    try (ClusterFixture fixture = new ClusterFixture(directory, "shards: 1\n")) {
      setShardCounts(fixture, 1, 2, 3);
      fixture.startCluster();
      writeToAllCards(fixture, "a");

      fixture.getCluster().killAllNodes();
      setShardCounts(fixture, 3, 3, 0);
      fixture.startNodes();
      writeToAllCards(fixture, "b");
      fixture.getCluster().killNode(2);
      setShardCounts(fixture, 3, 7, 1);
      fixture.getCluster().startNode(2);
      fixture.getCluster().waitUntilReady(2);

      for (int card = 0; card < CARD_COUNT; card++) {
        assertThat(fixture.readFeatures("c-" + card).path("count_1d").asLong()).isEqualTo(2);
      }
    }
  }

  private static void setShardCounts(ClusterFixture fixture, int... shardCounts) throws Exception {
    for (int index = 0; index < shardCounts.length; index++) {
      Path file = Path.of(fixture.getCluster().getNode(index + 1).configFile().toString());
      String config = Files.readString(file);
      assertThat(config).containsPattern("shards: \\d+");
      Files.writeString(file, config.replaceAll("shards: \\d+", "shards: " + shardCounts[index]));
    }
  }

  private static void writeToAllCards(ClusterFixture fixture, String idPrefix) throws Exception {
    assertThat(
            fixture.writePayments(
                IntStream.range(0, CARD_COUNT)
                    .mapToObj(
                        card ->
                            ClusterFixture.createPayment(
                                idPrefix + card, System.currentTimeMillis(), "c-" + card))
                    .toArray()))
        .containsOnly("ACCEPTED");
  }
}
