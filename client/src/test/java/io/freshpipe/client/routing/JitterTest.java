package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadStatus;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One client sends 750 decisions a second to 12 nodes, over links with 10 ms of jitter. */
class JitterTest {
  private static final int DECISION_COUNT = 60_000;
  private static final int KEY_COUNT = 3;

  private int timelyCount;

  @ParameterizedTest
  @CsvSource({"0, 0", "6, 0", "6, 0.0002"})
  void fewKeysAreHedgedAndNoDecisionIsLate(int minDelayMillis, double stallProbability) {
    LargeFakeCluster cluster = new LargeFakeCluster(12);
    SplittableRandom random = new SplittableRandom(1);
    cluster.responseDelayNanos =
        nodeId ->
            random.nextLong(10 * MILLISECOND)
                + (random.nextDouble() < stallProbability ? 80 : minDelayMillis) * MILLISECOND;
    LargeFakeCluster.Client client = cluster.addClient();
    cluster.runFor(200);
    for (int i = 0; i < DECISION_COUNT; i++) {
      List<KeyRead> reads =
          random.ints(KEY_COUNT).mapToObj(key -> new KeyRead("cards", "c" + key)).toList();
      long delayNanos = random.nextLong(80 * Scheduler.SECOND);
      long deadline = cluster.now + delayNanos + 50 * MILLISECOND;
      client.schedule(
          delayNanos,
          () ->
              client.core.read(
                  reads,
                  ReadOptions.DEFAULT,
                  decision ->
                      timelyCount +=
                          decision.getStatus() == ReadStatus.FRESH && cluster.now <= deadline
                              ? 1
                              : 0));
    }
    cluster.runFor(82_000);

    assertThat(DECISION_COUNT - timelyCount).isLessThan(DECISION_COUNT / 10_000);
    assertThat(client.core.getMetrics(0).hedgedReadCount())
        .isLessThan(DECISION_COUNT * KEY_COUNT / 10);
    assertThat(client.core.getMetrics(0).refusedHedgeCount()).isZero();
  }
}
