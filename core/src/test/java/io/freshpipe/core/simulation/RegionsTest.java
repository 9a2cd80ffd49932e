package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Regions.EAST_1;
import static io.freshpipe.core.simulation.Regions.EAST_2;
import static io.freshpipe.core.simulation.Regions.WEST;
import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.WriteResult;
import io.freshpipe.core.base.runtime.FeatureLevels;
import io.freshpipe.core.base.runtime.ObjectStorage;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.metadata.report.ClusterStatus;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.core.operations.backup.RestorePoint;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Six nodes in {@link Regions}, in virtual time. No client is told its zone. */
final class RegionsTest {
  private static final int PARTITION_COUNT = 12;
  private static final int GROUP_COUNT = PARTITION_COUNT + 1;
  private static final SimulatedCluster.Shape SHAPE =
      new SimulatedCluster.Shape(
          6,
          0,
          PARTITION_COUNT,
          MILLISECOND / 10,
          1L << 30,
          1L << 30,
          3_600_000,
          new LogTuning(4000, SECOND, 10, 1 << 20));

  private DirectedCluster nodes;
  private int nextClientId = 100;
  private int eventCount;

  private record Timed(long nanos, ReadResult result) {}

  @BeforeEach
  void startCluster() {
    SimulatedCluster cluster =
        SimulatedCluster.createInZones(new SplittableRandom(1), SHAPE, 0, Regions::getZone);
    cluster.getNetwork().setDistances(Regions::getDelayNanos);
    nodes = new DirectedCluster(cluster);
    nodes.applyPipeline(1, SimulatedPipeline.createFile("card", 1));
    nodes.waitUntilReady("card", 1);
    setLeaderZones(EAST_1, EAST_2);
    waitForLeaders(EAST_1);
  }

  @AfterEach
  void closeCluster() {
    nodes.close();
  }

  @Test
  void firstListedZoneLeadsAndKeepsLeadingHoweverFarItIs() {
    for (List<String> zones : List.of(List.of(WEST, EAST_1), List.of(EAST_2))) {
      setLeaderZones(zones.toArray(String[]::new));
      waitForLeaders(zones.getFirst());

      assertNoElectionWithin(20 * SECOND);
    }
  }

  @Test
  void splitKeepsEveryPartitionInEachRegionAndItsLeaderInTheFirst() {
    SimulatedClient client = connectClient(EAST_1);
    assertThat(writePayments(client, 100)).allMatch(WriteResult::isAcknowledged);

    nodes.runCommand(1, new AdminCommand.SplitPartitions(2 * PARTITION_COUNT));

    nodes.waitUntil(
        () -> nodes.cluster.getNewestMetadata().getSplit().parentCount() == 2 * PARTITION_COUNT);
    nodes.waitUntil(() -> countLeaders(EAST_1) == GROUP_COUNT + PARTITION_COUNT);
    assertThat(nodes.cluster.getNewestMetadata().partitions())
        .allSatisfy(
            placement ->
                assertThat(placement.target())
                    .map(Regions::getZone)
                    .containsExactlyInAnyOrderElementsOf(Regions.ZONES));
    assertThat(IntStream.rangeClosed(1, 100))
        .allSatisfy(
            number ->
                assertThat(
                        nodes
                            .readKey(client, readCard(number))
                            .features()
                            .getValue("payment_count"))
                    .isEqualTo(1L));
  }

  @Test
  void restoreOntoOtherNodesClearsTheOrder() throws IOException {
    ObjectStorage storage = StoreFixture.createStorage(false);
    try (StoreFixture original = new StoreFixture(1, 3, storage, null)) {
      original.test.runCommand(1, new AdminCommand.SetLeaderZones(List.of("zone")));
      original.runSeconds(100);
    }
    RestorePoint point =
        new SlowStore(storage.store(), () -> {}).openRepository().readRestorePoint("latest");
    assertThat(point.metadata().leaderZones()).containsExactly("zone");

    try (StoreFixture restored = new StoreFixture(2, 3, storage, point)) {
      assertThat(restored.test.cluster.getNewestMetadata().leaderZones()).isEmpty();
    }
  }

  @Test
  void noZonesRestoreBalancing() {
    setLeaderZones();

    nodes.waitUntil(() -> countLeaders(EAST_1) >= 4 && countLeaders(EAST_2) >= 4);
  }

  @Test
  void statusListsEachZonesLeadersAndLag() {
    setLeaderZones(EAST_2, EAST_1);
    waitForLeaders(EAST_2);
    nodes.timeline.runFor(2 * SECOND);

    ClusterStatus status = nodes.readStatus(3, ClusterStatus.Detail.FULL);

    assertThat(status.zones())
        .map(zone -> zone.name() + " " + zone.isLeaderZone() + " " + zone.leaderCount())
        .containsExactly("east-2 true 12", "east-1 true 0", "west false 0");
    assertThat(status.zones().getLast().lagMillis()).isBetween(70L, 300L);
    assertThat(status.partitions())
        .allMatch(partition -> partition.replicas().getFirst() == partition.leaderId());
    assertThat(connectClient(WEST).getCore().getRoutingTable().replicas())
        .allMatch(nodeIds -> Regions.getZone(nodeIds.getFirst()).equals(EAST_2));
  }

  @ParameterizedTest
  @CsvSource({"east-1 north, 'the zones are east-1, east-2, west'", "west west, is repeated"})
  void invalidZonesAreRefused(String zones, String expectedText) {
    AdminResult result =
        nodes.runCommand(1, new AdminCommand.SetLeaderZones(List.of(zones.split(" ", -1))));

    assertThat(result.status()).isEqualTo(AdminResult.Status.BAD_REQUEST);
    assertThat(result.message()).contains(expectedText);
    assertThat(nodes.cluster.getNewestMetadata().leaderZones()).containsExactly(EAST_1, EAST_2);
  }

  @Test
  void commandNeedsTheFifthFeatureLevel() {
    try (DirectedCluster earlier =
        new DirectedCluster(
            SimulatedCluster.createAtFeatureLevel(
                new SplittableRandom(1), SHAPE, FeatureLevels.FOURTH))) {
      assertThat(earlier.runCommand(1, new AdminCommand.SetLeaderZones(List.of("zone"))).status())
          .isEqualTo(AdminResult.Status.CONFLICT);
    }
  }

  @Test
  void shutdownOfTheFirstZoneMovesEveryLeadershipToTheSecond() {
    for (int nodeId : listNodes(EAST_1)) {
      SimulatedProcess process = nodes.cluster.findProcess(nodeId);
      process.runOnLoop(process.getNode()::beginShutdown);
    }

    assertThat(nodes.timeline.runUntil(() -> countLeaders(WEST) > 0, SECOND, MILLISECOND))
        .isFalse();
    assertThat(countLeaders(EAST_2)).isEqualTo(GROUP_COUNT);
  }

  @Test
  void overloadedLeaderZonesYieldNothingToTheFarRegion() {
    setLoopLoad(EAST_1, 0.95);
    setLoopLoad(EAST_2, 0.95);

    assertNoElectionWithin(20 * SECOND);
  }

  @Test
  void busierZoneTakesItsLeaderships() {
    setLoopLoad(EAST_2, 0.7);
    nodes.timeline.runFor(2 * SECOND);

    setLeaderZones(EAST_2, EAST_1);

    waitForLeaders(EAST_2);
  }

  @Test
  void slowLinkOfOneNodeStillMovesItsLeaderships() {
    for (int peerId : nodes.listNodesExcept(List.of(1))) {
      nodes
          .cluster
          .getNetwork()
          .delayLink(new SimulatedNetwork.Link(1, peerId), 150 * MILLISECOND, 60 * SECOND);
    }

    nodes.timeline.runFor(30 * SECOND);

    assertThat(streamGroups(1).filter(RaftGroup::isLeader)).isEmpty();
    assertThat(countLeaders(WEST)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"east-1, 0", "east-1, 0.75", "west, 0", "west, 0.75"})
  void decisionCrossesTheFarLinkOnlyToReachItsLeader(String zone, double loopLoad) {
    Regions.ZONES.forEach(each -> setLoopLoad(each, loopLoad));
    SimulatedClient client = connectClient(zone);
    measureDecisions(client);

    List<Long> latencies = measureDecisions(client);

    assertThat(latencies.getLast()).isLessThan((zone.equals(WEST) ? 115 : 45) * MILLISECOND);
  }

  @ParameterizedTest
  @CsvSource({
    "east-1, 5, 0",
    "east-1, 5, 0.75",
    "west, 5, 0",
    "west, 5, 0.6",
    "west, 5, 0.75",
    "west, 900, 0",
    "west, 5000, 0"
  })
  void sessionReadsStayInTheClientsRegion(String zone, int gapMillis, double loopLoad) {
    Regions.ZONES.forEach(each -> setLoopLoad(each, loopLoad));
    SimulatedClient client = connectClient(zone);
    measureReads(client, 24, 50);

    List<Timed> reads = measureReads(client, gapMillis < 100 ? 500 : 10, gapMillis);

    assertThat(reads)
        .allSatisfy(
            read -> {
              assertThat(read.nanos()).isLessThan(5 * MILLISECOND);
              assertThat(read.result().status()).isEqualTo(ReadStatus.FRESH);
              assertThat(read.result().stalenessBoundMillis().getAsLong())
                  .isBetween(zone.equals(WEST) ? 70L : 1L, 700L);
            });
  }

  @Test
  void replicaOnAnotherContinentDoesNotSeemToLag() {
    nodes.cluster.getNetwork().setDistances(link -> 2 * Regions.getDelayNanos(link));
    SimulatedClient client = connectClient(WEST);
    measureReads(client, 24, 50);

    assertThat(measureReads(client, 200, 5)).allMatch(read -> read.nanos() < 5 * MILLISECOND);
  }

  @Test
  void farReadUsesAnotherRegionsClockIfItsZoneHasNoOther() {
    SimulatedClient client = connectClient(WEST);
    measureReads(client, 24, 50);

    nodes.cluster.findProcess(6).pause();

    assertThat(measureReads(client, 100, 20))
        .allMatch(read -> read.result().status() == ReadStatus.FRESH)
        .filteredOn(read -> read.result().nodeId() == 3)
        .hasSizeGreaterThan(25)
        .allSatisfy(read -> assertThat(read.nanos()).isLessThan(80 * MILLISECOND));
  }

  @ParameterizedTest
  @CsvSource({
    "east-1, east-2, false, 0",
    "east-1, east-2, true, 0",
    "east-1, east-2, true, 0.6",
    "east-2, east-1, true, 0",
    "west, east-1, true, 0"
  })
  void lostRegionDelaysWritesBrieflyAndReturns(
      String lostZone, String leaderZone, boolean isIsolated, double loopLoad) {
    Regions.ZONES.forEach(each -> setLoopLoad(each, loopLoad));
    SimulatedClient client = connectClient(leaderZone);
    measureDecisions(client);
    List<Integer> lostIds = listNodes(lostZone);

    // A power loss closes no connection.
    nodes.cutLinks(lostIds, nodes.listNodesExcept(lostIds));
    nodes.cutLinks(lostIds, List.of(client.getId()));
    if (!isIsolated) {
      lostIds.forEach(id -> nodes.cluster.getMachines().get(id - 1).killProcess());
    }
    long lostNanos = nodes.timeline.getNowNanos();
    assertThat(writePayments(client, 100)).allMatch(WriteResult::isAcknowledged);

    assertThat(nodes.timeline.getNowNanos() - lostNanos).isLessThan(2 * SECOND);
    for (int i = 0; i < 2; i++) {
      assertThat(countLeaders(leaderZone)).isEqualTo(GROUP_COUNT);
      List<Long> latencies = measureDecisions(client);
      assertThat(latencies.get(latencies.size() / 2)).isLessThan(100 * MILLISECOND);
      // The lost voters are removed meanwhile.
      nodes.timeline.runFor(12 * SECOND);
    }

    nodes.restoreLinks();
    if (!isIsolated) {
      lostIds.forEach(id -> nodes.cluster.getMachines().get(id - 1).startProcess());
    }
    waitForLeaders(EAST_1);
    assertThat(IntStream.range(0, eventCount).filter(i -> i % 10 == 0))
        .allSatisfy(
            i ->
                assertThat(
                        nodes.readKey(client, readCard(i + 1)).features().getValue("payment_count"))
                    .isEqualTo(1L));
  }

  @ParameterizedTest
  @ValueSource(strings = {EAST_2, WEST})
  void busyClientShedsNoDecisionForTheDistanceOfItsCommit(String zone) {
    SimulatedClient client = connectClient(zone);
    measureDecisions(client);
    listNodes(EAST_1).forEach(id -> nodes.cluster.getMachines().get(id - 1).killProcess());
    waitForLeaders(EAST_2);
    nodes.cluster.getMachines().forEach(machine -> machine.setExtraDiskNanos(20 * MILLISECOND));
    measureDecisions(client);

    assertThat(measureDecisions(client, 2000, 1).getLast()).isGreaterThan(100 * MILLISECOND);
  }

  @Test
  void isolatedRegionRefusesItsClientsReads() {
    SimulatedClient client = connectClient(WEST);
    measureReads(client, 24, 50);
    List<Integer> eastIds = nodes.listNodesExcept(listNodes(WEST));

    nodes.cutLinks(List.of(3, 6, client.getId()), eastIds);
    nodes.timeline.runFor(2 * SECOND);

    assertThat(measureReads(client, 24, 50))
        .noneMatch(read -> read.result().status() == ReadStatus.FRESH);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void sealsAndReplaysCopyNothingBetweenLeaderZones(boolean hasLeaderZones) {
    if (!hasLeaderZones) {
      setLeaderZones();
    }
    SimulatedClient client = connectClient(EAST_1);
    for (int i = 0; i < 6; i++) {
      writePayments(client, 1000);
      nodes.timeline.runFor(SECOND);
    }
    nodes.timeline.runFor(5 * SECOND);
    long sealCopyCount = countOpenedPeerFiles();

    nodes.runCommand(
        1, new AdminCommand.Apply(SimulatedPipeline.createFile("card", 2), 2000, true, false));
    nodes.waitUntilReady("card", 2);

    assertThat(List.of(sealCopyCount, countOpenedPeerFiles() - sealCopyCount))
        .allMatch(count -> (count == 0) == hasLeaderZones);
  }

  private long countOpenedPeerFiles() {
    return nodes.cluster.getMachines().stream()
        .mapToLong(machine -> machine.getProcess().getOpenedPeerFileCount())
        .sum();
  }

  private void setLeaderZones(String... zones) {
    AdminResult result = nodes.runCommand(2, new AdminCommand.SetLeaderZones(List.of(zones)));
    assertThat(result.status()).as(result.message()).isEqualTo(AdminResult.Status.OK);
  }

  private void waitForLeaders(String zone) {
    nodes.waitUntil(() -> countLeaders(zone) == GROUP_COUNT);
    nodes.timeline.runFor(SECOND);
  }

  private void assertNoElectionWithin(long nanos) {
    long termSum = sumTerms();
    nodes.timeline.runFor(nanos);
    assertThat(sumTerms()).isEqualTo(termSum);
  }

  private long sumTerms() {
    return listNodes(WEST).stream().flatMap(this::streamGroups).mapToLong(RaftGroup::getTerm).sum();
  }

  private long countLeaders(String zone) {
    return listNodes(zone).stream().flatMap(this::streamGroups).filter(RaftGroup::isLeader).count();
  }

  private Stream<RaftGroup> streamGroups(int nodeId) {
    return NodeInspector.getGroups(nodes.cluster.findProcess(nodeId).getNode()).stream();
  }

  private static List<Integer> listNodes(String zone) {
    return IntStream.rangeClosed(1, 6)
        .filter(id -> Regions.getZone(id).equals(zone))
        .boxed()
        .toList();
  }

  private void setLoopLoad(String zone, double load) {
    listNodes(zone).forEach(id -> nodes.cluster.findProcess(id).getClock().setLoopLoad(load));
  }

  private SimulatedClient connectClient(String zone) {
    nextClientId += Regions.ZONES.size();
    SimulatedClient client =
        new SimulatedClient(nodes.cluster, nextClientId + Regions.ZONES.indexOf(zone));
    nodes.timeline.runFor(SECOND);
    return client;
  }

  private Map<String, Object> createPayment() {
    eventCount++;
    return Map.of(
        "event_id",
        eventCount,
        "event_time",
        nodes.timeline.getWallMillis(),
        "card",
        "c-" + eventCount);
  }

  private static KeyRead readCard(int number) {
    return new KeyRead("card", "c-" + number);
  }

  private List<WriteResult> writePayments(SimulatedClient client, int count) {
    return nodes.writeEvents(
        client,
        SimulatedPipeline.PAYMENTS,
        Stream.generate(this::createPayment).limit(count).toList());
  }

  private List<Timed> measureReads(SimulatedClient client, int count, int gapMillis) {
    return measureCalls(
        client,
        count,
        gapMillis,
        reply ->
            client.getCore().read(List.of(readCard(++eventCount)), ReadOptions.DEFAULT, reply));
  }

  private List<Long> measureDecisions(SimulatedClient client) {
    return measureDecisions(client, 200, 7);
  }

  /** Returns the sorted durations of decisions, each of which must get its position. */
  private List<Long> measureDecisions(SimulatedClient client, int count, int gapMillis) {
    List<Timed> decisions =
        measureCalls(
            client,
            count,
            gapMillis,
            reply ->
                client
                    .getCore()
                    .decide(
                        client.encodePayment(createPayment()),
                        false,
                        List.of(KeyRead.ofEvent("card")),
                        ReadOptions.DEFAULT,
                        reply));
    assertThat(decisions).allMatch(decision -> decision.result().beforeWrite());
    return decisions.stream().map(Timed::nanos).sorted().toList();
  }

  private List<Timed> measureCalls(
      SimulatedClient client, int count, int gapMillis, Consumer<Consumer<DecisionContext>> call) {
    List<Timed> results = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      nodes.timeline.runFor(gapMillis * MILLISECOND);
      long startNanos = nodes.timeline.getNowNanos();
      client.runOnLoop(
          () ->
              call.accept(
                  context ->
                      results.add(
                          new Timed(
                              nodes.timeline.getNowNanos() - startNanos,
                              context.results().getFirst()))));
    }
    nodes.waitUntil(() -> results.size() == count);
    return results;
  }
}
