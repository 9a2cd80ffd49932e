package io.freshpipe.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SplitIntegrationTest {
  private static final int CARD_COUNT = 40;

  @TempDir Path directory;

  @Test
  void splitUnderWritesKeepsEventsSessionsAndTrainingRows() throws Exception {
    try (ClusterFixture fixture = new ClusterFixture(directory, "shards: 2\n");
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      fixture.startCluster();
      List<Object> payments = new ArrayList<>();
      writeToAllCards(fixture, payments);
      writeToAllCards(fixture, payments);
      List<String> earlierRows = readTrainingRows(fixture);
      String sessionOption =
          ",\"session_token\":" + fixture.readCard(1, "c-0", "").json().path("session_token");

      Future<ClusterFixture.CommandResult> split =
          executor.submit(() -> fixture.runSuccessfully("split-partitions", "--json"));
      while (!split.isDone()) {
        writeToAllCards(fixture, payments);
        Thread.sleep(50);
      }
      assertThat(split.get().parseJson().path("partition_count").asInt()).isEqualTo(12);
      assertThat(
              fixture.callRoute(2, "GET", "/v1/status", "").json().path("partition_count").asInt())
          .isEqualTo(12);
      fixture.getCluster().killAllNodes();
      fixture.startNodes();

      assertThat(fixture.writePayments(payments.subList(0, 3 * CARD_COUNT).toArray()))
          .containsOnly("DUPLICATE");
      for (int card = 0; card < CARD_COUNT; card++) {
        assertThat(
                fixture
                    .readCard(2, "c-" + card, sessionOption + ",\"timeout_ms\":20000")
                    .json()
                    .at("/results/0/features/count_1d")
                    .asInt())
            .isEqualTo(payments.size() / CARD_COUNT);
      }
      assertThat(readTrainingRows(fixture)).hasSameSizeAs(payments).containsAll(earlierRows);

      fixture.getCluster().killNode(1);
      assertThat(fixture.callRoute(2, "POST", "/v1/split?partition_count=24", "").status())
          .isEqualTo(200);
      assertThat(
              fixture
                  .callRoute(2, "GET", "/v1/status", "")
                  .json()
                  .at("/split/wait_reason")
                  .asString())
          .isNotBlank();
      fixture.runSuccessfully("split-partitions", "--cancel");
      assertThat(fixture.callRoute(2, "GET", "/v1/status", "").json().path("split").isNull())
          .isTrue();
    }
  }

  private List<String> readTrainingRows(ClusterFixture fixture) throws IOException {
    Path file = directory.resolve("rows.jsonl");
    fixture.runSuccessfully(
        "training-set", "payments", "--view", "cards", "--output", file.toString());
    return Files.readAllLines(file);
  }

  private static void writeToAllCards(ClusterFixture fixture, List<Object> payments)
      throws Exception {
    int start = payments.size();
    for (int card = 0; card < CARD_COUNT; card++) {
      payments.add(
          ClusterFixture.createPayment(
              "e-" + payments.size(), System.currentTimeMillis(), "c-" + card));
    }
    assertThat(fixture.writePayments(payments.subList(start, payments.size()).toArray()))
        .isSubsetOf("ACCEPTED", "DUPLICATE");
  }
}
