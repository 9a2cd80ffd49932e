package io.freshpipe.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.Limits;
import io.freshpipe.client.ReadCause;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AnswerBudgetTest {
  private static final int LARGE_ANSWER_BYTES = 200_000;

  private final FakeCluster cluster = new FakeCluster();

  @Test
  void readsManySmallAnswersInTwoRoundTrips() {
    assertThat(readKeys(1000, 4).getStatus()).isEqualTo(ReadStatus.FRESH);
  }

  @Test
  void stopsReadingAtTheDecisionLimit() {
    cluster.answerBytes = LARGE_ANSWER_BYTES;
    assertThat(readKeys(1000, 500).results())
        .allMatch(result -> result.cause() == ReadCause.INVALID_REQUEST)
        .allMatch(result -> result.error().contains(Limits.MAX_DECISION_BYTES + " bytes"));
    assertThat(cluster.nodes.stream().mapToInt(node -> node.reads.size()).sum()).isLessThan(100);
  }

  @Test
  void refusesOnlyLargeDecisionsAtTheClientLimitAndReleasesTheirBytes() {
    cluster.answerBytes = LARGE_ANSWER_BYTES;
    List<ReadStatus> statuses = new ArrayList<>();
    for (int i = 0; i < 12; i++) {
      cluster.core.read(
          createReads(60), ReadOptions.DEFAULT, decision -> statuses.add(decision.getStatus()));
    }
    assertThat(readKeys(3, 10).getStatus()).isEqualTo(ReadStatus.FRESH);
    cluster.runFor(500);
    assertThat(statuses).hasSize(12).contains(ReadStatus.FRESH, ReadStatus.REFUSED);
    for (int i = 0; i < 6; i++) {
      assertThat(readKeys(60, 100).getStatus()).isEqualTo(ReadStatus.FRESH);
    }
  }

  private DecisionContext readKeys(int keyCount, long timeoutMillis) {
    return cluster.awaitResult(
        timeoutMillis,
        callback -> cluster.core.read(createReads(keyCount), ReadOptions.DEFAULT, callback));
  }

  private static List<KeyRead> createReads(int keyCount) {
    return IntStream.range(0, keyCount).mapToObj(key -> new KeyRead("cards", "c-" + key)).toList();
  }
}
