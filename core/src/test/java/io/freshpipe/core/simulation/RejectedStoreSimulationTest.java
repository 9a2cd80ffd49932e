package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.operations.rejected.RejectedCommand;
import io.freshpipe.core.operations.rejected.RejectedResult;
import io.freshpipe.core.operations.rejected.RejectedStore;
import io.freshpipe.protocol.rejected.RejectedRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RejectedStoreSimulationTest {
  private final SimulatedCluster cluster =
      new SimulatedCluster(new SplittableRandom(1), SimulatedCluster.Shape.SINGLE_PARTITION);
  private final Timeline timeline = cluster.getTimeline();

  @BeforeEach
  void createStreams() {
    timeline.runFor(3 * Timeline.SECOND);
    String stream = "{retention: %s, fields: {card_id: string}, keys: {card: card_id}}";
    String pipeline =
        "streams: {first: %s, second: %s, brief: %s}"
            .formatted(stream.formatted("1d"), stream.formatted("1d"), stream.formatted("1m"));
    cluster.sendAdminCommand(cluster.pickMachine(), new AdminCommand.Apply(pipeline, 0), _ -> {});
    timeline.runFor(Timeline.SECOND);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void keepsEachConfirmedRecordOnceAcrossCompactionsAndEmptyDisks() {
    for (int identity = 0; identity < 400; identity++) {
      assertThat(addRecord(1, identity, 10)).isTrue();
      if (identity % 50 == 49) {
        SimulatedMachine machine = cluster.getMachines().get(identity / 50 % 3);
        machine.killProcess();
        machine.replaceDisk(new SimulatedDisk());
        machine.startProcess();
        timeline.runFor(3 * Timeline.SECOND);
        assertThat(addRecord(1, identity, 10)).isTrue();
      }
    }
    assertThat(runCommand(new RejectedCommand.ClearEntries(1, 10)))
        .isInstanceOf(RejectedResult.Cleared.class);
    cluster.getMachines().forEach(SimulatedMachine::killProcess);
    cluster.getMachines().forEach(SimulatedMachine::startProcess);
    assertThat(listIdentities(1)).isEqualTo(LongStream.range(10, 400).boxed().toList());
  }

  @Test
  void confirmsNothingWithoutAQuorum() {
    for (SimulatedMachine machine : cluster.getMachines()) {
      machine.setExtraDiskNanos(20 * Timeline.SECOND);
    }
    assertThat(runCommand(createAddition(1, 1, 10))).isInstanceOf(RejectedResult.Unavailable.class);
  }

  @Test
  void expiresEntriesWithTheRetentionOfTheirStream() {
    assertThat(List.of(addRecord(1, 1, 10), addRecord(3, 2, 10))).containsOnly(true);
    timeline.runFor(50 * Timeline.SECOND);
    assertThat(addRecord(3, 3, 10)).isTrue();
    assertThat(listIdentities(3)).containsExactly(2L, 3L);
    timeline.runFor(15 * Timeline.SECOND);
    assertThat(listIdentities(3)).containsExactly(3L);
    assertThat(listIdentities(1)).containsExactly(1L);
  }

  @Test
  void refusesRecordsBeyondEitherLimitUntilSomeAreCleared() {
    int valueBytes = RejectedStore.MAX_STREAM_BYTES - 1000;
    assertThat(addRecord(1, 1, valueBytes)).isTrue();
    assertThat(addRecord(1, 2, 2000)).isFalse();
    assertThat(addRecord(2, 3, valueBytes)).isTrue();
    assertThat(addRecord(3, 4, 2000)).isFalse();
    assertThat(runCommand(new RejectedCommand.ClearEntries(1, 1)))
        .isInstanceOf(RejectedResult.Cleared.class);
    assertThat(addRecord(3, 4, 2000)).isTrue();
  }

  private boolean addRecord(int streamId, long identity, int valueBytes) {
    return ((RejectedResult.Added) runCommand(createAddition(streamId, identity, valueBytes)))
        .refusedIndexes()
        .isEmpty();
  }

  private static RejectedCommand createAddition(int streamId, long identity, int valueBytes) {
    RejectedRecord record = new RejectedRecord(identity, "client", "reason", new byte[valueBytes]);
    return new RejectedCommand.AddBatches(
        List.of(new RejectedCommand.Batch(streamId, List.of(record))));
  }

  private List<Long> listIdentities(int streamId) {
    return ((RejectedResult.Page) runCommand(new RejectedCommand.ListEntries(streamId, 0)))
        .entries().stream().map(entry -> entry.record().identity()).toList();
  }

  private RejectedResult runCommand(RejectedCommand command) {
    List<RejectedResult> results = new ArrayList<>();
    SimulatedProcess process = cluster.pickMachine().getProcess();
    process.runOnLoop(() -> process.getNode().handleRejectedCommand(command, results::add));
    assertThat(
            timeline.runUntil(() -> !results.isEmpty(), 10 * Timeline.SECOND, Timeline.MILLISECOND))
        .isTrue();
    return results.getFirst();
  }
}
