package io.freshpipe.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.MetadataDelta;
import io.freshpipe.core.metadata.cluster.Placement;
import io.freshpipe.core.metadata.cluster.RoutingUpdates;
import io.freshpipe.core.metadata.report.ClusterStatus;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.RoutingCodec;
import io.freshpipe.protocol.message.RoutingTable;
import io.freshpipe.protocol.message.Stage;
import io.freshpipe.protocol.message.WireCodec;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MetadataUpdateTest {
  @Test
  void oneMoveSendsAClientFewBytesAtAnyClusterSize() {
    ClusterMetadata base = TestNodes.createMetadata(1000, 20_000, 1000, 3);
    Placement moved = base.getPlacement(7).withTarget(List.of(8, 9, 500), 2);
    ClusterMetadata target =
        new MetadataDelta(2, List.of(), Map.of(7, moved), null, Map.of(), null).applyTo(base);

    assertThat(encodeDelta(base, target)).hasSizeLessThan(100);
    assertDeltaGivesTable(base, target);
  }

  @Test
  void deltaBetweenAnyTwoVersionsGivesTheFullTable() {
    TestCluster cluster = new TestCluster(4, 8, 1);
    cluster.runCommand(cluster.getLeader(), AdminCommandTest.createApply(1));
    cluster.runCommand(cluster.getLeader(), AdminCommandTest.createApply(2));
    cluster.startEmptyNode(TestNodes.createNode(5, "machine-5", "zone-5"), TestNodes.CLUSTER_ID);
    cluster.runCommand(
        cluster.getLeader(), new AdminCommand.Drain(cluster.getNonMember().getNodeId() - 1));
    String viewName = cluster.getMetadata().catalog().views().getFirst().definition().name();
    cluster.runCommand(cluster.getLeader(), new AdminCommand.Drop(viewName, 2));
    cluster.runFor(5000);

    assertThat(cluster.getMetadata().catalog().views()).hasSize(1);
    assertThat(cluster.getMetadata().getAddresses()).hasSize(4);
    for (ClusterMetadata base : cluster.metadataByVersion.values()) {
      cluster.metadataByVersion.values().stream()
          .filter(target -> target.version() > base.version())
          .forEach(target -> assertDeltaGivesTable(base, target));
    }
  }

  private static void assertDeltaGivesTable(ClusterMetadata base, ClusterMetadata target) {
    var routing =
        (Response.Routing) WireCodec.readResponse(new ByteReader(encodeDelta(base, target)));
    assertThat(routing.delta().applyTo(transmitTable(base))).isEqualTo(transmitTable(target));
  }

  private static byte[] encodeDelta(ClusterMetadata base, ClusterMetadata target) {
    ByteWriter writer = new ByteWriter();
    WireCodec.writeResponse(
        new Response.Routing(1, 0, null, true, new RoutingUpdates().getDelta(base, target)),
        writer);
    return writer.toByteArray();
  }

  private static RoutingTable transmitTable(ClusterMetadata metadata) {
    ByteWriter writer = new ByteWriter();
    RoutingCodec.writeRoutingTable(metadata.toRoutingTable(), writer);
    return RoutingCodec.readRoutingTable(new ByteReader(writer.toByteArray()));
  }

  @Test
  void condensedStatusKeepsTheWorstPartitionOfEachRange() {
    List<ClusterStatus.Partition> partitions =
        IntStream.range(0, 20_000)
            .mapToObj(
                id ->
                    new ClusterStatus.Partition(
                        id,
                        1,
                        List.of(1, 2, 3),
                        List.of(),
                        List.of(),
                        3,
                        id == 12_345 ? 3000 : 20,
                        1,
                        Stage.LOG,
                        id == 7 ? "blocked" : null,
                        List.of()))
            .toList();

    assertThat(
            new ClusterStatus.Topology(List.of(), partitions, List.of())
                .selectDetail(ClusterStatus.Detail.CONDENSED)
                .partitions())
        .hasSize(1000)
        .extracting(ClusterStatus.Partition::id)
        .contains(7, 12_345);
  }
}
