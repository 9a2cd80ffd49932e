package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.RejectedRecordEncoder;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.core.base.runtime.HeapBudget;
import io.freshpipe.core.base.runtime.HeapShare;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.rejected.RejectedEntry;
import io.freshpipe.protocol.rejected.RejectedFormat;
import io.freshpipe.protocol.rejected.RejectedPage;
import io.freshpipe.protocol.rejected.RejectedQuery;
import io.freshpipe.protocol.rejected.RejectedRecord;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Invalid Kafka records in two partitions, whose logs are sealed within seconds. */
class RejectedRecordsSimulationTest {
  private static final String PIPELINE =
      """
      streams: {payments: {retention: RETENTION, fields: {card: string}, keys: {card: card}}}
      views:
        cards: {version: 1, entity: card, features: {seen: {stream: payments, function: last, value: event_time}}}
      """;

  @AutoClose
  private final DirectedCluster nodes =
      new DirectedCluster(
          new SimulatedCluster.Shape(
              3,
              0,
              2,
              MILLISECOND,
              1L << 30,
              1L << 30,
              3_600_000,
              new LogTuning(200_000, 4 * SECOND, 100)));

  private final SplittableRandom random = new SplittableRandom(1);
  private SimulatedClient client;

  @Test
  void listsEveryRecordInOrderAfterEachDiskIsReplaced() {
    createStream("1h");
    List<RejectedRecord> records = new ArrayList<>();
    for (SimulatedMachine machine : nodes.cluster.getMachines()) {
      for (int length :
          List.of(0, 1, 60, RejectedFormat.CHUNK_BYTES, 300_000, 2_500_000, 700_000, 5)) {
        List<RejectedRecord> batch = List.of(createRecord(length), createRecord(10));
        writeRecords(random.nextInt(2), batch, 0);
        records.addAll(batch);
      }
      assertThat(listRecords())
          .map(this::describeRecord)
          .isEqualTo(records.stream().map(this::describeRecord).toList());
      machine.killProcess();
      machine.replaceDisk(new SimulatedDisk());
      nodes.timeline.runFor(7 * SECOND);
      machine.startProcess();
      for (int index = 0; index < 100; index++) {
        if (queryNode(machine.getId()) instanceof Response.RejectedRecords answer) {
          assertThat(answer.page().recordCount())
              .isEqualTo(queryPartition(0, Long.MAX_VALUE).page().recordCount());
        }
      }
    }

    assertThat(listRecords())
        .map(this::describeRecord)
        .isEqualTo(records.stream().map(this::describeRecord).toList());
    nodes.waitUntil(() -> sumReportedCounts() == records.size());
  }

  @Test
  void resendIsStoredOnceAlsoAfterItsRemoval() {
    createStream("1h");
    List<RejectedRecord> batch = List.of(createRecord(300_000));
    long timestamp = nodes.timeline.getWallMillis();
    writeRecords(0, batch, timestamp);
    nodes.timeline.runFor(10 * SECOND);
    writeRecords(0, batch, timestamp);
    assertThat(listRecords()).hasSize(1);
    nodes.waitUntil(() -> sumReportedCounts() == 1);

    Response.RejectedRecords listed = queryPartition(0, 0);
    writeEvents(List.of(createEncoder(0).encodeMarker(listed.page().lastId(), listed.offset())));
    writeRecords(0, batch, timestamp);
    assertThat(listRecords()).isEmpty();
    nodes.waitUntil(() -> sumReportedCounts() == 0);
  }

  @Test
  void waitForAWorkerDoesNotDelayTheNextCount() {
    createStream("1h");
    setMaintenanceStalled(true);
    writeRecords(0, List.of(createRecord(1)), 0);
    nodes.timeline.runFor(2 * SECOND);
    setMaintenanceStalled(false);
    nodes.waitUntil(() -> sumReportedCounts() == 1);

    writeRecords(0, List.of(createRecord(1)), 0);
    nodes.timeline.runFor(2 * SECOND);

    assertThat(sumReportedCounts()).isEqualTo(2);
  }

  @Test
  void markerRemovesNoHigherIdAndNoLaterOffset() {
    createStream("1h");
    writeRecords(0, List.of(createRecord(1), createRecord(2)), 0);
    Response.RejectedRecords listed = queryPartition(0, 0);
    writeEvents(
        List.of(
            createEncoder(0)
                .encodeMarker(listed.page().entries().getFirst().id(), listed.offset())));
    writeRecords(0, List.of(createRecord(3)), 0);
    assertThat(listRecords()).map(record -> record.value().length).containsExactly(2, 3);

    writeEvents(
        List.of(
            createEncoder(0).encodeMarker(queryPartition(0, 0).page().lastId(), listed.offset())));
    nodes.timeline.runFor(10 * SECOND);
    assertThat(listRecords()).map(record -> record.value().length).containsExactly(3);
  }

  @Test
  void scanReservesTheHeapOfItsPage() {
    createStream("1h");
    int valueLength = 2_500_000;
    writeRecords(0, List.of(createRecord(valueLength)), 0);
    RejectedQuery query = new RejectedQuery(1, 0, Long.MAX_VALUE, Long.MAX_VALUE);
    List<Response> responses = new ArrayList<>();
    client.runOnLoop(
        () ->
            client.getCore().listRejectedRecords(0, query, Duration.ofSeconds(8), responses::add));

    long maxReservedBytes = 0;
    while (responses.isEmpty()) {
      nodes.timeline.runFor(MILLISECOND / 100);
      for (SimulatedMachine machine : nodes.cluster.getMachines()) {
        HeapBudget budget = machine.getProcess().getNode().getHeapBudget();
        maxReservedBytes =
            Math.max(maxReservedBytes, budget.getAccount(HeapShare.HISTORY_MERGES).getUsedBytes());
      }
    }

    assertThat(maxReservedBytes).isBetween((long) valueLength, valueLength + 1000L);
  }

  @Test
  void isolatedReplicaListsNothing() {
    createStream("1h");
    nodes.cutLinks(List.of(3), List.of(1, 2));
    writeRecords(0, List.of(createRecord(1)), 0);

    assertThat(queryNode(3)).isInstanceOf(Response.Failure.class);
    assertThat(listRecords()).hasSize(1);
  }

  @Test
  void recordsExpireAlthoughAViewKeepsEachKeysNewestEvent() {
    createStream("10s");
    writeRecords(0, List.of(createRecord(1)), 0);
    nodes.timeline.runFor(7 * SECOND);
    assertThat(listRecords()).hasSize(1);

    nodes.timeline.runFor(200 * SECOND);
    assertThat(listRecords()).isEmpty();
    assertThat(sumReportedCounts()).isZero();
    assertThat(nodes.cluster.findProcess(1).getNode().collectMetrics().partitions())
        .allMatch(partition -> partition.historyRecordCount() == 0);
  }

  private void createStream(String retention) {
    nodes.applyPipeline(1, PIPELINE.replace("RETENTION", retention));
    nodes.waitUntilReady("cards", 1);
    client = nodes.connectClient();
  }

  private void setMaintenanceStalled(boolean isStalled) {
    for (SimulatedMachine machine : nodes.cluster.getMachines()) {
      machine.getProcess().setWorkersStalled(WorkClass.MAINTENANCE, isStalled);
    }
  }

  private RejectedRecord createRecord(int valueLength) {
    byte[] value = new byte[valueLength];
    random.nextBytes(value);
    return new RejectedRecord(random.nextLong(), "clïent", "reason " + valueLength, value);
  }

  private List<Object> describeRecord(RejectedRecord record) {
    return List.of(record.clientId(), record.reason(), ByteBuffer.wrap(record.value()));
  }

  private RejectedRecordEncoder createEncoder(int partition) {
    StreamSchema stream = client.getCore().getRoutingTable().catalog().findStream("payments");
    return new RejectedRecordEncoder(client.getCore().getEncoder(), stream, partition);
  }

  private void writeRecords(int partition, List<RejectedRecord> records, long timestamp) {
    writeEvents(createEncoder(partition).encodeRecords(records, timestamp));
  }

  private void writeEvents(List<EncodedEvent> events) {
    List<WriteResult> results = new ArrayList<>();
    client.runOnLoop(() -> client.getCore().write(events, WriteOptions.DEFAULT, results::addAll));
    nodes.waitUntil(() -> !results.isEmpty());
    assertThat(results).allMatch(WriteResult::isAcknowledged);
  }

  private List<RejectedRecord> listRecords() {
    List<RejectedEntry> entries = new ArrayList<>();
    RejectedPage page;
    do {
      long afterId = entries.isEmpty() ? 0 : entries.getLast().id();
      page = queryPartition(0, afterId).page().mergeWith(queryPartition(1, afterId).page());
      entries.addAll(page.entries());
    } while (page.hasMore());
    assertThat(page.recordCount()).isEqualTo(entries.size());
    return entries.stream().map(RejectedEntry::record).toList();
  }

  private Response.RejectedRecords queryPartition(int partition, long afterId) {
    RejectedQuery query = new RejectedQuery(1, afterId, Long.MAX_VALUE, Long.MAX_VALUE);
    List<Response> responses = new ArrayList<>();
    client.runOnLoop(
        () ->
            client
                .getCore()
                .listRejectedRecords(partition, query, Duration.ofSeconds(8), responses::add));
    nodes.waitUntil(() -> !responses.isEmpty());
    return (Response.RejectedRecords) responses.getFirst();
  }

  private Response queryNode(int nodeId) {
    return nodes.sendRequest(
        nodeId,
        new Request.ListRejected(
            1,
            0,
            nodes.cluster.getShape().partitionCount(),
            RejectedQuery.createCount(1, Long.MAX_VALUE)));
  }

  private int sumReportedCounts() {
    return nodes.cluster.getMachines().stream()
        .map(machine -> machine.getProcess().getNode().collectMetrics())
        .mapToInt(metrics -> metrics.rejectedRecordCounts().getOrDefault("payments", 0))
        .sum();
  }
}
