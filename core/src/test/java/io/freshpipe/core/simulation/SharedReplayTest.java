package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.Consistency;
import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.MemoryFileStore;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.metadata.report.ClusterStatus;
import io.freshpipe.core.metadata.report.NodeReport;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.core.simulation.SimulatedNetwork.Link;
import io.freshpipe.protocol.Partitioner;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewState;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Three nodes replay version 2 of a view, whose answers must equal those of the live version 1. */
class SharedReplayTest {
  private static final int EVENT_COUNT = 6000;
  private static final int BATCH_EVENT_COUNT = 100;
  private static final int CHECKED_CARD_COUNT = 30;
  private static final List<Integer> NODE_IDS = List.of(1, 2, 3);

  private SimulatedCluster cluster;
  private Timeline timeline;
  private SimulatedClient client;
  private int shardCount = Integer.getInteger("shards", 0);

  enum BuilderFault {
    KILLED,
    PAUSED,
    CUT_OFF
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void eachPartitionIsFoldedOnceAndTheNodesShareTheWork() {
    startCluster(12, 60);
    startReplay(0);
    waitUntilReady(10);

    assertThat(sumFoldedCounts()).isBetween((long) EVENT_COUNT, EVENT_COUNT * 5L / 4);
    NODE_IDS.forEach(id -> assertThat(getFoldedCount(id)).isGreaterThan(EVENT_COUNT / 6));
    assertThat(getStatus().replayedEventCount()).isEqualTo(EVENT_COUNT);
    requireEqualAnswers(NODE_IDS);
  }

  @Test
  void deferredPassesKeepAReplayOfManyPartitionsMoving() {
    startCluster(300, 600);
    startReplay(0);
    waitUntilReady(4);

    assertThat(getStatus().replayedEventCount()).isEqualTo(EVENT_COUNT);
    requireEqualAnswers(NODE_IDS);
  }

  @Test
  void rateCapAndProgressCountEachEventOnce() {
    startCluster(12, 60);
    startReplay(500);
    timeline.runFor(6 * SECOND);

    ClusterStatus.View status = getStatus();
    assertThat(status.replayedEventCount()).isBetween(2400L, 3200L);
    assertThat(status.eventsPerSecond()).isBetween(400L, 600L);
    assertThat(status.totalEventCount()).isEqualTo(EVENT_COUNT);
    assertThat(status.throttleReason()).endsWith("the rate cap");
    timeline.runFor(5 * SECOND);
    assertThat(getViewState(2)).isEqualTo(ViewState.REPLAYING);
    waitUntilReady(3);
    assertThat(
            NODE_IDS.stream()
                .mapToLong(
                    nodeId ->
                        NodeInspector.getLocallyFoldedCount(
                            getNode(nodeId), findView(2).definition().id()))
                .sum())
        .isEqualTo(EVENT_COUNT);
    requireEqualAnswers(NODE_IDS);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 60})
  void statusShowsTheRateCapOnNodesWithLittleSpareCpu(int partitionCount) {
    startCluster(partitionCount, 600);
    NODE_IDS.forEach(id -> cluster.findProcess(id).getClock().setCpuLoad(0.6));
    startReplay(500);

    for (int i = 0; i < 40; i++) {
      NODE_IDS.forEach(id -> readFeatures(id, 1, "c0"));
      timeline.runFor(100 * Timeline.MILLISECOND);
      ClusterStatus.View status = getStatus();
      assertThat(status.throttleReason()).endsWith("the rate cap");
      assertThat(status.eventsPerSecond()).isLessThan(600);
    }
  }

  @Test
  void eventsThatArriveDuringAReplayDoNotCountAgainstItsCap() {
    startCluster(3, 60);
    startReplay(1000);
    long startNanos = timeline.getNowNanos();

    for (int first = EVENT_COUNT;
        getViewState(2) != ViewState.READY && first < 4 * EVENT_COUNT;
        first += 50) {
      List<EncodedEvent> events =
          IntStream.range(first, first + 50)
              .mapToObj(index -> encodePayment(index, "c" + index % 60))
              .toList();
      client.runOnLoop(() -> client.getCore().write(events, WriteOptions.DEFAULT, _ -> {}));
      timeline.runFor(100 * MILLISECOND);
    }

    assertThat(timeline.getNowNanos() - startNanos).isBetween(5 * SECOND, 7 * SECOND);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5, 6})
  void foldThatWaitsForAnotherAtTheRateCapIsNotTakenOver(int partitionCount) {
    startCluster(partitionCount, 60);
    startReplay(500);

    waitUntilReady(20);

    assertThat(sumFoldedCounts()).isEqualTo(EVENT_COUNT);
  }

  @Test
  void shardsUseTheRateCapInTurnSoThatPartitionsFinishEarly() {
    shardCount = 6;
    startCluster(24, 600);
    startReplay(500);

    timeline.runFor(9 * SECOND);
    assertThat(getNode(1).collectMetrics().report().views().getLast().partitions())
        .filteredOn(NodeReport.ViewPartition::serving)
        .hasSizeBetween(14, 19);
    timeline.runFor(2500 * MILLISECOND);
    assertThat(getViewState(2)).isEqualTo(ViewState.REPLAYING);
    waitUntilReady(2);
    assertThat(sumFoldedCounts()).isEqualTo(EVENT_COUNT);
  }

  @Test
  void rateCapIsDividedByTheNodesInput() {
    // One card has all events. A share by partition count, one eighth, would take 48 s.
    startCluster(24, 24, 1, 500);
    startReplay(1000);

    timeline.runFor(4 * SECOND);
    assertThat(getViewState(2)).isEqualTo(ViewState.REPLAYING);
    waitUntilReady(10);
  }

  @ParameterizedTest
  @EnumSource
  void anotherReplicaContinuesFromTheBaseOfALostBuilder(BuilderFault fault) {
    startCluster(1, 10);
    startReplay(100);
    int builderId = waitForBuilder();
    List<Integer> otherIds = NODE_IDS.stream().filter(id -> id != builderId).toList();
    waitUntil(() -> otherIds.stream().noneMatch(id -> listBases(id).isEmpty()), 60);
    otherIds.forEach(id -> assertThat(getFoldedCount(id)).isZero());

    switch (fault) {
      case KILLED -> getMachine(builderId).killProcess();
      case PAUSED -> cluster.findProcess(builderId).pause();
      case CUT_OFF ->
          otherIds.forEach(
              id -> {
                cluster.getNetwork().cutLink(new Link(id, builderId));
                cluster.getNetwork().cutLink(new Link(builderId, id));
              });
    }
    waitUntilReady(60);

    assertThat(otherIds.stream().mapToLong(this::getFoldedCount).sum())
        .isBetween(1L, EVENT_COUNT * 2L / 3);
    requireEqualAnswers(otherIds);
  }

  @ParameterizedTest
  @CsvSource({"false, 60", "true, 60", "false, 6000", "true, 6000"})
  void progressContinuesWhileANodeRecovers(boolean isDiskEmptied, int cardCount) {
    startCluster(12, cardCount);
    startReplay(100);
    timeline.runFor(30 * SECOND);
    getMachine(2).killProcess();
    if (isDiskEmptied) {
      getMachine(2).replaceDisk(new SimulatedDisk());
    }
    timeline.runFor(8 * SECOND);
    getMachine(2).setFileTransferBlocked(true);
    getMachine(2).startProcess();
    for (int step = 0; step < 3; step++) {
      long previousCount = getStatus().replayedEventCount();
      timeline.runFor(5 * SECOND);
      getMachine(2).setFileTransferBlocked(false);

      assertThat(getStatus().replayedEventCount() - previousCount).isGreaterThan(250);
      assertThat(getStatus().totalEventCount()).isEqualTo(EVENT_COUNT);
    }
    waitUntilReady(60);
    requireEqualAnswers(NODE_IDS);
  }

  @Test
  void slowBuilderDoesNotHoldBackTheOtherReplicas() {
    startCluster(1, 10);
    int builderId = getNode(1).collectMetrics().report().replicas().getFirst().leaderId();
    startReplay(2000);
    assertThat(waitForBuilder()).isEqualTo(builderId);
    cluster.findProcess(builderId).setReplayStalled(true);
    List<Integer> otherIds = NODE_IDS.stream().filter(id -> id != builderId).toList();

    waitUntil(() -> otherIds.stream().allMatch(this::isServingReplay), 15);
    assertThat(getViewState(2)).isEqualTo(ViewState.REPLAYING);
    assertThat(getStatus().replayedEventCount()).isLessThan(EVENT_COUNT);

    cluster.findProcess(builderId).setReplayStalled(false);
    waitUntilReady(2);
    assertThat(getFoldedCount(builderId)).isLessThan(EVENT_COUNT / 2);
    requireEqualAnswers(NODE_IDS);
  }

  @Test
  void starvedReplicaFollowsAsARepairAndDelaysOnlyTheDrop() {
    startCluster(3, 30);
    SimulatedProcess starved = cluster.findProcess(3);
    List.of(WorkClass.REPLAY, WorkClass.REPLAY_COPY, WorkClass.REPAIR)
        .forEach(workClass -> starved.setWorkersStalled(workClass, true));

    startReplay(0);
    waitUntilReady(12);

    assertThat(runCommand(new AdminCommand.Promote("card", 2, false)).status())
        .isEqualTo(AdminResult.Status.OK);
    requireEqualAnswers(List.of(1, 2));
    assertThat(getFoldedCount(3)).isZero();
    assertThat(getNode(3).findUnreadyReason()).isNull();
    assertThat(runCommand(new AdminCommand.Drop("card", 1)).message())
        .startsWith("node 3 has yet to copy the active version 2");

    starved.setWorkersStalled(WorkClass.REPAIR, false);
    timeline.runFor(2 * SECOND);

    requireEqualAnswers(NODE_IDS);
    assertThat(runCommand(new AdminCommand.Drop("card", 1)).status())
        .isEqualTo(AdminResult.Status.OK);
  }

  @Test
  void versionIsNotReadyWithOneReplica() {
    startCluster(3, 30);
    for (int nodeId : List.of(2, 3)) {
      cluster.findProcess(nodeId).setWorkersStalled(WorkClass.REPLAY, true);
      cluster.findProcess(nodeId).setWorkersStalled(WorkClass.REPLAY_COPY, true);
    }

    startReplay(0);
    timeline.runFor(20 * SECOND);

    assertThat(getViewState(2)).isEqualTo(ViewState.REPLAYING);
  }

  @Test
  void nodeWithLittleSlackLeavesItsFoldsToThePeers() {
    startCluster(24, 600);
    cluster.findProcess(3).getClock().setCpuLoad(0.95);
    readContinuously(3, 100);

    startReplay(2000);
    while (getViewState(2) != ViewState.READY) {
      readContinuously(3, 1);
    }

    // It has started some folds before the peers' first statuses.
    assertThat(getFoldedCount(3)).isLessThan(EVENT_COUNT / 5);
    requireEqualAnswers(NODE_IDS);
  }

  @Test
  void replicaThatCannotCopyFoldsByItself() {
    startCluster(3, 30);
    getMachine(2).setFileTransferBlocked(true);
    startReplay(0);
    waitUntilReady(10);

    assertThat(getFoldedCount(2)).isEqualTo(EVENT_COUNT);
    requireEqualAnswers(NODE_IDS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damagedBaseIsNotCopied(boolean copiesUnfinishedBases) {
    startCluster(1, 10, copiesUnfinishedBases ? 500 : 2 * EVENT_COUNT);
    startReplay(2000);
    int builderId = waitForBuilder();
    // An earlier base only saves progress, and no peer needs it.
    String suffix = "-" + cluster.getObserver().getRecords(0).size() + ".base";
    Predicate<FileStore.FileInfo> isFinal = file -> file.name().endsWith(suffix);
    assertThat(
            timeline.runUntil(
                () -> listBases(builderId).stream().anyMatch(isFinal), 10 * SECOND, 50_000))
        .isTrue();
    FileStore.FileInfo base = listBases(builderId).stream().filter(isFinal).findAny().orElseThrow();
    getFiles(builderId).corruptByte(base.name(), base.sizeBytes() / 2);
    waitUntilReady(20);

    // A peer that has copied an unfinished base folds only the events after it.
    assertThat(sumFoldedCounts())
        .isGreaterThanOrEqualTo(copiesUnfinishedBases ? EVENT_COUNT + 1L : 2L * EVENT_COUNT);
    requireEqualAnswers(NODE_IDS);
  }

  @Test
  void replicaThatMissedTheReplayCopiesTheBase() {
    startCluster(1, 10);
    getMachine(3).killProcess();
    startReplay(0);
    waitUntilReady(20);
    getMachine(3).startProcess();
    waitUntil(() -> getNode(3).getMetadata().catalog().findView("card", 2) != null, 10);
    waitUntil(() -> isServingReplay(3), 10);

    assertThat(getFoldedCount(3)).isZero();
    requireEqualAnswers(NODE_IDS);
  }

  @Test
  void emptiedReplicaServesFromABaseWithoutFetchingOlderHistory() {
    startCluster(1, 10);
    // The id table needs the history of the last 2 minutes before the newest record.
    for (int index = 0; index < 2; index++) {
      timeline.runFor(130 * SECOND);
      List<EncodedEvent> events = List.of(encodePayment(EVENT_COUNT + index, "c0"));
      client.runOnLoop(() -> client.getCore().write(events, WriteOptions.DEFAULT, _ -> {}));
    }
    timeline.runFor(3 * SECOND);
    getMachine(3).killProcess();
    getMachine(3).replaceDisk(new SimulatedDisk());
    // With little free space, only urgent history is fetched.
    getFiles(3).setCapacityBytes(500 << 20);
    getMachine(3).setExtraDiskNanos(100 * MILLISECOND);
    getMachine(3).startProcess();
    waitUntil(() -> getNode(3).findUnreadyReason() == null, 30);
    timeline.runFor(2 * SECOND);

    assertThat(getFiles(3).listAllFiles())
        .extracting(FileStore.FileInfo::name)
        .anyMatch(name -> name.endsWith(".base"))
        .noneMatch(name -> name.matches(".*/0*1-[\\d-]+\\.segment"));
  }

  private void startCluster(int partitionCount, int cardCount) {
    startCluster(partitionCount, cardCount, 500);
  }

  private void startCluster(int partitionCount, int cardCount, int minCopiedRecords) {
    startCluster(3, partitionCount, cardCount, minCopiedRecords);
  }

  private void startCluster(
      int nodeCount, int partitionCount, int cardCount, int minCopiedRecords) {
    cluster =
        new SimulatedCluster(
            new SplittableRandom(1),
            new SimulatedCluster.Shape(
                nodeCount,
                0,
                partitionCount,
                MILLISECOND / 4,
                1L << 30,
                1L << 30,
                3_600_000,
                new LogTuning(10_000, SECOND, minCopiedRecords)),
            IntUnaryOperator.identity(),
            _ -> shardCount,
            null,
            null);
    timeline = cluster.getTimeline();
    client = new SimulatedClient(cluster, 101);
    applyVersion(1, 0);
    waitUntil(() -> getViewState(1) == ViewState.READY, 20);
    ReadOptions options = ReadOptions.DEFAULT.withConsistency(Consistency.LATEST);
    DecisionContext _ =
        waitForResult(
            reply ->
                client.runOnLoop(
                    () ->
                        client.getCore().read(List.of(new KeyRead("card", "c")), options, reply)));
    for (int first = 0; first < EVENT_COUNT; first += BATCH_EVENT_COUNT) {
      List<EncodedEvent> events =
          IntStream.range(first, first + BATCH_EVENT_COUNT)
              .mapToObj(index -> encodePayment(index, "c" + index % cardCount))
              .toList();
      List<WriteResult> results =
          waitForResult(
              reply ->
                  client.runOnLoop(
                      () -> client.getCore().write(events, WriteOptions.DEFAULT, reply)));
      assertThat(results).allMatch(WriteResult::isAcknowledged);
      timeline.runFor(50 * MILLISECOND);
    }
    timeline.runFor(3 * SECOND);
  }

  private EncodedEvent encodePayment(int index, String card) {
    long eventTime = timeline.getWallMillis() - 60_000;
    return client.encodePayment(
        Map.of(
            "event_id",
            "e" + index,
            "event_time",
            eventTime,
            "card",
            card,
            "merchant",
            card,
            "amount",
            index));
  }

  private void startReplay(long maxRate) {
    applyVersion(2, maxRate);
  }

  private void applyVersion(int version, long maxRate) {
    timeline.runFor(2 * SECOND);
    AdminCommand command =
        new AdminCommand.Apply(SimulatedPipeline.createFile("card", version), maxRate, true, false);
    AdminResult _ = waitForResult(reply -> cluster.sendAdminCommand(getMachine(1), command, reply));
  }

  private AdminResult runCommand(AdminCommand command) {
    return waitForResult(reply -> cluster.sendAdminCommand(getMachine(1), command, reply));
  }

  /** A node limits its background work by the CPUs' load only while it has live traffic. */
  private void readContinuously(int nodeId, int readCount) {
    for (int i = 0; i < readCount; i++) {
      readFeatures(nodeId, 1, "c0");
      timeline.runFor(100 * MILLISECOND);
    }
  }

  private int waitForBuilder() {
    waitUntil(() -> sumFoldedCounts() > EVENT_COUNT / 10, 20);
    return NODE_IDS.stream()
        .filter(id -> getFoldedCount(id) > EVENT_COUNT / 20)
        .findFirst()
        .orElseThrow();
  }

  private void requireEqualAnswers(List<Integer> nodeIds) {
    timeline.runFor(SECOND);
    for (int nodeId : nodeIds) {
      for (int card = 0; card < CHECKED_CARD_COUNT; card++) {
        assertThat(readFeatures(nodeId, 2, "c" + card))
            .isEqualTo(readFeatures(nodeId, 1, "c" + card));
      }
      assertThat(readFeatures(nodeId, 2, "c0")).isNotEqualTo(readFeatures(nodeId, 2, "unknown"));
    }
  }

  private byte[] readFeatures(int nodeId, int version, String card) {
    byte[] key = card.getBytes(StandardCharsets.UTF_8);
    int entityId = findView(1).definition().entityId();
    int partition =
        Partitioner.computePartition(entityId, key, cluster.getShape().partitionCount());
    Request read = new Request.Read(1, partition, "card", version, key, 0, false, 0);
    List<Response> responses = new ArrayList<>();
    cluster
        .findProcess(nodeId)
        .runOnLoop(() -> getNode(nodeId).onClientRequest(read, responses::add));
    waitUntil(() -> !responses.isEmpty(), 1);
    assertThat(responses).singleElement().isInstanceOf(Response.Context.class);
    return ((Response.Context) responses.getFirst()).features();
  }

  private boolean isServingReplay(int nodeId) {
    return getNode(nodeId).collectMetrics().report().views().stream()
        .filter(view -> view.viewId() == findView(2).definition().id())
        .anyMatch(view -> view.partitions().getFirst().serving());
  }

  private long getFoldedCount(int nodeId) {
    return NodeInspector.getLocallyFoldedCount(getNode(nodeId), findView(2).definition().id());
  }

  private long sumFoldedCounts() {
    return NODE_IDS.stream().mapToLong(this::getFoldedCount).sum();
  }

  private List<FileStore.FileInfo> listBases(int nodeId) {
    String pattern = ".*/" + findView(2).definition().id() + "-\\d+\\.base";
    return getFiles(nodeId).listAllFiles().stream()
        .filter(file -> file.name().matches(pattern))
        .toList();
  }

  private ClusterStatus.View getStatus() {
    ClusterStatus status =
        waitForResult(
            reply ->
                cluster
                    .findProcess(1)
                    .runOnLoop(
                        () -> getNode(1).getClusterStatus(ClusterStatus.Detail.VIEWS, reply)));
    return status.views().getLast();
  }

  private MemoryFileStore getFiles(int nodeId) {
    return getMachine(nodeId).getDisk().getFiles();
  }

  private SimulatedMachine getMachine(int nodeId) {
    return cluster.getMachines().get(nodeId - 1);
  }

  private SimulatedNode getNode(int nodeId) {
    return cluster.findProcess(nodeId).getNode();
  }

  private ViewEntry findView(int version) {
    return cluster.getNewestMetadata().catalog().findView("card", version);
  }

  private ViewState getViewState(int version) {
    return findView(version) == null ? null : findView(version).state();
  }

  private void waitUntilReady(int timeoutSeconds) {
    waitUntil(() -> getViewState(2) == ViewState.READY, timeoutSeconds);
  }

  private void waitUntil(BooleanSupplier condition, int timeoutSeconds) {
    assertThat(timeline.runUntil(condition, timeoutSeconds * SECOND)).isTrue();
  }

  private <T> T waitForResult(Consumer<Consumer<T>> operation) {
    List<T> results = new ArrayList<>();
    operation.accept(results::add);
    waitUntil(() -> !results.isEmpty(), 20);
    return results.getFirst();
  }
}
