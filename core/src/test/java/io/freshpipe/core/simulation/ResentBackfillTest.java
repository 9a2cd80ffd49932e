package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.node.NodeInspector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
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
  void copyFromTheSameSecondIsAlreadyPresent() throws CountedAsAddedException {
    checkRepeatedRow(300);
  }

  @Test
  void liveCopyFromTheSameSecondIsAlreadyPresent() throws CountedAsAddedException {
    checkRepeatedEvent(300, false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ownCopyCountsAsAddedAtTheNextLeader(boolean isBackfill) {
    try (DirectedCluster test = new DirectedCluster(3, 1)) {
      test.applyPipeline(
          1, "streams: {accounts: {retention: 1d, fields: {card: string}, keys: {card: card}}}");
      SimulatedClient client = test.connectClient();
      long eventTime = test.timeline.getWallMillis() - 60_000;
      importRow(test, client, Map.of("event_id", "a", "event_time", eventTime, "card", "c"));
      int leaderId =
          NodeInspector.findGroup(test.cluster.findProcess(1).getNode(), 0).getLeaderId();
      var followers =
          test.listNodesExcept(List.of(leaderId)).stream()
              .map(id -> NodeInspector.findGroup(test.cluster.findProcess(id).getNode(), 0))
              .toList();
      test.timeline.runFor(100 * MILLISECOND);
      long lastIndex = followers.getFirst().getLastIndex();

      List<WriteResult> results =
          startWrite(
              client,
              Map.of("event_id", "b", "event_time", eventTime + 30_000, "card", "c"),
              isBackfill);
      assertThat(
              test.timeline.runUntil(
                  () -> followers.stream().allMatch(group -> group.getLastIndex() > lastIndex),
                  1000 * MILLISECOND,
                  MILLISECOND / 100))
          .isTrue();
      test.cluster.getMachines().get(leaderId - 1).killProcess();
      test.waitUntil(() -> !results.isEmpty());

      assertThat(results.getFirst().status()).isEqualTo(WriteStatus.DUPLICATE);
      assertThat(results.getFirst().addedKeyCount()).isOne();
    }
  }

  /** The copy is no older than the write, so only its batch id shows that it is another's. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyOfAConcurrentWriteIsAlreadyPresentAtTheNextLeader(boolean isBackfill) {
    try (DirectedCluster test = new DirectedCluster(3, 1)) {
      test.applyPipeline(
          1, "streams: {accounts: {retention: 1d, fields: {card: string}, keys: {card: card}}}");
      SimulatedClient client = test.connectClient();
      SimulatedClient otherClient = test.connectClient();
      long eventTime = test.timeline.getWallMillis() - 60_000;
      importRow(test, client, Map.of("event_id", "a", "event_time", eventTime, "card", "c"));
      Map<String, ?> event = Map.of("event_id", "b", "event_time", eventTime + 30_000, "card", "c");

      test.cutLinks(List.of(client.getId()), test.listNodesExcept(List.of()));
      List<WriteResult> results = startWrite(client, event, isBackfill);
      test.timeline.runFor(100 * MILLISECOND);
      List<WriteResult> otherResults = startWrite(otherClient, event, isBackfill);
      test.waitUntil(() -> !otherResults.isEmpty());
      assertThat(otherResults.getFirst().addedKeyCount()).isOne();
      int leaderId =
          NodeInspector.findGroup(test.cluster.findProcess(1).getNode(), 0).getLeaderId();
      test.cluster.getMachines().get(leaderId - 1).killProcess();
      test.restoreLinks();
      test.waitUntil(() -> !results.isEmpty());

      assertThat(results.getFirst().status()).isEqualTo(WriteStatus.DUPLICATE);
      assertThat(results.getFirst().addedKeyCount()).isZero();
    }
  }

  @Test
  void sealedCopyFromTheSameSecondIsAlreadyPresentAfterARestart() throws CountedAsAddedException {
    checkSealedCopy(/* isConcurrent= */ false);
  }

  @Test
  @ExpectedToFail(
      value = "History has no batch ids, and the copy is no older than the write",
      withExceptions = CountedAsAddedException.class)
  void sealedCopyOfAConcurrentWriteIsAlreadyPresentAfterARestart() throws CountedAsAddedException {
    checkSealedCopy(/* isConcurrent= */ true);
  }

  private static void checkSealedCopy(boolean isConcurrent) throws CountedAsAddedException {
    SimulatedCluster.Shape shape =
        new SimulatedCluster.Shape(
            3, 0, 1, MILLISECOND, 1L << 30, 1L << 30, 3_600_000, new LogTuning(1, MILLISECOND, 5));
    try (DirectedCluster test = new DirectedCluster(shape)) {
      test.applyPipeline(
          1, "streams: {accounts: {retention: 1d, fields: {card: string}, keys: {card: card}}}");
      SimulatedClient client = test.connectClient();
      test.writeEvents(
          client,
          "accounts",
          List.of(
              Map.of("event_id", "b", "event_time", test.timeline.getWallMillis(), "card", "c")));
      test.timeline.runFor((1010 - test.timeline.getWallMillis() % 1000) * MILLISECOND);
      List<Map<String, ?>> events =
          List.of(
              Map.of("event_id", "a", "event_time", test.timeline.getWallMillis(), "card", "c"));
      Runnable writeFirstCopy =
          () -> {
            assertThat(
                    test.writeEvents(test.connectClient(), "accounts", events)
                        .getFirst()
                        .addedKeyCount())
                .isOne();
            test.timeline.runFor(800 * MILLISECOND);
          };
      if (!isConcurrent) {
        writeFirstCopy.run();
      }

      test.cutLinks(List.of(client.getId()), test.listNodesExcept(List.of()));
      List<WriteResult> results =
          test.startWrite(
              client, "accounts", events, WriteOptions.DEFAULT.withTimeout(Duration.ofSeconds(20)));
      test.timeline.runFor(isConcurrent ? 100 * MILLISECOND : MILLISECOND / 2);
      if (isConcurrent) {
        writeFirstCopy.run();
      }
      test.cluster.getMachines().forEach(SimulatedMachine::killProcess);
      test.restoreLinks();
      test.cluster.getMachines().forEach(SimulatedMachine::startProcess);
      test.waitUntil(() -> !results.isEmpty());

      assertThat(results.getFirst().status()).isEqualTo(WriteStatus.DUPLICATE);
      if (results.getFirst().addedKeyCount() != 0) {
        throw new CountedAsAddedException();
      }
    }
  }

  private static void checkRepeatedRow(long delayMillis) throws CountedAsAddedException {
    checkRepeatedEvent(delayMillis, true);
  }

  private static void checkRepeatedEvent(long delayMillis, boolean isBackfill)
      throws CountedAsAddedException {
    try (DirectedCluster test = new DirectedCluster(3, 1)) {
      test.applyPipeline(
          1,
          "streams: {accounts: {retention: 1d, fields: {fee: long, card: string}, keys: {card: card}}}");
      SimulatedClient client = test.connectClient();
      Map<String, ?> event =
          Map.of(
              "event_id", "a", "event_time", test.timeline.getWallMillis() - 60_000, "card", "c");
      test.timeline.runFor((1100 - test.timeline.getWallMillis() % 1000) * MILLISECOND);
      Supplier<WriteResult> writer =
          () ->
              isBackfill
                  ? importRow(test, client, event)
                  : test.writeEvents(client, "accounts", List.of(event)).getFirst();
      assertThat(writer.get().addedKeyCount()).isOne();
      test.timeline.runFor(delayMillis * MILLISECOND);
      List<Integer> leaderIds =
          List.of(client.getCore().getRoutingTable().replicas().getFirst().getFirst());
      test.cutLinks(leaderIds, test.listNodesExcept(leaderIds));

      if (writer.get().addedKeyCount() != 0) {
        throw new CountedAsAddedException();
      }
    }
  }

  private static List<WriteResult> startWrite(
      SimulatedClient client, Map<String, ?> event, boolean isBackfill) {
    List<WriteResult> results = new ArrayList<>();
    EncodedEvent encoded = client.getCore().getEncoder().encode("accounts", event);
    client.runOnLoop(
        () -> {
          if (isBackfill) {
            client.getCore().writeBackfill(List.of(encoded), WriteOptions.DEFAULT, results::addAll);
          } else {
            client.getCore().write(List.of(encoded), WriteOptions.DEFAULT, results::addAll);
          }
        });
    return results;
  }

  private static WriteResult importRow(
      DirectedCluster test, SimulatedClient client, Map<String, ?> event) {
    List<WriteResult> results = startWrite(client, event, true);
    test.waitUntil(() -> !results.isEmpty());
    assertThat(results).allMatch(WriteResult::isAcknowledged);
    return results.getFirst();
  }
}
