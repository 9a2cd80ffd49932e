package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.node.Fault;
import io.freshpipe.protocol.PartitionKeys;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.Stage;
import io.freshpipe.protocol.scan.EventSelection;
import io.freshpipe.protocol.scan.ScanQuery;
import java.util.List;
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

  private static void assertScanEnds(DirectedCluster test) {
    SimulatedClient client = test.connectClient();
    byte[] query = encodeQuery(test.timeline.getWallMillis());
    CompletableFuture<Response> page = new CompletableFuture<>();
    client.runOnLoop(
        () ->
            client.getCore().openScan(new PartitionKeys(0, 2), query, new byte[0]).fetchPage(page));
    test.timeline.runFor(3 * SECOND);
    assertThat(page.getNow(null)).isInstanceOf(Response.ScanPage.class);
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
