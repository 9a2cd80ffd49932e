package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.controller.UnmigratedMetadata;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.storage.migration.CatalogMigration;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node's first start after an upgrade to 0.3.0, in a cluster that has an inactive version. */
class PendingCatalogMigrationTest {
  private static final int REPLICA_NODE_ID = 3;
  private static final int INDEX_NODE_ID = 4;
  private static final SimulatedCluster.Shape SHAPE =
      new SimulatedCluster.Shape(
          3, 2, 1, MILLISECOND, 1L << 30, 1L << 30, 3_600_000, LogTuning.DEFAULT);
  private static final String PIPELINE =
      """
      streams:
        payments: {retention: 35d, fields: {card: string}, keys: {card: card}}
      views:
        card:
          version: VERSION
          entity: card
          features:
            payment_count: {stream: payments, function: count, window: VERSIONd}
      """;

  @ParameterizedTest
  @ValueSource(ints = {REPLICA_NODE_ID, INDEX_NODE_ID})
  void nodeIsUnreadyUntilItsCatalogIsMigrated(int nodeId) throws IOException {
    try (DirectedCluster directed = new DirectedCluster(SHAPE)) {
      applyVersion(directed, 1);
      applyVersion(directed, 2);
      directed.timeline.runFor(5 * SECOND);
      SimulatedMachine machine = directed.cluster.getMachines().get(nodeId - 1);
      machine.killProcess();
      UnmigratedMetadata.removeLegacyOrders(machine.openFiles());

      machine.startProcess();
      directed.timeline.runFor(5 * SECOND);

      SimulatedNode node = machine.getProcess().getNode();
      assertThat(node.getMetadata().catalog()).matches(CatalogMigration::isPending);
      assertThat(node.findUnreadyReason()).contains("its views");
      Request read = new Request.Read(1, 0, "card", 2, new byte[] {'c'}, 0, false, 0);
      assertThat(directed.sendRequest(nodeId, read)).isNotInstanceOf(Response.Context.class);

      // Like the migration, a new field sends the stream to every node.
      directed.applyPipeline(
          1, PIPELINE.replace("VERSION", "3").replace("card: string", "card: string, fee: long"));

      directed.waitUntil(() -> node.findUnreadyReason() == null);
      assertThat(directed.sendRequest(nodeId, read)).isInstanceOf(Response.Context.class);
    }
  }

  private static void applyVersion(DirectedCluster directed, int version) {
    directed.applyPipeline(1, PIPELINE.replace("VERSION", Integer.toString(version)));
    directed.waitUntilReady("card", version);
  }
}
