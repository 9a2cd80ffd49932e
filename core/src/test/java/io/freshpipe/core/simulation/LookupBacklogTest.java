package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.core.base.runtime.TaskExecutor;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.core.storage.history.LookupSize;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Producers send more late events than a healthy disk can look up. */
class LookupBacklogTest {
  private static final int BULK_EVENT_COUNT = 200;

  @AutoClose private final DirectedCluster test = new DirectedCluster(3, 1);
  private final SimulatedProcess leader = test.cluster.findProcess(1);
  private int lastEventId;

  @BeforeEach
  void applyPipeline() {
    test.applyPipeline(
        1, "streams: {payments: {retention: 35d, fields: {card: string}, keys: {card: card}}}");
    test.timeline.runFor(5 * SECOND);
  }

  @Test
  void busyLookupWorkerKeepsTheLeadership() {
    RaftGroup group = NodeInspector.findGroup(leader.getNode(), 0);
    long term = group.getTerm();
    startBacklog(1);

    writeLateEvents(test.connectClient(), 1, WriteOptions.DEFAULT);
    test.timeline.runFor(2 * SECOND);

    assertThat(group.getTerm()).isEqualTo(term);
  }

  @Test
  void singleLateEventOvertakesBulkLookups() {
    SimulatedClient client = test.connectClient();
    List<SimulatedClient> bulkClients = Stream.generate(test::connectClient).limit(40).toList();
    setLookupsStalled(true);
    List<List<WriteResult>> bulkResults =
        bulkClients.stream()
            .map(each -> writeLateEvents(each, BULK_EVENT_COUNT, WriteOptions.DEFAULT))
            .toList();
    test.timeline.runFor(100 * MILLISECOND);
    List<WriteResult> results = writeLateEvents(client, 1, WriteOptions.DEFAULT);
    test.timeline.runFor(100 * MILLISECOND);

    setLookupsStalled(false);
    test.waitUntil(() -> !results.isEmpty());

    assertThat(bulkResults.stream().filter(List::isEmpty).count()).isGreaterThan(20);
  }

  @Test
  void writesThatTimedOutLeaveBoundedBacklog() {
    SimulatedClient client = test.connectClient();
    TaskExecutor.Handle backlog = startBacklog(BULK_EVENT_COUNT);
    int writeCount = 60;
    for (int i = 0; i < writeCount; i++) {
      writeLateEvents(
          client, BULK_EVENT_COUNT, WriteOptions.DEFAULT.withTimeout(Duration.ofMillis(200)));
      test.timeline.runFor(250 * MILLISECOND);
    }
    long startSliceCount = leader.getNode().getScheduler().getSliceCount(WorkClass.LIVE);

    backlog.cancel();
    List<WriteResult> results = writeLateEvents(client, BULK_EVENT_COUNT, WriteOptions.DEFAULT);
    test.waitUntil(() -> !results.isEmpty());

    assertThat(results).allMatch(WriteResult::isAcknowledged);
    assertThat(leader.getNode().getScheduler().getSliceCount(WorkClass.LIVE) - startSliceCount)
        .isLessThan(writeCount);
  }

  private List<WriteResult> writeLateEvents(
      SimulatedClient client, int eventCount, WriteOptions options) {
    long eventTime = test.timeline.getWallMillis() - 3_600_000;
    return test.startWrite(
        client,
        "payments",
        Stream.generate(
                () ->
                    Map.of(
                        "event_id",
                        ++lastEventId,
                        "event_time",
                        eventTime,
                        "card",
                        "c-" + lastEventId))
            .limit(eventCount)
            .toList(),
        options);
  }

  /** Starts an endless task ahead of the lookups of {@code candidateCount} records. */
  private TaskExecutor.Handle startBacklog(int candidateCount) {
    int jobId = LookupSize.selectJobId(0, candidateCount);
    return leader
        .getNode()
        .getScheduler()
        .submitTask(WorkClass.LIVE, jobId, () -> null, _ -> {}, _ -> {});
  }

  private void setLookupsStalled(boolean isStalled) {
    leader.setWorkersStalled(WorkClass.LIVE, isStalled);
  }
}
