package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.WriteResult;
import io.freshpipe.core.node.Fault;
import io.freshpipe.protocol.PartitionKeys;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.Stage;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.scan.EventSelection;
import io.freshpipe.protocol.scan.ScanQuery;
import io.freshpipe.protocol.scan.ScanRow;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The scan of one key's newest events, for which an erasure's command waits. */
class ErasureScanTest {
  @Test
  void waitsNeitherForSlackNorForOtherScans() {
    try (StoreFixture cluster = new StoreFixture(1, 3, StoreFixture.createStorage(true), null)) {
      for (SimulatedMachine machine : cluster.test.cluster.getMachines()) {
        machine
            .getProcess()
            .getNode()
            .injectFault(new Fault.SlowStage(Stage.INDEX, null, 3000, 85_000));
      }
      cluster.runSeconds(5);
      // Nothing polls these scans, so each node keeps them open.
      for (int nodeId = 1; nodeId <= 3; nodeId++) {
        for (int scanId = 1; scanId <= 50; scanId++) {
          Request.Scan scan =
              new Request.Scan(
                  scanId,
                  0,
                  2,
                  scanId,
                  0,
                  cluster.test.getHistoryId(),
                  encodeQuery(0),
                  new byte[0]);
          Response response = cluster.test.sendRequest(nodeId, scan);
          assertThat(scanId < 50 || response.toString().contains("share of the heap")).isTrue();
        }
      }

      assertScanEnds(cluster.test);
    }
  }

  @Test
  void runsWithoutAnObjectStore() {
    try (RestoreFixture cluster = new RestoreFixture(3, 0, 2)) {
      assertScanEnds(cluster.test);
    }
  }

  @Test
  void oneScanYieldsTheKeysEventsInAllStreamsOfItsEntity() {
    try (ErasureFixture cluster =
        new ErasureFixture(0, 0, StoreFixture.createStorage(false), null)) {
      DirectedCluster test = cluster.test;
      test.applyPipeline(
          1,
          """
          streams:
            logins: {retention: 35d, fields: {card: string}, keys: {card: card}}
            visits: {retention: 35d, fields: {card: string}, keys: {visitor: card}}
          """);
      cluster.runSeconds(5);
      long startTime = test.timeline.getWallMillis();
      // The first round is sealed before the scan, and the second is in the log.
      for (int round = 0; round < 2; round++) {
        cluster.runSeconds(round * 100L);
        for (String stream : List.of("payments", "logins", "visits")) {
          for (String card : List.of("selected", "other")) {
            Map<String, Object> event =
                Map.of(
                    "event_id",
                    card + round,
                    "event_time",
                    test.timeline.getWallMillis(),
                    "card",
                    card);
            assertThat(test.writeEvents(cluster.client, stream, List.of(event)))
                .allMatch(WriteResult::isAcknowledged);
          }
        }
      }
      Catalog catalog = test.cluster.getNewestMetadata().catalog();
      byte[] query =
          new ScanQuery(
                  ScanQuery.Kind.EVENTS,
                  catalog.findStream("logins").keys().getFirst().entityId(),
                  List.of(),
                  new EventSelection(EventSelection.ALL_STREAMS, startTime, Long.MAX_VALUE),
                  List.of(new ScanQuery.Key("selected")))
              .encode();

      List<ScanRow> rows = new ArrayList<>();
      for (int partition = 0; partition < ErasureFixture.PARTITION_COUNT; partition++) {
        rows.addAll(ScanRow.decodeRows(fetchPage(test, partition, query).rows()));
      }

      assertThat(rows)
          .map(
              row -> catalog.findStream(RecordCursor.openRecord(row.record()).getStreamId()).name())
          .containsExactly("payments", "logins", "payments", "logins");
    }
  }

  private static void assertScanEnds(DirectedCluster test) {
    fetchPage(test, 0, encodeQuery(test.timeline.getWallMillis()));
  }

  private static Response.ScanPage fetchPage(DirectedCluster test, int partition, byte[] query) {
    SimulatedClient client = test.connectClient();
    CompletableFuture<Response> page = new CompletableFuture<>();
    client.runOnLoop(
        () ->
            client
                .getCore()
                .openScan(new PartitionKeys(partition, 2), query, new byte[0])
                .fetchPage(page));
    test.timeline.runFor(3 * SECOND);
    assertThat(page.getNow(null)).isInstanceOf(Response.ScanPage.class);
    return (Response.ScanPage) page.join();
  }

  private static byte[] encodeQuery(long startTime) {
    return new ScanQuery(
            ScanQuery.Kind.EVENTS,
            1,
            List.of(),
            new EventSelection(1, startTime, Long.MAX_VALUE),
            List.of(new ScanQuery.Key(StoreFixture.CARDS.getFirst())))
        .encode();
  }
}
