package io.freshpipe.core.metadata.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.RecordCodec;
import io.freshpipe.core.controller.PeerGate;
import io.freshpipe.core.controller.TestNodes;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.message.ClusterHistory;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Metadata from before release 0.3.0 keeps the evidence of a missed restore. */
class SkippedVersionsTest {
  private final ClusterMetadata initial = TestNodes.createMetadata(3, 3, 1, 1);

  record ReleasedMetadata(
      long version,
      String clusterId,
      List<NodeEntry> nodes,
      Placement metadataPlacement,
      List<Placement> partitions,
      Catalog catalog,
      List<SkippedVersions> versionGaps) {}

  @Test
  void storedRangeAndItsLoggedDeltaGiveTheSameHistory() {
    MetadataDelta delta =
        new MetadataDelta(
            2, List.of(), Map.of(), null, Map.of(), null, 0, 98, 0, null, Map.of(), null, null);

    assertThat(delta.applyTo(initial).history())
        .isEqualTo(decodeMetadata(100).history())
        .isNotEqualTo(ClusterHistory.INITIAL);
  }

  @Test
  void nodeWithASkippedVersionStaysRefused() {
    PeerGate gate = new PeerGate(initial.nodes().getFirst().info(), 0);
    gate.applyMetadata(decodeMetadata(100));

    assertThat(gate.admitFrame(2, decodeMetadata(50).createStamp(NodeRole.REPLICA, false)))
        .isFalse();
    assertThat(gate.admitFrame(3, initial.createStamp(NodeRole.REPLICA, false))).isTrue();
  }

  private ClusterMetadata decodeMetadata(long version) {
    return MetadataCodec.decodeMetadata(
        new RecordCodec<>("metadata", 2, ReleasedMetadata.class)
            .encodeValue(
                new ReleasedMetadata(
                    version,
                    initial.clusterId(),
                    initial.nodes(),
                    initial.metadataPlacement(),
                    initial.partitions(),
                    initial.catalog(),
                    List.of(new SkippedVersions(2, version - 1)))));
  }
}
