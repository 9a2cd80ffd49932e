package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.MILLISECOND;
import static io.freshpipe.client.routing.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.Fixtures;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One producer with 10,000 events a second for 100 nodes, in virtual time. */
class ProducerBacklogTest {
  private static final int EVENT_COUNT = 10_000;

  private final LargeFakeCluster cluster = new LargeFakeCluster(100);
  private final LargeFakeCluster.Client producer = cluster.addClient();

  @Test
  void producerThatIsBehindSendsFewerFramesUntilItHasCaughtUp() {
    cluster.runFor(200);
    int frameCount = countFramesOfASecond(0);

    assertThat(countFramesOfASecond(SECOND)).isLessThan(frameCount / 3);
    assertThat(countFramesOfASecond(0)).isGreaterThan(frameCount * 9 / 10);
  }

  /** Each write has waited {@code submissionDelayNanos} for the event loop. */
  private int countFramesOfASecond(long submissionDelayNanos) {
    Arrays.fill(cluster.writeFrameCounts, 0);
    List<WriteResult> results = new ArrayList<>();
    for (int i = 0; i < EVENT_COUNT; i++) {
      EncodedEvent event =
          producer
              .core
              .getEncoder()
              .encode("payments", Fixtures.createEvent("e" + i, "card_id", "c-" + i));
      producer.schedule(
          i * MILLISECOND / 10,
          () ->
              producer.core.write(
                  List.of(event), WriteOptions.DEFAULT, submissionDelayNanos, results::addAll));
    }
    cluster.runFor(1500);
    assertThat(results).hasSize(EVENT_COUNT).allMatch(WriteResult::isAcknowledged);
    return Arrays.stream(cluster.writeFrameCounts).sum();
  }
}
