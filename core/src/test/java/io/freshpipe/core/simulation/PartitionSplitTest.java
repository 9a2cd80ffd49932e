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
import io.freshpipe.client.RejectedRecordEncoder;
import io.freshpipe.client.Session;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.core.base.split.PartitionSplit;
import io.freshpipe.core.base.split.PartitionSplit.Phase;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.metadata.report.NodeReport;
import io.freshpipe.core.node.Fault;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.core.node.NodeMetrics;
import io.freshpipe.protocol.PartitionKeys;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.Barrier;
import io.freshpipe.protocol.message.HistoryId;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.SourcePart;
import io.freshpipe.protocol.message.SourceProgress;
import io.freshpipe.protocol.message.Stage;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.rejected.RejectedQuery;
import io.freshpipe.protocol.rejected.RejectedRecord;
import io.freshpipe.protocol.scan.EventSelection;
import io.freshpipe.protocol.scan.ScanQuery;
import io.freshpipe.protocol.scan.ScanRow;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What holds a partition's number across a split. {@link SplitScenarios} has the random faults. */
class PartitionSplitTest {
  private static final String PIPELINE =
      """
      streams: {payments: {retention: 1h, fields: {card: string}, keys: {card: card}, sources: [SOURCE]}}
      views:
        cards: {version: 1, entity: card, features: {total: {stream: payments, function: count, window: 1h}}}
      """;
  private static final String PARENT_CARD = DirectedCluster.findKey(0, 2);
  private static final String CHILD_CARD = DirectedCluster.findKey(1, 2);
  private static final List<Integer> NODE_IDS = List.of(1, 2, 3);

  @AutoClose
  private final DirectedCluster nodes =
      new DirectedCluster(
          new SimulatedCluster.Shape(
              3,
              0,
              1,
              MILLISECOND,
              1L << 30,
              1L << 30,
              3_600_000,
              new LogTuning(200_000, 4 * SECOND, 100)));

  private SimulatedClient client;
  private int eventCount;

  @Test
  void clientThatMissedTwoSplitsKeepsOrderAndFindsDuplicates() {
    createStream("");
    List<Map<String, Object>> earlier = writeEvents(40);
    nodes.timeline.runFor(150 * SECOND);
    nodes.cutLinks(List.of(client.getId()), NODE_IDS);
    List<WriteResult> results =
        nodes.startWrite(
            client, "payments", Stream.generate(() -> createEvent(CHILD_CARD)).limit(50).toList());

    splitPartitions();
    splitPartitions();
    nodes.restoreLinks();

    nodes.waitUntil(() -> !results.isEmpty());
    assertThat(results)
        .extracting(result -> result.offsets().get("card"))
        .isEqualTo(LongStream.rangeClosed(41, 90).boxed().toList());
    assertThat(nodes.writeEvents(client, "payments", earlier))
        .extracting(WriteResult::status)
        .containsOnly(WriteStatus.DUPLICATE);
  }

  @Test
  void switchDelaysNoWriteByMoreThan200Milliseconds() {
    createStream("");
    nodes.runCommand(1, new AdminCommand.SplitPartitions(0));

    long endNanos = nodes.timeline.getNowNanos() + 10 * SECOND;
    while (nodes.timeline.getNowNanos() < endNanos) {
      long startNanos = nodes.timeline.getNowNanos();
      writeEvents(8);
      assertThat(nodes.timeline.getNowNanos() - startNanos).isLessThan(200 * MILLISECOND);
    }

    assertThat(getSplit().parentCount()).isEqualTo(2);
  }

  @Test
  void sessionFromBeforeTheSplitSkipsALaggingChild() {
    createStream("");
    nodes.runCommand(1, new AdminCommand.SplitPartitions(0));
    nodes.waitUntil(() -> getSplit().phase() == Phase.COPYING);
    SimulatedProcess lagging = nodes.cluster.findProcess(3);
    nodes.waitUntil(
        () ->
            lagging.getNode().collectMetrics().report().replicas().stream()
                .anyMatch(replica -> replica.childState() == NodeReport.ChildState.READY));
    lagging.runOnLoop(
        () -> lagging.getNode().injectFault(new Fault.SlowStage(Stage.INDEX, 1, 30_000, 30_000)));
    Session session = new Session();
    List<WriteResult> results =
        nodes.startWrite(
            client,
            "payments",
            List.of(createEvent(CHILD_CARD)),
            WriteOptions.DEFAULT.withSession(session));
    nodes.waitUntil(() -> !results.isEmpty());
    assertThat(session.getOffset(0)).hasValue(1);
    nodes.waitUntil(() -> getSplit().getPartitionCount() == 2);

    SimulatedClient reader = new SimulatedClient(nodes.cluster, 200, 3);
    nodes.timeline.runFor(50 * MILLISECOND);
    List<DecisionContext> decisions = new ArrayList<>();
    reader.runOnLoop(
        () ->
            reader
                .getCore()
                .read(
                    List.of(new KeyRead("cards", CHILD_CARD)),
                    ReadOptions.DEFAULT
                        .withConsistency(Consistency.SESSION)
                        .withSession(Session.fromToken(session.toToken())),
                    decisions::add));

    nodes.waitUntil(() -> !decisions.isEmpty());
    assertThat(decisions.getFirst().results().getFirst())
        .extracting(ReadResult::partition, ReadResult::offset)
        .containsExactly(1, 1L);
  }

  @ParameterizedTest
  @CsvSource({
    "0, 0, REFUSED, REFUSED",
    "0, 1, REFUSED, REFUSED",
    "0, 2, REFUSED, FRESH",
    "3, 4, FRESH, REFUSED"
  })
  void reportHoldsBackAllKeysOfItsPartition(
      int partition, int partitionCount, ReadStatus parentStatus, ReadStatus childStatus) {
    createStream("east");
    Barrier older = sendProgress(SourceProgress.NONE);
    splitPartitions();
    nodes.timeline.runFor(6 * SECOND);

    sendProgress(
        new SourceProgress(
            SourcePart.WHOLE,
            SourceProgress.NO_EVENT_TIMES,
            sendProgress(SourceProgress.NONE),
            Map.of(partition, older),
            partitionCount));

    assertThat(nodes.readKey(client, new KeyRead("cards", PARENT_CARD)).status())
        .isEqualTo(parentStatus);
    assertThat(nodes.readKey(client, new KeyRead("cards", CHILD_CARD)).status())
        .isEqualTo(childStatus);
  }

  @Test
  void scansReturnEachEventOnceAndRefuseTheFormerCount() {
    createStream("");
    writeEvents(30);
    nodes.timeline.runFor(10 * SECOND);
    writeEvents(30);

    splitPartitions();

    assertThat(scanEvents(new PartitionKeys(0, 1))).asString().contains("were split");
    nodes.timeline.runFor(200 * MILLISECOND);
    assertThat(
            Stream.of(0, 1)
                .map(partition -> (Response.ScanPage) scanEvents(new PartitionKeys(partition, 2)))
                .flatMap(page -> ScanRow.decodeRows(page.rows()).stream())
                .map(row -> RecordCursor.openRecord(row.record()).decodeKey()))
        .hasSize(60)
        .doesNotHaveDuplicates();
  }

  @Test
  void invalidRecordIsListedByOnePartition() {
    createStream("");
    StreamSchema stream = client.getCore().getRoutingTable().catalog().findStream("payments");
    for (int identity = 0; identity < 2; identity++) {
      nodes.timeline.runFor(10 * SECOND);
      List<EncodedEvent> events =
          new RejectedRecordEncoder(client.getCore().getEncoder(), stream, 0)
              .encodeRecords(
                  List.of(new RejectedRecord(identity, "client", "reason", new byte[1])), 0);
      client.runOnLoop(() -> client.getCore().write(events, WriteOptions.DEFAULT, _ -> {}));
    }

    for (int count = 0; count < 3; count++) {
      splitPartitions();
    }

    RejectedQuery query = RejectedQuery.createCount(1, Long.MAX_VALUE);
    assertThat(nodes.sendRequest(1, new Request.ListRejected(1, 0, 1, query)))
        .isInstanceOf(Response.Failure.class);
    assertThat(
            IntStream.range(0, 8)
                .mapToObj(
                    partition ->
                        nodes.sendRequest(1, new Request.ListRejected(1, partition, 8, query)))
                .mapToLong(response -> ((Response.RejectedRecords) response).page().recordCount())
                .sum())
        .isEqualTo(2);
  }

  @Test
  void eachRecordEndsUpInOnePartitionsHistory() {
    createStream("");
    writeEvents(100);
    nodes.timeline.runFor(10 * SECOND);

    splitPartitions();
    nodes.timeline.runFor(200 * SECOND);

    for (int nodeId : NODE_IDS) {
      assertThat(
              nodes.cluster.findProcess(nodeId).getNode().collectMetrics().partitions().stream()
                  .mapToLong(NodeMetrics.Partition::historyRecordCount)
                  .sum())
          .isEqualTo(100);
    }
  }

  @Test
  void splitWaitsForADeadNodeAndARepeatedCommandChangesNothing() {
    createStream("");
    SimulatedMachine machine = nodes.cluster.getMachines().getLast();
    machine.killProcess();
    nodes.timeline.runFor(10 * SECOND);

    nodes.runCommand(1, new AdminCommand.SplitPartitions(2));
    nodes.runCommand(1, new AdminCommand.SplitPartitions(0));
    nodes.timeline.runFor(10 * SECOND);
    assertThat(getSplit().phase()).isEqualTo(Phase.PENDING);
    assertThat(nodes.runCommand(1, new AdminCommand.SplitPartitions(3)).status())
        .isEqualTo(AdminResult.Status.CONFLICT);
    machine.startProcess();
    nodes.waitUntil(() -> getSplit().parentCount() == 2);

    assertThat(nodes.runCommand(1, new AdminCommand.SplitPartitions(2)).status())
        .isEqualTo(AdminResult.Status.OK);
    assertThat(getSplit().phase()).isEqualTo(Phase.IDLE);
  }

  @Test
  void laterSplitKeepsAChildThatHasMissedItsSwitch() {
    createStream("");
    nodes.runCommand(1, new AdminCommand.SplitPartitions(0));
    nodes.waitUntil(() -> getSplit().phase() == Phase.SWITCHING);
    SimulatedMachine machine = nodes.cluster.getMachines().getLast();
    SimulatedDisk oldDisk = machine.getDisk().copy();
    nodes.waitUntil(() -> getSplit().phase() == Phase.IDLE);
    splitPartitions();

    machine.killProcess();
    machine.replaceDisk(oldDisk);
    machine.startProcess();
    RaftGroup child = NodeInspector.findGroup(machine.getProcess().getNode(), 1);
    nodes.timeline.runFor(10 * SECOND);

    assertThat(NodeInspector.findGroup(machine.getProcess().getNode(), 1))
        .isNotNull()
        .isSameAs(child);
    assertThat(machine.getProcess().getNode().findUnreadyReason()).isNull();
  }

  @Test
  void recordedLossDiscardsTheCopies() {
    createStream("");
    nodes.runCommand(1, new AdminCommand.SplitPartitions(0));
    nodes.waitUntil(() -> getSplit().phase() == Phase.COPYING);
    long firstId = getSplit().id();

    NodeInspector.reportLoss(nodes.cluster.findProcess(1).getNode(), 0);

    nodes.waitUntil(() -> getSplit().parentCount() == 2);
    assertThat(getSplit().id()).isGreaterThan(firstId);
  }

  @Test
  void lossOfADiscardedChildIsNeverRecorded() {
    createStream("");
    HistoryId historyId = nodes.getHistoryId();

    NodeInspector.reportLoss(nodes.cluster.findProcess(1).getNode(), 1);
    nodes.timeline.runFor(2 * SECOND);
    splitPartitions();

    assertThat(nodes.getHistoryId()).isEqualTo(historyId);
  }

  /** A session or a discarded child's tail can have an offset that the child copies later. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void childReportsALossOnlyAboveItsParentsOffsetAtTheFullStop(boolean stopsWhileCopying) {
    createStream("");
    writeEvents(40);
    HistoryId earlierId = nodes.getHistoryId();
    if (stopsWhileCopying) {
      nodes.runCommand(1, new AdminCommand.SplitPartitions(2));
      nodes.waitUntil(() -> getSplit().phase() == Phase.COPYING);
    }

    nodes.cluster.getMachines().forEach(SimulatedMachine::killProcess);
    nodes.timeline.runFor(SECOND);
    nodes.cluster.getMachines().forEach(SimulatedMachine::startProcess);
    writeEvents(10);
    splitPartitions();
    nodes.timeline.runFor(SECOND);

    assertThat(hasLostChildOffset(earlierId, 40)).isFalse();
    assertThat(hasLostChildOffset(earlierId, 41)).isTrue();
  }

  private boolean hasLostChildOffset(HistoryId historyId, long offset) {
    Response response =
        nodes.sendRequest(1, new Request.CheckOffsets(1, historyId, Map.of(1, offset)));
    return ((Response.OffsetCheck) response).hasLostEvents();
  }

  private void createStream(String source) {
    nodes.applyPipeline(1, PIPELINE.replace("SOURCE", source));
    nodes.waitUntilReady("cards", 1);
    client = nodes.connectClient();
  }

  private void splitPartitions() {
    int targetCount = getSplit().getTargetCount();
    nodes.runCommand(1, new AdminCommand.SplitPartitions(targetCount));
    nodes.waitUntil(() -> getSplit().parentCount() == targetCount);
  }

  private PartitionSplit getSplit() {
    return nodes.cluster.getNewestMetadata().getSplit();
  }

  private Map<String, Object> createEvent(String card) {
    return Map.of(
        "event_id",
        "e-" + eventCount++,
        "event_time",
        nodes.timeline.getWallMillis(),
        "card",
        card);
  }

  /** Writes one event for each of {@code count} new cards. */
  private List<Map<String, Object>> writeEvents(int count) {
    List<Map<String, Object>> events =
        Stream.generate(() -> createEvent("card-" + eventCount)).limit(count).toList();
    assertThat(nodes.writeEvents(client, "payments", events)).allMatch(WriteResult::isAcknowledged);
    return events;
  }

  private Barrier sendProgress(SourceProgress progress) {
    return ((Response.SourceWatermark)
            nodes.sendRequest(
                1, new Request.ReportSource(1, 1, "east", progress, HistoryId.INITIAL)))
        .barrier();
  }

  private Response scanEvents(PartitionKeys keys) {
    ScanQuery query =
        new ScanQuery(
            ScanQuery.Kind.EVENTS,
            1,
            List.of(),
            new EventSelection(1, 0, Long.MAX_VALUE),
            List.of());
    CompletableFuture<Response> page = new CompletableFuture<>();
    client.runOnLoop(
        () -> client.getCore().openScan(keys, query.encode(), new byte[0]).fetchPage(page));
    nodes.waitUntil(page::isDone);
    return page.join();
  }
}
