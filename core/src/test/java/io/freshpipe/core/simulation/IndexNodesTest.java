package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.Consistency;
import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.metadata.report.ClusterStatus;
import io.freshpipe.core.node.Fault;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewState;
import io.freshpipe.protocol.message.HistoryId;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.SourceProgress;
import io.freshpipe.protocol.message.Stage;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;

/** Nodes 1 to 3 hold one partition's replicas, 4 and 5 its index copies, and 6 is a spare. */
class IndexNodesTest {
  private static final int EVENT_COUNT = 2000;
  private static final long REPLACEMENT_DELAY_MILLIS = 30_000;
  private static final String CARD = "c";
  private static final String EMPTY_LOG_TAG = "empty-log";

  private final SimulatedCluster cluster =
      new SimulatedCluster(
          new SplittableRandom(1),
          new SimulatedCluster.Shape(
              3,
              3,
              1,
              MILLISECOND / 4,
              1L << 30,
              1L << 30,
              REPLACEMENT_DELAY_MILLIS,
              new LogTuning(10_000, 2 * SECOND, 500)));
  private final Timeline timeline = cluster.getTimeline();
  private final SimulatedClient client = new SimulatedClient(cluster, 101);
  private long writtenCount;

  @BeforeEach
  void loadEvents(TestInfo test) {
    runCommand(new AdminCommand.Apply(SimulatedPipeline.createFile("card", 1), 0));
    waitUntil(() -> getViewState(1) == ViewState.READY);
    readCard(Consistency.LATEST);
    if (test.getTags().contains(EMPTY_LOG_TAG)) {
      return;
    }
    while (writtenCount < EVENT_COUNT) {
      writeEvents(100);
    }
    timeline.runFor(5 * SECOND);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void indexNodesServeReadsAndReplicasCacheNoRows() {
    writeEvents(1);

    assertThat(requireCurrentAnswer(Consistency.LATEST).nodeId()).isIn(4, 5);
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      assertThat(NodeInspector.getRowStores(getNode(nodeId)).collectStatistics().cachedRowBytes())
          .isZero();
    }
    assertThat(getNode(4).collectMetrics().report().usedMemoryBytes()).isPositive();
  }

  @Test
  void starvedIndexNodeShowsItsAgeStopsReplayAndLosesItsClients() {
    int starvedId = requireCurrentAnswer(Consistency.SESSION).nodeId();
    SimulatedProcess starved = cluster.findProcess(starvedId);
    long firstVersionNanos = starved.getNode().getScheduler().getUsedNanos(WorkClass.REPLAY);
    starved.pause();
    timeline.runFor(1500 * MILLISECOND);
    cluster.sendAdminCommand(
        cluster.getMachines().getFirst(),
        new AdminCommand.Apply(SimulatedPipeline.createFile("card", 2), 0, true, false),
        _ -> {});

    for (int round = 0; round < 5; round++) {
      timeline.runFor(2500 * MILLISECOND);
      writeEvents(10);
      assertThat(requireCurrentAnswer(Consistency.LATEST).nodeId()).isNotEqualTo(starvedId);
      assertThat(getNode(getLeaderId()).collectMetrics().allowedWorkers()).isZero();
      List<Response> responses = submitRead(starvedId);
      starved.resume();
      timeline.runFor(MILLISECOND / 10);
      starved.pause();
      assertThat(((Response.Context) responses.getFirst()).boundNanos()).isGreaterThan(2 * SECOND);
    }

    assertThat(getViewState(2)).isEqualTo(ViewState.REPLAYING);
    assertThat(starved.getNode().getScheduler().getUsedNanos(WorkClass.REPLAY))
        .isEqualTo(firstVersionNanos);
    starved.resume();
    waitUntil(() -> getViewState(2) == ViewState.READY);
    runCommand(new AdminCommand.Promote("card", 2));
    assertThat(requireCurrentAnswer(Consistency.LATEST).version()).isEqualTo(2);
  }

  @Test
  void slowCommitsRaiseTheBoundAndNameTheIndexStage() {
    assertThat(getNode(4).injectFault(new Fault.SlowStage(Stage.INDEX, 0, 3000, 10_000))).isTrue();
    timeline.runFor(4 * SECOND);

    Response.Context answer = readNode(4);
    assertThat(answer.boundNanos()).isGreaterThan(3 * SECOND);
    assertThat(answer.slowestStage()).isEqualTo(Stage.INDEX);
    assertThat(getNode(4).findUnreadyReason()).contains("older than the budget");
    timeline.runFor(7 * SECOND);
    assertThat(readNode(4).boundNanos()).isLessThan(100 * MILLISECOND);
  }

  @Test
  void replayKeepsItsTotalWhileTheIndexNodesAreDown() {
    runCommand(new AdminCommand.Apply(SimulatedPipeline.createFile("card", 2), 50, true, false));
    timeline.runFor(5 * SECOND);
    List.of(4, 5, 6).forEach(id -> cluster.getMachines().get(id - 1).killProcess());
    timeline.runFor(10 * SECOND);

    List<ClusterStatus> statuses = new ArrayList<>();
    cluster
        .findProcess(1)
        .runOnLoop(() -> getNode(1).getClusterStatus(ClusterStatus.Detail.VIEWS, statuses::add));
    waitUntil(() -> !statuses.isEmpty());

    ClusterStatus.View view = statuses.getFirst().views().getLast();
    assertThat(view.replayedEventCount()).isLessThan(EVENT_COUNT);
    assertThat(view.totalEventCount()).isEqualTo(EVENT_COUNT);
  }

  @Test
  @Tag(EMPTY_LOG_TAG)
  void replayCountsTheRecordsAfterTheOfferedBaseOnce() {
    // The log is short enough that the feeder offers its empty base.
    writeEvents(10);
    runCommand(new AdminCommand.Apply(SimulatedPipeline.createFile("card", 2), 0, true, false));
    waitUntil(() -> getViewState(2) == ViewState.READY);

    int viewId = cluster.getNewestMetadata().catalog().findView("card", 2).definition().id();
    assertThat(cluster.getNewestMetadata().replayedEventCounts())
        .containsEntry(viewId, writtenCount);
  }

  @Test
  void statusNamesAStalledReplica() {
    int followerId = getLeaderId() % 3 + 1;
    assertThat(getNode(followerId).injectFault(new Fault.SlowStage(Stage.LOG, 0, 10_000, 10_000)))
        .isTrue();
    timeline.runFor(5 * SECOND);

    List<ClusterStatus> statuses = new ArrayList<>();
    cluster
        .findProcess(4)
        .runOnLoop(() -> getNode(4).getClusterStatus(ClusterStatus.Detail.FULL, statuses::add));
    waitUntil(() -> !statuses.isEmpty());

    assertThat(statuses.getFirst().partitions().getFirst().blockedReason())
        .isEqualTo("node " + followerId + ": the replica is older than the budget");
  }

  @Test
  void copiesChangeFeedersWithinTheBudgetAndKeepTheirRows() {
    writeEvents(300);
    cluster.getMachines().get(getLeaderId() - 1).killProcess();

    for (int step = 0; step < 300; step++) {
      timeline.runFor(10 * MILLISECOND);
      assertThat(readNode(4).boundNanos()).isLessThan(SECOND);
    }
    writeEvents(1);
    requireCurrentAnswer(Consistency.LATEST);
  }

  @Test
  void emptiedIndexNodeAnswersOnlyAfterItHasCaughtUp() {
    cluster.getMachines().get(4).killProcess();
    SimulatedMachine machine = cluster.getMachines().get(3);
    machine.killProcess();
    machine.replaceDisk(new SimulatedDisk());
    writeEvents(100);
    machine.startProcess();

    List<Response> responses = submitRead(4);
    assertThat(responses.getFirst()).isInstanceOf(Response.Failure.class);
    waitUntil(() -> awaitRead(4).stream().anyMatch(Response.Context.class::isInstance));

    assertThat(readNode(4).offset()).isEqualTo(writtenCount);
    assertThat(requireCurrentAnswer(Consistency.LATEST).nodeId()).isEqualTo(4);
  }

  @Test
  void copyThatOpensItsBaseLateDoesNotKeepReplacingIt() {
    SimulatedMachine machine = cluster.getMachines().get(3);
    machine.killProcess();
    machine.setFileTransferBlocked(true);
    machine.startProcess();
    timeline.runFor(3 * SECOND);
    SimulatedProcess process = machine.getProcess();
    process.setWorkersStalled(WorkClass.RECOVERY, true);
    machine.setFileTransferBlocked(false);
    // A periodic merge replaces the base that node 4 was offered.
    timeline.runFor(SECOND);
    writeEvents(1);
    timeline.runFor(30 * SECOND);

    for (int round = 0; round < 10; round++) {
      process.setWorkersStalled(WorkClass.RECOVERY, false);
      timeline.runFor(100 * MILLISECOND);
      process.setWorkersStalled(WorkClass.RECOVERY, true);
      for (int step = 0; step < 10; step++) {
        writeEvents(1);
        timeline.runFor(50 * MILLISECOND);
      }
    }

    assertThat(readNode(4).offset()).isEqualTo(writtenCount);
  }

  @Test
  void deadIndexNodeIsReplacedAndTheLastTwoCannotBeDrained() {
    cluster.getMachines().get(3).killProcess();
    timeline.runFor(REPLACEMENT_DELAY_MILLIS * MILLISECOND + 5 * SECOND);

    assertThat(cluster.getNewestMetadata().getPlacement(0).getReadHosts())
        .containsExactlyInAnyOrder(5, 6);
    assertThat(readNode(6).offset()).isEqualTo(writtenCount);
    assertThat(runCommand(new AdminCommand.Drain(5)).status())
        .isEqualTo(AdminResult.Status.CONFLICT);
  }

  @Test
  void declaredSourceLimitsTheBoundOnAnIndexNode() {
    runCommand(
        new AdminCommand.Apply(
            SimulatedPipeline.createFile("card", 1)
                .replace("retention: 2h", "retention: 2h\n    sources: [east]"),
            0));
    assertThat(readNode(4).limitingSource()).isEqualTo("payments/east");

    Consumer<Response> echoBarrier =
        response -> {
          SourceProgress progress =
              new SourceProgress(
                  timeline.getWallMillis(), ((Response.SourceWatermark) response).barrier());
          getNode(5)
              .onClientRequest(
                  new Request.ReportSource(2, 1, "east", progress, HistoryId.INITIAL), _ -> {});
        };
    Request barrierRequest =
        new Request.ReportSource(1, 1, "east", SourceProgress.NONE, HistoryId.INITIAL);
    cluster.findProcess(5).runOnLoop(() -> getNode(5).onClientRequest(barrierRequest, echoBarrier));
    timeline.runFor(300 * MILLISECOND);

    // The three replicas' clocks count 1.5 times the age, with readings up to 100 ms old.
    assertThat(readNode(4).boundNanos()).isBetween(435 * MILLISECOND, 600 * MILLISECOND);
  }

  @Test
  void silentShardOfAnIndexNodeStopsTakingItsFeedersSlack() {
    IntStream.rangeClosed(1, 3)
        .forEach(id -> NodeInspector.reportIndexShardProgress(getNode(id), 4));

    timeline.runFor(15 * SECOND);

    assertThat(List.of(1, 2, 3)).allMatch(id -> getNode(id).collectMetrics().slackNanos() > 0);
  }

  private SimulatedNode getNode(int nodeId) {
    return cluster.findProcess(nodeId).getNode();
  }

  private int getLeaderId() {
    return getNode(1).collectMetrics().report().replicas().getFirst().leaderId();
  }

  private ViewState getViewState(int version) {
    ViewEntry view = cluster.getNewestMetadata().catalog().findView("card", version);
    return view == null ? null : view.state();
  }

  private void waitUntil(BooleanSupplier condition) {
    assertThat(timeline.runUntil(condition, 20 * SECOND)).isTrue();
  }

  private <T> T waitForResult(Consumer<Consumer<T>> operation) {
    List<T> results = new ArrayList<>();
    operation.accept(results::add);
    waitUntil(() -> !results.isEmpty());
    return results.getFirst();
  }

  private AdminResult runCommand(AdminCommand command) {
    return waitForResult(
        reply -> cluster.sendAdminCommand(cluster.getMachines().getFirst(), command, reply));
  }

  private void writeEvents(int eventCount) {
    List<EncodedEvent> events = new ArrayList<>();
    while (events.size() < eventCount) {
      Map<String, Object> event =
          Map.of(
              "event_id",
              "e" + writtenCount++,
              "event_time",
              timeline.getWallMillis(),
              "card",
              CARD);
      events.add(client.encodePayment(event));
    }
    List<WriteResult> results =
        waitForResult(
            reply ->
                client.runOnLoop(
                    () -> client.getCore().write(events, WriteOptions.DEFAULT, reply)));
    assertThat(results).allMatch(WriteResult::isAcknowledged);
  }

  private ReadResult readCard(Consistency consistency) {
    ReadOptions options = ReadOptions.DEFAULT.withConsistency(consistency);
    DecisionContext decision =
        waitForResult(
            reply ->
                client.runOnLoop(
                    () ->
                        client.getCore().read(List.of(new KeyRead("card", CARD)), options, reply)));
    return decision.results().getFirst();
  }

  private ReadResult requireCurrentAnswer(Consistency consistency) {
    ReadResult result = readCard(consistency);
    assertThat(result.status()).as(String.valueOf(result.error())).isEqualTo(ReadStatus.FRESH);
    assertThat(result.features().getValues()).containsEntry("payment_count", writtenCount);
    return result;
  }

  /** Sends a read that does not wait to one node, and returns the list that gets its response. */
  private List<Response> submitRead(int nodeId) {
    List<Response> responses = new ArrayList<>();
    Request read =
        new Request.Read(1, 0, "card", 1, CARD.getBytes(StandardCharsets.UTF_8), 0, false, 0);
    cluster
        .findProcess(nodeId)
        .runOnLoop(() -> getNode(nodeId).onClientRequest(read, responses::add));
    return responses;
  }

  /** Returns the response, if it takes no longer than the round trip of the clock check. */
  private List<Response> awaitRead(int nodeId) {
    List<Response> responses = submitRead(nodeId);
    timeline.runUntil(() -> !responses.isEmpty(), 5 * MILLISECOND, MILLISECOND / 10);
    return responses;
  }

  private Response.Context readNode(int nodeId) {
    Response response = awaitRead(nodeId).getFirst();
    assertThat(response).isInstanceOf(Response.Context.class);
    return (Response.Context) response;
  }
}
