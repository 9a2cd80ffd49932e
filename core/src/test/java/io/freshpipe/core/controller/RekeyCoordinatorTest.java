package io.freshpipe.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.RecordCodec;
import io.freshpipe.core.compute.pipeline.PipelineCompiler;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.MetadataDelta;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.RekeyProgress;
import io.freshpipe.protocol.catalog.RekeyProgress.Partition;
import io.freshpipe.protocol.catalog.RekeyProgress.Phase;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.StreamSchema.KeyBinding;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RekeyCoordinatorTest {
  /** The stored form of {@link RekeyProgress} at 73fdad9d. */
  record FormerProgress(long startVersion, List<Partition> partitions) {}

  /** The stored form of {@link RekeyProgress}. */
  record StoredProgress(
      long startVersion, List<Partition> partitions, String phase, long phaseVersion) {}

  @Test
  void progressKeepsItsStoredNames() {
    for (String phase : List.of("COPYING", "FENCING", "FINISHING")) {
      assertThat(decodeProgress(StoredProgress.class, new StoredProgress(1, List.of(), phase, 2)))
          .isEqualTo(new RekeyProgress(1, List.of(), Phase.valueOf(phase), 2));
    }
  }

  @Test
  void rekeyWithoutAPhaseStartsAgain() {
    RekeyProgress former =
        decodeProgress(
            FormerProgress.class, new FormerProgress(1, List.of(new Partition(5, 9, 3))));
    Catalog catalog =
        PipelineCompiler.apply(
                Catalog.EMPTY,
                "streams: {payments: {retention: 1d, fields: {card: long, ip: long}, keys: {card: card}}}",
                0)
            .catalog();
    StreamSchema stream = catalog.streams().getFirst();
    List<KeyBinding> keys =
        List.of(stream.keys().getFirst(), new KeyBinding(2, "ip", 1, 7, 0, former));
    ClusterMetadata initial = TestNodes.createMetadata(3, 1, 3, 1);
    ClusterMetadata metadata =
        MetadataDelta.createCatalogDelta(
                initial, catalog.withStreams(List.of(stream.withKeys(keys))), Map.of())
            .applyTo(initial);

    Catalog advanced =
        new RekeyCoordinator(new NodeTracker(metadata, Map.of(), 0)).advanceRekeys(metadata, 8, 0);

    long version = metadata.version() + 1;
    assertThat(advanced.findStream("payments").findKey(2).progress())
        .isEqualTo(
            new RekeyProgress(version, List.of(Partition.UNSTARTED), Phase.COPYING, version));
  }

  private static <T> RekeyProgress decodeProgress(Class<T> type, T stored) {
    return new RecordCodec<>("progress", 1, RekeyProgress.class)
        .decodeValue(new RecordCodec<>("progress", 1, type).encodeValue(stored));
  }
}
