package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.metadata.report.NodeReport;
import io.freshpipe.core.node.Fault;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.core.node.ReplicaInspector;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.Stage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Committed records wait for a read or a tick, which no client or report may notice. */
class PendingRecordsTest {
  private static final int PARTITION_COUNT = 20;

  private final ClusterFixture fixture =
      new ClusterFixture(
          new SimulatedCluster.Shape(
              3, 0, PARTITION_COUNT, MILLISECOND, 1L << 30, 1L << 30, 60_000, LogTuning.DEFAULT));
  private final SimulatedProcess process = fixture.cluster.findProcess(1);

  @AfterEach
  void closeCluster() {
    fixture.close();
  }

  @Test
  void readIncludesThePendingRecords() {
    int partition = writeUntilRecordIsPending();
    List<Response> responses = new ArrayList<>();

    process.runOnLoop(
        () -> process.getNode().onClientRequest(createRead(partition), responses::add));
    fixture.timeline.runUntil(() -> !responses.isEmpty(), SECOND, MILLISECOND);

    Response.Context answer = (Response.Context) responses.getFirst();
    assertThat(answer.offset()).isEqualTo(getLogOffset(partition));
  }

  @Test
  void recordsThatNobodyReadsAreAppliedByATick() {
    int partition = writeUntilRecordIsPending();

    fixture.timeline.runFor(60 * MILLISECOND);

    assertThat(getIndexOffset(partition)).isEqualTo(getLogOffset(partition));
  }

  @Test
  void reportCountsPendingRecordsWithoutApplyingThem() {
    int partition = writeUntilRecordIsPending();

    NodeReport.Replica report = ReplicaInspector.createReport(process.getNode(), partition);

    assertThat(report.offset())
        .isEqualTo(getLogOffset(partition))
        .isGreaterThan(getIndexOffset(partition));
  }

  @Test
  void reportShowsTheAgeOfAStalledIndex() {
    process.runOnLoop(
        () -> process.getNode().injectFault(new Fault.SlowStage(Stage.INDEX, 0, 3000, 10_000)));
    fixture.timeline.runFor(SECOND);

    for (int step = 0; step < 30; step++) {
      fixture.timeline.runFor(MILLISECOND);
      NodeReport.Replica report = ReplicaInspector.createReport(process.getNode(), 0);
      assertThat(report.slowestStage()).isEqualTo(Stage.INDEX);
    }
  }

  @Test
  void uncommittedEntryHoldsBackNoEarlierHeartbeat() {
    // Frames do not wait for such a slow sync, so heartbeats arrive before the commit.
    fixture.cluster.getMachines().forEach(machine -> machine.setExtraDiskNanos(6 * MILLISECOND));
    List<Long> agesMillis = new ArrayList<>();
    // An inspection applies heartbeats too, so most entries must not get one at once.
    for (int millis = 0; millis < 6000; millis += 11) {
      fixture.timeline.schedule(millis * MILLISECOND, () -> inspectUncommittedLogs(agesMillis));
    }

    for (int i = 0; i < 200; i++) {
      fixture.measureWriteMillis(0);
    }

    assertThat(agesMillis).hasSizeGreaterThan(50);
    assertThat(Collections.max(agesMillis)).isLessThan(40);
  }

  /** Without reads, a leader otherwise applies heartbeats only in its ticks. */
  @Test
  void appendTakesTheProofOfTheLastHeartbeat() {
    // A heartbeat interval of 25 ms, and a round trip.
    assertThat(measureMaxAgeMillisAtAppend(1)).isLessThan(32);
  }

  @Test
  void followersAppendTakesTheProofOfTheLastHeartbeat() {
    assertThat(measureMaxAgeMillisAtAppend(2)).isLessThan(35);
  }

  private long measureMaxAgeMillisAtAppend(int nodeId) {
    RaftGroup group = fixture.getGroup(nodeId);
    SimulatedClient client = new SimulatedClient(fixture.cluster, 102);
    fixture.timeline.runFor(SECOND);
    List<Long> agesMillis = new ArrayList<>();

    for (int index = 0; index < 200; index++) {
      EncodedEvent event =
          client.encodePayment(
              Map.of(
                  "event_id", "e-" + index,
                  "event_time", fixture.timeline.getWallMillis(),
                  "card", DirectedCluster.findKey(0, PARTITION_COUNT)));
      long lastIndex = group.getLastIndex();
      client.runOnLoop(() -> client.getCore().write(List.of(event), WriteOptions.DEFAULT, _ -> {}));
      fixture.timeline.runUntil(() -> group.getLastIndex() > lastIndex, SECOND, MILLISECOND / 10);
      agesMillis.add(
          (fixture.cluster.findProcess(nodeId).getClock().getMonotonicNanos()
                  - group.getProofNanos())
              / MILLISECOND);
      fixture.timeline.runFor((20 + index % 40) * MILLISECOND);
    }
    return Collections.max(agesMillis);
  }

  private void inspectUncommittedLogs(List<Long> agesMillis) {
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      RaftGroup group = NodeInspector.findGroup(process.getNode(), partition);
      if (group.getCommitIndex() < group.getLastIndex()) {
        process
            .getNode()
            .onClientRequest(
                new Request.Inspect(1, partition),
                response ->
                    agesMillis.add(
                        ((Response.ReplicaStatus) response).watermarks().getLast().ageMillis()));
      }
    }
  }

  /** Returns a partition whose index is behind its log. */
  private int writeUntilRecordIsPending() {
    for (int attempt = 0; attempt < 20; attempt++) {
      fixture.measureWriteMillis(0);
      for (int partition = 0; partition < PARTITION_COUNT; partition++) {
        if (getIndexOffset(partition) < getLogOffset(partition)) {
          return partition;
        }
      }
    }
    throw new AssertionError("each of 20 records was applied at its commit");
  }

  private long getLogOffset(int partition) {
    return ReplicaInspector.findLogWatermark(process.getNode(), partition).offset();
  }

  private long getIndexOffset(int partition) {
    return NodeInspector.findIndexWatermark(process.getNode(), partition).offset();
  }

  private Request.Read createRead(int partition) {
    String view =
        fixture.cluster.getNewestMetadata().catalog().views().getFirst().definition().name();
    return new Request.Read(1, partition, view, 1, new byte[1], 0, false, 1000);
  }
}
