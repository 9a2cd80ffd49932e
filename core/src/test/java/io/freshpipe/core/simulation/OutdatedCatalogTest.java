package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadCause;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.RoutingTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An outdated catalog, in a client or a node, loses no field and denies no name. */
class OutdatedCatalogTest {
  private static final int PARTITION_COUNT = 9;
  private static final String STREAM =
      "streams: {payments: {retention: 35d, fields: {fee: long, card: string}, keys: {card: card}}}";
  private static final String NEW_FIELD =
      """
      streams: {payments: {fields: {amount: long}}}
      views:
        totals:
          version: 1
          entity: card
          features: {total: {stream: payments, function: sum, value: amount, window: 1h}}
      """;

  private final DirectedCluster test = new DirectedCluster(9, PARTITION_COUNT);
  private List<Integer> metadataIds;
  // The replicas of the key's partition, none of which is in the metadata group.
  private List<Integer> replicaIds;
  private int partition;
  private String key;
  private SimulatedClient client;

  @BeforeEach
  void createStream() {
    test.applyPipeline(1, STREAM);
    ClusterMetadata metadata = test.cluster.getNewestMetadata();
    metadataIds = metadata.metadataPlacement().hosts();
    partition =
        IntStream.range(0, PARTITION_COUNT)
            .filter(
                each ->
                    metadata.getPlacement(each).hosts().stream().noneMatch(metadataIds::contains))
            .findFirst()
            .orElseThrow();
    replicaIds = metadata.getPlacement(partition).hosts();
    key = DirectedCluster.findKey(partition, PARTITION_COUNT);
    client = test.connectClient();
  }

  @AfterEach
  void closeCluster() {
    test.close();
  }

  @Test
  void clientEncodesAgainWhenTheLeaderHasANewField() {
    test.applyPipeline(1, NEW_FIELD);

    List<WriteResult> results =
        test.writeEvents(
            client,
            "payments",
            List.of(createEvent("a", 500), createEvent("b", "text"), createEvent("c", 7)));

    assertThat(results)
        .extracting(WriteResult::status)
        .containsExactly(WriteStatus.ACCEPTED, WriteStatus.REJECTED, WriteStatus.ACCEPTED);
    assertThat(results.get(1).error()).contains("amount");
    assertThat(results.get(2).offsets()).containsEntry("card", 2L);
    assertThat(readTotal()).isEqualTo(507L);
  }

  @Test
  void clientEncodesAgainWhenTheEventIdBecomesAField() {
    test.applyPipeline(1, NEW_FIELD.replace("amount", "event_id"));
    test.waitUntil(() -> replicaIds.stream().allMatch(id -> getVersion(id) == getVersion(1)));
    assertEventIdIsStoredAsAField();
  }

  @Test
  void leaderLearnsThatTheEventIdIsAFieldBeforeApplySucceeds() {
    int leaderId =
        NodeInspector.findGroup(
                test.cluster.findProcess(replicaIds.getFirst()).getNode(), partition)
            .getLeaderId();
    test.cutLinks(List.of(leaderId), test.listNodesExcept(replicaIds));
    String pipeline = NEW_FIELD.replace("amount", "event_id");

    AdminResult result =
        test.runCommand(metadataIds.getFirst(), new AdminCommand.Apply(pipeline, 0));

    assertThat(result.status()).isEqualTo(AdminResult.Status.UNAVAILABLE);
    assertThat(result.message()).contains("is committed", "no leader of partition");
    test.cluster.getMachines().get(leaderId - 1).killProcess();
    test.applyPipeline(metadataIds.getFirst(), pipeline);
    assertEventIdIsStoredAsAField();
  }

  @Test
  void leaderThatLacksTheRemovalOfAViewStoresNoEventOfItsDecision() {
    test.applyPipeline(1, NEW_FIELD);
    test.waitUntilReady("totals", 1);
    client = test.connectClient();
    int leaderId =
        NodeInspector.findGroup(
                test.cluster.findProcess(replicaIds.getFirst()).getNode(), partition)
            .getLeaderId();
    // Its followers would relay the metadata over uncut links.
    test.cutLinks(List.of(leaderId), test.listNodesExcept(List.of(leaderId)));
    assertThat(test.runCommand(metadataIds.getFirst(), new AdminCommand.DropView("totals")))
        .matches(result -> result.status() == AdminResult.Status.OK);
    List<DecisionContext> decisions = new ArrayList<>();

    client.runOnLoop(
        () ->
            client
                .getCore()
                .decide(
                    client.encodePayment(createEvent("a", 500)),
                    /* isRetry= */ false,
                    List.of(KeyRead.ofEvent("totals")),
                    ReadOptions.DEFAULT.withTimeout(Duration.ofSeconds(1)),
                    decisions::add));
    test.timeline.runFor(2 * SECOND);

    assertThat(decisions.getFirst().write().isAcknowledged()).as("%s", decisions).isFalse();
    test.restoreLinks();
    assertThat(test.writeEvents(client, "payments", List.of(createEvent("a", 500))))
        .extracting(WriteResult::status)
        .containsExactly(WriteStatus.ACCEPTED);
  }

  @Test
  void removalOfAViewDoesNotSucceedWhileAWorkingLeaderLacksIt() {
    test.applyPipeline(1, NEW_FIELD);
    test.waitUntilReady("totals", 1);
    int leaderId =
        NodeInspector.findGroup(
                test.cluster.findProcess(replicaIds.getFirst()).getNode(), partition)
            .getLeaderId();
    test.cutLinks(List.of(leaderId), test.listNodesExcept(replicaIds));

    AdminResult result =
        test.runCommand(metadataIds.getFirst(), new AdminCommand.DropView("totals"));

    assertThat(result.status()).isEqualTo(AdminResult.Status.UNAVAILABLE);
    assertThat(result.message()).contains("is committed", "no leader of partition");
  }

  @Test
  void newLeaderAppendsOnlyOnceItHasTheMetadataOfItsVoters() {
    // The first retention horizon must not be the next metadata version.
    test.timeline.runFor(10 * SECOND);
    int leaderId =
        NodeInspector.findGroup(
                test.cluster.findProcess(replicaIds.getFirst()).getNode(), partition)
            .getLeaderId();
    List<Integer> followerIds = replicaIds.stream().filter(id -> id != leaderId).toList();
    followerIds.forEach(
        id -> NodeInspector.announceNewerMetadata(test.cluster.findProcess(id).getNode()));
    test.cutLinks(List.of(leaderId), followerIds);
    test.waitUntil(
        () ->
            followerIds.stream()
                .anyMatch(
                    id ->
                        NodeInspector.findGroup(test.cluster.findProcess(id).getNode(), partition)
                            .canPropose()));
    List<WriteResult> results =
        test.startWrite(
            client,
            "payments",
            List.of(
                Map.of("event_id", 7, "event_time", test.timeline.getWallMillis(), "card", key)));
    test.timeline.runFor(2 * SECOND);

    test.applyPipeline(metadataIds.getFirst(), NEW_FIELD.replace("amount", "event_id"));

    test.waitUntil(() -> !results.isEmpty());
    test.restoreLinks();
    assertThat(readTotal()).isEqualTo(7L);
  }

  private void assertEventIdIsStoredAsAField() {
    test.writeEvents(
        client,
        "payments",
        List.of(Map.of("event_id", 7, "event_time", test.timeline.getWallMillis(), "card", key)));
    test.restoreLinks();
    assertThat(readTotal()).isEqualTo(7L);
  }

  @Test
  void queuedWriteNamesTheVersionThatEncodedIt() {
    test.cutLinks(List.of(client.getId()), replicaIds);
    test.startWrite(
        client,
        "payments",
        List.of(Map.of("event_id", "a", "event_time", test.timeline.getWallMillis(), "card", key)));
    test.timeline.runFor(20 * MILLISECOND);
    List<WriteResult> results = test.startWrite(client, "payments", List.of(createEvent("b", 500)));
    test.applyPipeline(1, NEW_FIELD);
    client.runOnLoop(
        () -> client.getCore().refreshRouting(Duration.ofSeconds(1), _ -> {}, _ -> {}));
    test.waitUntil(
        () -> client.getCore().getRoutingTable().catalog().findView("totals", 1) != null);
    // The leader checks any write below its own version, so the client must reach that.
    test.timeline.runFor(10 * SECOND);
    assertThat(client.getCore().getRoutingTable().metadataVersion()).isEqualTo(getVersion(1));
    test.restoreLinks();
    test.waitUntil(() -> !results.isEmpty());

    assertThat(readTotal()).isEqualTo(500L);
  }

  @Test
  void leaderLearnsOfANewFieldFromItsFollowersBeforeItAppends() {
    int leaderId =
        NodeInspector.findGroup(
                test.cluster.findProcess(replicaIds.getFirst()).getNode(), partition)
            .getLeaderId();
    long oldVersion = test.cluster.getNewestMetadata().version();
    // The followers' confirmation then arrives about 100 ms before the metadata that they name.
    test.cutLinks(List.of(leaderId), test.listNodesExcept(replicaIds));
    replicaIds.forEach(
        id ->
            test.cluster
                .getNetwork()
                .delayLink(new SimulatedNetwork.Link(id, leaderId), 100 * MILLISECOND, SECOND));
    test.cluster.sendAdminCommand(
        test.cluster.getMachines().get(metadataIds.getFirst() - 1),
        new AdminCommand.Apply(NEW_FIELD, 0),
        _ -> {});
    test.waitUntil(
        () -> replicaIds.stream().filter(id -> getVersion(id) > oldVersion).count() == 2);
    byte[] record =
        client
            .getCore()
            .getEncoder()
            .encode("payments", createEvent("a", 500))
            .getRecords()
            .getFirst()
            .bytes();
    List<Response> responses = new ArrayList<>();
    SimulatedProcess leader = test.cluster.findProcess(leaderId);
    leader.runOnLoop(
        () ->
            leader
                .getNode()
                .onClientRequest(
                    new Request.Write(1, partition, oldVersion, test.getHistoryId(), false, record)
                        .withChecks(true, false, List.of()),
                    responses::add));
    test.waitUntil(() -> !responses.isEmpty());

    assertFailure(responses.getFirst(), ErrorCode.STALE_CATALOG);
  }

  @Test
  void applyDoesNotSucceedWhileAPartitionsMajorityLacksIt() {
    List<Integer> isolatedIds = replicaIds.subList(0, 2);
    test.cutLinks(isolatedIds, test.listNodesExcept(isolatedIds));

    AdminResult result =
        test.runCommand(metadataIds.getFirst(), new AdminCommand.Apply(NEW_FIELD, 0));

    assertThat(result.status()).isEqualTo(AdminResult.Status.UNAVAILABLE);
    assertThat(result.message()).contains("is committed", "have not received it");
    test.restoreLinks();
    test.timeline.runFor(2 * SECOND);
    test.applyPipeline(1, NEW_FIELD);
  }

  @Test
  void repeatedDropDoesNotDenyTheStreamWhileAPartitionsMajorityHasIt() {
    List<Integer> isolatedIds = replicaIds.subList(0, 2);
    test.cutLinks(isolatedIds, test.listNodesExcept(isolatedIds));
    AdminCommand drop = new AdminCommand.DropStream("payments");

    for (int attempt = 0; attempt < 2; attempt++) {
      AdminResult result = test.runCommand(metadataIds.getFirst(), drop);
      assertThat(result.status()).isEqualTo(AdminResult.Status.UNAVAILABLE);
      assertThat(result.message()).contains("have not received it");
    }

    test.restoreLinks();
    test.timeline.runFor(2 * SECOND);
    assertThat(test.runCommand(metadataIds.getFirst(), drop).message())
        .isEqualTo("stream payments does not exist");
  }

  @Test
  void writesWithUnknownPropertiesContinueWithoutTheMetadataGroup() {
    metadataIds.forEach(id -> test.cluster.getMachines().get(id - 1).killProcess());
    test.timeline.runFor(10 * SECOND);

    assertThat(test.writeEvents(client, "payments", List.of(createEvent("a", 500))))
        .extracting(WriteResult::status)
        .containsExactly(WriteStatus.ACCEPTED);
    assertThat(test.sendRequest(replicaIds.getFirst(), new Request.GetRouting(1, 1)))
        .isInstanceOfSatisfying(
            Response.Routing.class, routing -> assertThat(routing.confirmed()).isFalse());
  }

  @Test
  void nodeWithoutAMetadataLeaderDelaysARefresh() {
    metadataIds.forEach(id -> test.cluster.getMachines().get(id - 1).killProcess());
    test.timeline.runFor(10 * SECOND);
    long startMillis = test.timeline.getWallMillis();

    assertThat(test.sendRequest(replicaIds.getFirst(), new Request.GetRouting(1, 1)))
        .isInstanceOf(Response.Routing.class);

    assertThat(test.timeline.getWallMillis() - startMillis).isGreaterThanOrEqualTo(199);
  }

  @Test
  void isolatedNodeServesOnlyAClientsFirstTable() {
    int nodeId = replicaIds.getFirst();
    test.cutLinks(List.of(nodeId), test.listNodesExcept(List.of(nodeId)));
    test.applyPipeline(metadataIds.getFirst(), NEW_FIELD);

    assertFailure(
        test.sendRequest(nodeId, new Request.GetRouting(1, getVersion(nodeId))),
        ErrorCode.UNAVAILABLE);
    assertThat(test.sendRequest(nodeId, new Request.GetRouting(1, -1)))
        .isInstanceOf(Response.Routing.class);
  }

  /** A client of 0.1.0 drops an unknown property after any answer to its refresh. */
  @Test
  void nodesThatAreCutOffTogetherServeNoOutdatedTable() {
    ClusterMetadata metadata = test.cluster.getNewestMetadata();
    int nodeId = replicaIds.getFirst();
    int peerId =
        metadataIds.stream()
            .filter(
                id ->
                    IntStream.range(0, PARTITION_COUNT)
                        .mapToObj(each -> metadata.getPlacement(each).hosts())
                        .noneMatch(hosts -> hosts.containsAll(List.of(nodeId, id))))
            .findFirst()
            .orElseThrow();
    List<Integer> isolatedIds = List.of(nodeId, peerId);
    test.cutLinks(isolatedIds, test.listNodesExcept(isolatedIds));
    test.applyPipeline(replicaIds.getLast(), NEW_FIELD);

    List<Response> responses = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      responses.add(test.sendRequest(nodeId, new Request.GetRouting(1, getVersion(nodeId))));
      test.timeline.runFor(200 * MILLISECOND);
    }
    assertThat(responses)
        .allSatisfy(response -> assertFailure(response, ErrorCode.UNAVAILABLE))
        .anyMatch(response -> response.toString().contains("reaches no majority"));
  }

  @Test
  void nodesWithoutAMetadataLeaderDoNotDenyANewView() {
    test.cutLinks(replicaIds, test.listNodesExcept(replicaIds));
    test.cutLinks(List.of(client.getId()), test.listNodesExcept(replicaIds));
    test.runCommand(metadataIds.getFirst(), new AdminCommand.Apply(NEW_FIELD, 0));

    assertThat(test.readKey(client, new KeyRead("totals", 1, key)).cause())
        .isEqualTo(ReadCause.UNAVAILABLE);
    test.restoreLinks();
    test.waitUntilReady("totals", 1);
    assertThat(test.readKey(client, new KeyRead("totals", 1, key)).cause()).isNull();
    assertThat(test.readKey(client, new KeyRead("totals", 2, key)).cause())
        .isEqualTo(ReadCause.UNKNOWN_VIEW);
  }

  @Test
  void droppedStreamCostsNoOtherEventOfItsBatch() {
    test.applyPipeline(1, STREAM.replace("payments", "logins"));
    SimulatedClient producer = test.connectClient();
    List<EncodedEvent> events =
        Stream.of("logins", "payments")
            .map(
                stream ->
                    producer
                        .getCore()
                        .getEncoder()
                        .encode(
                            stream,
                            Map.of(
                                "event_id",
                                "a",
                                "event_time",
                                test.timeline.getWallMillis(),
                                "card",
                                key)))
            .toList();
    test.runCommand(1, new AdminCommand.DropStream("logins"));

    List<WriteResult> results = new ArrayList<>();
    producer.runOnLoop(
        () -> producer.getCore().write(events, WriteOptions.DEFAULT, results::addAll));
    test.waitUntil(() -> !results.isEmpty());

    assertThat(results)
        .extracting(WriteResult::status)
        .containsExactly(WriteStatus.UNKNOWN, WriteStatus.ACCEPTED);

    results.clear();
    producer.runOnLoop(
        () -> producer.getCore().write(events, WriteOptions.DEFAULT, results::addAll));
    test.waitUntil(() -> !results.isEmpty());
    assertThat(results)
        .extracting(WriteResult::status)
        .containsExactly(WriteStatus.REJECTED, WriteStatus.DUPLICATE);
  }

  @Test
  void outdatedReplicaDoesNotDenyAViewThatTheClientKnows() {
    List<Integer> isolatedIds = replicaIds.subList(2, 3);
    test.cutLinks(isolatedIds, test.listNodesExcept(isolatedIds));
    test.applyPipeline(metadataIds.getFirst(), NEW_FIELD);
    assertThat(readTotal()).isEqualTo(0L);
    test.cutLinks(List.of(client.getId()), test.listNodesExcept(isolatedIds));

    assertThat(test.readKey(client, new KeyRead("totals", 1, key)).cause())
        .isEqualTo(ReadCause.UNAVAILABLE);
  }

  /** An import, or a client that cannot encode again, acts on the first answer to its refresh. */
  @Test
  void nodeWithAMetadataLeaderAnswersARefreshFirst() {
    List<SimulatedClient> clients = Stream.generate(test::connectClient).limit(10).toList();
    test.cutLinks(replicaIds, test.listNodesExcept(replicaIds));
    test.runCommand(metadataIds.getFirst(), new AdminCommand.Apply(NEW_FIELD, 0));

    List<RoutingTable> tables = new ArrayList<>();
    for (SimulatedClient each : clients) {
      each.runOnLoop(
          () -> each.getCore().refreshRouting(Duration.ofSeconds(1), tables::add, _ -> {}));
    }
    test.waitUntil(() -> tables.size() == clients.size());

    assertThat(tables).allMatch(table -> table.catalog().findView("totals", 1) != null);
  }

  private Map<String, Object> createEvent(String eventId, Object amount) {
    return Map.of(
        "event_id",
        eventId,
        "event_time",
        test.timeline.getWallMillis(),
        "card",
        key,
        "amount",
        amount);
  }

  private Object readTotal() {
    test.waitUntilReady("totals", 1);
    return test.readKey(client, new KeyRead("totals", 1, key)).features().getValue("total");
  }

  private long getVersion(int nodeId) {
    return test.cluster.findProcess(nodeId).getNode().getMetadata().version();
  }

  private static void assertFailure(Response response, ErrorCode expectedCode) {
    assertThat(response)
        .isInstanceOfSatisfying(
            Response.Failure.class,
            failure -> assertThat(failure.code()).as(failure.message()).isEqualTo(expectedCode));
  }
}
