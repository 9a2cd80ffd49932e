package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.core.node.NodeInspector;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The simulated CPU clock gives each KiB of records the cost of a background slice. */
class BackfillCostTest {
  private static final int RECORDS_PER_KIB = 10;

  @AutoClose private final DirectedCluster fixture = new DirectedCluster(3, 1);
  private SimulatedClient client;
  private SimulatedProcess leader;
  private int eventCount;

  @BeforeEach
  void createView() {
    fixture.applyPipeline(1, SimulatedPipeline.createFile("card", 1));
    fixture.waitUntilReady("card", 1);
    client = fixture.connectClient();
    leader =
        fixture.cluster.findProcess(
            NodeInspector.findGroup(fixture.cluster.findProcess(1).getNode(), 0).getLeaderId());
  }

  @Test
  void costlyRecordsAreAppendedInSmallBatches() {
    leader.getClock().setSliceCpuNanos(20 * MILLISECOND);

    List<WriteResult> results = startBackfill(400);

    for (long nanos = 0; results.isEmpty() && nanos < 60 * SECOND; nanos += MILLISECOND) {
      int previousCount = countRecords();
      fixture.timeline.runFor(MILLISECOND);
      assertThat(countRecords() - previousCount).isLessThanOrEqualTo(RECORDS_PER_KIB);
    }
    assertThat(results)
        .hasSize(400)
        .extracting(WriteResult::status)
        .containsOnly(WriteStatus.ACCEPTED);
  }

  @Test
  void nextWriteWaitsUntilTheAllowanceHasPaidForEveryReplica() {
    // The write's lookup ends while there is no permit, so only its record has the high cost.
    assertThat(leader.getNode().getScheduler().hasBackfillPermit()).isTrue();
    leader.getNode().getScheduler().chargeBackfill((long) (getAllowedWorkers() * SECOND / 2), 0);
    startBackfill(1);
    fixture.timeline.runFor(100 * MILLISECOND);
    leader.getClock().setSliceCpuNanos(SECOND);
    fixture.waitUntil(() -> countRecords() == 1);
    leader.getClock().setSliceCpuNanos(0);

    startBackfill(1);
    double allowedNanos = 0;
    for (long nanos = 0; countRecords() == 1 && nanos < 60 * SECOND; nanos += MILLISECOND) {
      fixture.timeline.runFor(MILLISECOND);
      allowedNanos += getAllowedWorkers() * MILLISECOND;
    }

    assertThat(allowedNanos).isBetween(3.0 * SECOND, 5.0 * SECOND);
  }

  private double getAllowedWorkers() {
    return leader.getNode().collectMetrics().allowedWorkers();
  }

  private int countRecords() {
    return fixture.cluster.getObserver().getRecords(0).size();
  }

  private List<WriteResult> startBackfill(int count) {
    long eventTime = fixture.timeline.getWallMillis() - 1000;
    List<EncodedEvent> events =
        IntStream.range(0, count)
            .mapToObj(
                _ ->
                    client.encodePayment(
                        Map.of(
                            "event_id",
                            eventCount++,
                            "event_time",
                            eventTime,
                            "card",
                            "c".repeat(100))))
            .toList();
    List<WriteResult> results = new ArrayList<>();
    client.runOnLoop(
        () -> client.getCore().writeBackfill(events, WriteOptions.DEFAULT, results::addAll));
    return results;
  }
}
