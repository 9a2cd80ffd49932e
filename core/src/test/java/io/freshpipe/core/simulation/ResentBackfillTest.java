package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A row that was already present must not count as added when its batch is resent. */
class ResentBackfillTest {
  /** Distinguishes the wrong count from a failure of the setup. */
  static final class CountedAsAddedException extends Exception {
    private static final long serialVersionUID = 1;
  }

  @Test
  void copyFromAnEarlierSecondIsAlreadyPresent() throws CountedAsAddedException {
    checkRepeatedRow(1000);
  }

  @Test
  @ExpectedToFail(
      value = "The recent ids keep a copy's time in whole seconds",
      withExceptions = CountedAsAddedException.class)
  void copyFromTheSameSecondIsAlreadyPresent() throws CountedAsAddedException {
    checkRepeatedRow(300);
  }

  private static void checkRepeatedRow(long delayMillis) throws CountedAsAddedException {
    try (DirectedCluster test = new DirectedCluster(3, 1)) {
      test.applyPipeline(
          1,
          "streams: {accounts: {retention: 1d, fields: {fee: long, card: string}, keys: {card: card}}}");
      SimulatedClient client = test.connectClient();
      Map<String, ?> event =
          Map.of(
              "event_id", "a", "event_time", test.timeline.getWallMillis() - 60_000, "card", "c");
      test.timeline.runFor((1100 - test.timeline.getWallMillis() % 1000) * MILLISECOND);
      assertThat(importRow(test, client, event).addedKeyCount()).isOne();
      test.timeline.runFor(delayMillis * MILLISECOND);
      List<Integer> leaderIds =
          List.of(client.getCore().getRoutingTable().replicas().getFirst().getFirst());
      test.cutLinks(leaderIds, test.listNodesExcept(leaderIds));

      if (importRow(test, client, event).addedKeyCount() != 0) {
        throw new CountedAsAddedException();
      }
    }
  }

  private static WriteResult importRow(
      DirectedCluster test, SimulatedClient client, Map<String, ?> event) {
    List<WriteResult> results = new ArrayList<>();
    EncodedEvent encoded = client.getCore().getEncoder().encode("accounts", event);
    client.runOnLoop(
        () ->
            client
                .getCore()
                .writeBackfill(List.of(encoded), WriteOptions.DEFAULT, results::addAll));
    test.waitUntil(() -> !results.isEmpty());
    assertThat(results).allMatch(WriteResult::isAcknowledged);
    return results.getFirst();
  }
}
