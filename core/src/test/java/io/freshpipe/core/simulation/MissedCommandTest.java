package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EventEncoder;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadCause;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.node.Node;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.core.simulation.SimulatedNetwork.Link;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that has missed a successful command neither answers nor acknowledges by its catalog. */
class MissedCommandTest {
  private static final int PARTITION_COUNT = 9;
  private static final String STREAM =
      "streams: {%s: {retention: 1d, fields: {card: string}, keys: {card: card}}}";
  private static final String VIEW =
      "views: {cards: {version: VERSION, entity: card,"
          + " features: {total: {stream: payments, function: count, window: 1h}}}}";

  private DirectedCluster test;
  private int adminNodeId;
  // A partition with no replica in the metadata group.
  private int partition;
  private List<Integer> replicaIds;
  private String key;

  @AfterEach
  void closeCluster() {
    test.close();
  }

  @ParameterizedTest
  @CsvSource({"0, 15", "0, 40", "2, 100"})
  void latestReadOfAnOutdatedNodeHasThePromotedVersion(int indexNodeCount, long inboundMillis) {
    startCluster(indexNodeCount);
    applyVersion(2);
    int nodeId = getMetadata().getPlacement(partition).getReadHosts().getLast();
    // Peers that can only send name the new version first, so the node's requests for it are lost.
    test.listNodesExcept(replicaIds)
        .forEach(peerId -> test.cluster.getNetwork().cutLink(new Link(nodeId, peerId)));
    test.timeline.runFor(5 * SECOND);
    // A poll counts only within 100 ms of a proof. Requests shorten the ticks, and so the command.
    for (int each = 0; each < PARTITION_COUNT; each++) {
      for (int hostId : getMetadata().getPlacement(each).hosts()) {
        test.sendRequest(hostId, new Request.Inspect(1, each));
      }
    }
    test.timeline.runFor(100 * MILLISECOND);
    delayLinks(nodeId, inboundMillis);
    requireSuccess(new AdminCommand.Promote("cards", 2));
    assertThat(getCatalog(nodeId).findView("cards", 2).active()).isFalse();

    Response response = test.sendRequest(nodeId, createLatestRead(Catalog.ACTIVE_VERSION));

    assertThat(response).isInstanceOf(Response.Context.class);
    assertThat(((Response.Context) response).viewId())
        .isEqualTo(getMetadata().catalog().findView("cards", 2).definition().id());
  }

  @ParameterizedTest
  @ValueSource(longs = {5, 15})
  void reloadedIndexCopyProvesNoBoundUnderItsFormerCatalog(long sendingMillis) {
    startCluster(2, new LogTuning(10_000, 200 * MILLISECOND, 500));
    applyVersion(2);
    int nodeId = getMetadata().getPlacement(partition).getReadHosts().getLast();
    test.cutLinks(List.of(nodeId), replicaIds);
    // Only the replicas will be reconnected, so no leader sends the metadata unasked.
    test.listNodesExcept(replicaIds)
        .forEach(peerId -> test.cluster.getNetwork().cutLink(new Link(peerId, nodeId)));
    test.cluster.findProcess(nodeId).pause();
    // The replicas truncate their logs, so the copy must start again from a base.
    SimulatedClient client = test.connectClient();
    for (int i = 0; i < 65; i++) {
      long time = test.timeline.getWallMillis();
      test.writeEvents(
          client, "payments", List.of(Map.of("event_id", i, "event_time", time, "card", key)));
      test.timeline.runFor(200 * MILLISECOND);
    }
    requireSuccess(new AdminCommand.Promote("cards", 2));
    SimulatedProcess process = test.cluster.findProcess(nodeId);
    process.resume();
    test.timeline.runFor(50 * MILLISECOND);
    // The echoes of its first frames arrive while the node cannot send, so its request for metadata
    // is lost. The copy reloads before the second one.
    test.restoreLinks();
    replicaIds.forEach(
        id ->
            test.cluster
                .getNetwork()
                .delayLink(new Link(id, nodeId), 20 * MILLISECOND, sendingMillis * MILLISECOND));
    Request read =
        new Request.Read(
            1, partition, "cards", Catalog.ACTIVE_VERSION, key.getBytes(UTF_8), 0, false, 0);
    process.runOnLoop(() -> process.getNode().onClientRequest(read, _ -> {}));
    test.timeline.runFor(sendingMillis * MILLISECOND);

    assertThat(reconnectAndRead(nodeId, read))
        .filteredOn(Response.Context.class::isInstance)
        .map(Response.Context.class::cast)
        .filteredOn(answer -> answer.boundNanos() < 2 * SECOND)
        .extracting(Response.Context::viewId)
        .containsOnly(getMetadata().catalog().findView("cards", 2).definition().id());
  }

  @Test
  void clientIgnoresTheDenialOfANodeWithAnOlderCatalog() {
    startCluster(0);
    List<Integer> isolatedIds = List.of(replicaIds.getLast());
    isolateNodes(isolatedIds);
    test.cluster.sendAdminCommand(
        test.cluster.getMachines().get(adminNodeId - 1),
        new AdminCommand.Apply(VIEW.replace("VERSION", "2"), 0),
        _ -> {});
    test.timeline.runFor(200 * MILLISECOND);
    SimulatedClient client = test.connectClient();
    assertThat(client.getCore().getRoutingTable().catalog().findView("cards", 2)).isNotNull();
    test.cutLinks(List.of(client.getId()), test.listNodesExcept(isolatedIds));

    List<ReadResult> results = new ArrayList<>();
    client.runOnLoop(
        () ->
            client
                .getCore()
                .read(
                    List.of(new KeyRead("cards", 2, key)),
                    ReadOptions.DEFAULT,
                    decision -> results.addAll(decision.results())));
    test.waitUntil(() -> !results.isEmpty());

    assertThat(results.getFirst().cause()).isEqualTo(ReadCause.UNAVAILABLE);
  }

  @Test
  void returningNodeDoesNotDenyANewVersion() {
    startCluster(0);
    isolateNodes(List.of(replicaIds.getLast()));
    applyVersion(2);

    assertThat(reconnectAndRead(replicaIds.getLast(), createLatestRead(2)))
        .isNotEmpty()
        .noneMatch(
            response ->
                response instanceof Response.Failure failure
                    && failure.code() == ErrorCode.UNKNOWN_VIEW);
  }

  @Test
  void commandsDoNotSucceedWhileAPartitionsMajorityLacksThem() {
    startCluster(0);
    applyVersion(2);
    isolateNodes(replicaIds.subList(0, 2));

    for (AdminCommand command :
        List.of(
            new AdminCommand.Promote("cards", 2),
            new AdminCommand.Drop("cards", 1),
            new AdminCommand.DropView("cards"),
            new AdminCommand.DropStream("payments"))) {
      AdminResult result = test.runCommand(adminNodeId, command);
      assertThat(result.status()).as("%s", command).isEqualTo(AdminResult.Status.UNAVAILABLE);
      assertThat(result.message()).contains("is committed");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void outdatedLeaderAcknowledgesNoEventOfADroppedStream(boolean isDuplicate) {
    startCluster(0);
    test.applyPipeline(adminNodeId, STREAM.formatted("logins"));
    int leaderId =
        NodeInspector.findGroup(
                test.cluster.findProcess(replicaIds.getFirst()).getNode(), partition)
            .getLeaderId();
    cutFromMetadataGroup(leaderId);
    byte[] record =
        new EventEncoder(getMetadata()::toRoutingTable, test.timeline::getWallMillis)
            .encode(
                "logins",
                Map.of("event_id", "a", "event_time", test.timeline.getWallMillis(), "card", key))
            .getRecords()
            .getFirst()
            .bytes();
    Request write =
        new Request.Write(1, partition, getMetadata().version(), test.getHistoryId(), false, record)
            .withChecks(false, false, List.of());
    if (isDuplicate) {
      assertThat(test.sendRequest(leaderId, write)).isInstanceOf(Response.Written.class);
    }
    delayLinks(leaderId, 100);
    requireSuccess(new AdminCommand.DropStream("logins"));
    assertThat(getCatalog(leaderId).findStream("logins")).isNotNull();

    assertThat(test.sendRequest(leaderId, write))
        .isInstanceOfSatisfying(
            Response.Failure.class, failure -> assertThat(failure.message()).contains("dropped"));
  }

  @Test
  void nodeWithoutAMetadataLeaderConfirmsItsCatalogInOneRoundTrip() {
    startCluster(0);
    isolateNodes(replicaIds);
    test.timeline.runFor(5 * SECOND);

    for (int nodeId : replicaIds) {
      long startNanos = test.timeline.getNowNanos();
      for (int i = 0; i < 20; i++) {
        assertThat(confirmCatalog(nodeId)).isTrue();
      }
      assertThat(test.timeline.getNowNanos() - startNanos).isLessThan(200 * MILLISECOND);
    }
  }

  @Test
  void outdatedNodeDoesNotConfirmItsCatalog() {
    startCluster(0);
    applyVersion(2);
    int nodeId = replicaIds.getLast();
    cutFromMetadataGroup(nodeId);
    delayLinks(nodeId, 200);
    requireSuccess(new AdminCommand.Promote("cards", 2));
    assertThat(getCatalog(nodeId).findView("cards", 2).active()).isFalse();

    boolean isConfirmed = confirmCatalog(nodeId);

    assertThat(isConfirmed && !getCatalog(nodeId).findView("cards", 2).active()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void proofFailsForTheVersionBeforeACommand(boolean isOutdated) {
    startCluster(0);
    applyVersion(2);
    int nodeId = replicaIds.getLast();
    long metadataVersion = getMetadata().version();
    assertThat(proveCatalog(nodeId, metadataVersion)).isTrue();
    if (isOutdated) {
      cutFromMetadataGroup(nodeId);
      delayLinks(nodeId, 200);
    }
    requireSuccess(new AdminCommand.Promote("cards", 2));
    assertThat(getCatalog(nodeId).findView("cards", 2).active()).isEqualTo(!isOutdated);

    assertThat(proveCatalog(nodeId, metadataVersion)).isFalse();
  }

  @Test
  void nodeThatHasJustBeenIsolatedHasALeaseButNoProof() {
    startCluster(0);
    int nodeId = replicaIds.getLast();
    assertThat(proveCatalog(nodeId, Long.MAX_VALUE)).isTrue();
    isolateNodes(List.of(nodeId));

    assertThat(confirmCatalog(nodeId)).isTrue();
    assertThat(proveCatalog(nodeId, Long.MAX_VALUE)).isFalse();
  }

  @Test
  void replicaWithAnOlderDiskFormsNoMajorityWithoutTheCommand() {
    startCluster(0);
    applyVersion(2);
    int outdatedId = replicaIds.get(2);
    SimulatedMachine restored = test.cluster.getMachines().get(replicaIds.get(1) - 1);
    SimulatedMachine failing = test.cluster.getMachines().get(replicaIds.get(0) - 1);
    SimulatedDisk olderDisk = restored.getDisk().copy();
    isolateNodes(List.of(outdatedId));
    requireSuccess(new AdminCommand.Promote("cards", 2));
    restored.killProcess();
    restored.replaceDisk(olderDisk);
    test.restoreLinks();
    test.cutLinks(List.of(outdatedId), test.listNodesExcept(List.of(restored.getId())));
    test.cutLinks(
        List.of(restored.getId()),
        test.listNodesExcept(List.of(outdatedId, failing.getId(), adminNodeId)));
    // The first request for metadata is lost, and the reports arrive before the second is due.
    Link reportLink = new Link(failing.getId(), restored.getId());
    test.cluster.getNetwork().cutLink(reportLink);
    restored.startProcess();
    test.waitUntil(() -> NodeInspector.hasSeenNewerMetadata(restored.getProcess().getNode()));
    test.cutLinks(List.of(restored.getId()), List.of(adminNodeId));
    test.cluster.getNetwork().restoreLink(reportLink);
    test.timeline.runFor(180 * MILLISECOND);
    failing.killProcess();
    test.timeline.runFor(5 * SECOND);
    assertThat(getCatalog(outdatedId).findView("cards", 2).active()).isFalse();

    assertThat(test.sendRequest(outdatedId, createLatestRead(Catalog.ACTIVE_VERSION)))
        .isInstanceOf(Response.Failure.class);
  }

  private boolean confirmCatalog(int nodeId) {
    return checkCatalog(nodeId, Node::confirmCatalog);
  }

  private boolean proveCatalog(int nodeId, long metadataVersion) {
    return checkCatalog(nodeId, (node, reply) -> node.proveCatalog(metadataVersion, reply));
  }

  private boolean checkCatalog(int nodeId, BiConsumer<Node, Consumer<Boolean>> check) {
    List<Boolean> replies = new ArrayList<>();
    SimulatedProcess process = test.cluster.findProcess(nodeId);
    process.runOnLoop(() -> check.accept(process.getNode(), replies::add));
    // No simulated time passes within a step, so only a second call sends a later clock reading.
    test.timeline.runFor(MILLISECOND / 100);
    process.runOnLoop(() -> check.accept(process.getNode(), _ -> {}));
    test.waitUntil(() -> !replies.isEmpty());
    return replies.getFirst();
  }

  private void startCluster(int indexNodeCount) {
    startCluster(indexNodeCount, LogTuning.DEFAULT);
  }

  private void startCluster(int indexNodeCount, LogTuning tuning) {
    test =
        new DirectedCluster(
            new SimulatedCluster.Shape(
                9,
                indexNodeCount,
                PARTITION_COUNT,
                MILLISECOND,
                1L << 30,
                1L << 30,
                3_600_000,
                tuning));
    List<Integer> metadataIds = getMetadata().metadataPlacement().hosts();
    adminNodeId = metadataIds.getFirst();
    partition =
        IntStream.range(0, PARTITION_COUNT)
            .filter(
                each -> Collections.disjoint(getMetadata().getPlacement(each).hosts(), metadataIds))
            .findFirst()
            .orElseThrow();
    replicaIds = getMetadata().getPlacement(partition).hosts();
    key = DirectedCluster.findKey(partition, PARTITION_COUNT);
    test.applyPipeline(adminNodeId, STREAM.formatted("payments"));
    applyVersion(1);
  }

  private void applyVersion(int version) {
    test.applyPipeline(adminNodeId, VIEW.replace("VERSION", String.valueOf(version)));
    test.waitUntilReady("cards", version);
  }

  private void requireSuccess(AdminCommand command) {
    AdminResult result = test.runCommand(adminNodeId, command);
    assertThat(result.status()).as(result.message()).isEqualTo(AdminResult.Status.OK);
  }

  /** Leaves a node only the partition's replicas, until commands no longer wait for it. */
  private void cutFromMetadataGroup(int nodeId) {
    test.cutLinks(List.of(nodeId), test.listNodesExcept(replicaIds));
    test.timeline.runFor(5 * SECOND);
  }

  /** A request's round trip then ends before the metadata that its frames name arrives. */
  private void delayLinks(int nodeId, long inboundMillis) {
    for (int replicaId : replicaIds) {
      Link link = new Link(replicaId, nodeId);
      test.cluster.getNetwork().delayLink(link, inboundMillis * MILLISECOND, SECOND);
      test.cluster.getNetwork().delayLink(link.reverse(), 20 * MILLISECOND, SECOND);
    }
  }

  private Request createLatestRead(int version) {
    return new Request.Read(1, partition, "cards", version, key.getBytes(UTF_8), 0, true, 500);
  }

  private void isolateNodes(List<Integer> nodeIds) {
    test.cutLinks(nodeIds, test.listNodesExcept(nodeIds));
  }

  /**
   * Returns the responses to {@code read} in each millisecond. The node receives before it can
   * send, so its first request for metadata is lost.
   */
  private List<Response> reconnectAndRead(int nodeId, Request read) {
    for (int peerId : test.listNodesExcept(List.of(nodeId))) {
      test.cluster.getNetwork().cutLink(new Link(nodeId, peerId), 50 * MILLISECOND);
    }
    test.restoreLinks();
    List<Response> responses = new ArrayList<>();
    SimulatedProcess process = test.cluster.findProcess(nodeId);
    for (int i = 0; i < 2000; i++) {
      process.runOnLoop(() -> process.getNode().onClientRequest(read, responses::add));
      test.timeline.runFor(MILLISECOND);
    }
    return responses;
  }

  private ClusterMetadata getMetadata() {
    return test.cluster.getNewestMetadata();
  }

  private Catalog getCatalog(int nodeId) {
    return test.cluster.findProcess(nodeId).getNode().getMetadata().catalog();
  }
}
