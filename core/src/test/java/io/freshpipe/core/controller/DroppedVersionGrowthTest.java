package io.freshpipe.core.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.core.compute.pipeline.PipelineCompiler;
import io.freshpipe.core.compute.pipeline.VersionReservations;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.MetadataCodec;
import io.freshpipe.core.metadata.cluster.MetadataDelta;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.message.ClusterHistory;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DroppedVersionGrowthTest {
  private static final int MAX_CATALOG_BYTES = 1 << 20;

  @Test
  void catalogStaysWithinItsLimitAfterAThousandDrops() {
    assertThat(measureDeltaBytes(1000)).isLessThan(MAX_CATALOG_BYTES);
  }

  @Test
  void catalogStaysWithinItsLimitAfterFiftyThousandDrops() {
    assertThat(measureDeltaBytes(50_000)).isLessThan(MAX_CATALOG_BYTES);
  }

  @Test
  void mergedNumbersStayReservedAfterEncoding() {
    ClusterMetadata metadata = TestNodes.createMetadata(3, 1, 3, 1);
    Catalog merged = createCatalog(version -> new Catalog.DroppedVersion("cards", version, 1));
    byte[] encoding =
        MetadataCodec.encodeMetadata(
            MetadataDelta.createCatalogDelta(metadata, merged, Map.of()).applyTo(metadata));
    Catalog catalog =
        VersionReservations.mergeOldest(MetadataCodec.decodeMetadata(encoding).catalog());

    for (int version : List.of(10, 11, 3000, 9999)) {
      assertThatThrownBy(() -> applyView(catalog, "cards", version))
          .hasMessageContaining("use 'version: 10000'");
    }
    assertThat(applyView(catalog, "cards", 9).views()).hasSize(1);
    assertThat(applyView(catalog, "cards", 10_000).views()).hasSize(1);
  }

  @Test
  void onlyANewNameIsRefusedAtTheLimitOnNames() {
    String prefix = "v".repeat(120);
    Catalog catalog = createCatalog(index -> new Catalog.DroppedVersion(prefix + index, 1, 1));

    assertThatThrownBy(() -> applyView(catalog, "cards", 1))
        .hasMessageContaining("the limit is 1048576");
    assertThat(applyView(catalog, prefix + 10, 2).views()).hasSize(1);
  }

  private static Catalog createCatalog(IntFunction<Catalog.DroppedVersion> createReservation) {
    return VersionReservations.mergeOldest(
        Catalog.EMPTY.withDroppedVersions(
            IntStream.range(10, 10_000).mapToObj(createReservation).toList()));
  }

  private static Catalog applyView(Catalog catalog, String name, int version) {
    String yaml =
        """
        streams: {payments: {retention: 30d, fields: {card: string}, keys: {card: card}}}
        views:
          %s: {version: %d, entity: card, features: {n: {stream: payments, function: count, window: 1h}}}
        """
            .formatted(name, version);
    return PipelineCompiler.apply(catalog, yaml, 0).catalog();
  }

  /** Returns the size of the message with which a small apply reaches each node. */
  private static int measureDeltaBytes(int dropCount) {
    ClusterMetadata metadata = TestNodes.createMetadata(3, 1, 3, 1);
    Catalog catalog =
        metadata
            .catalog()
            .withDroppedVersions(
                IntStream.rangeClosed(1, dropCount)
                    .mapToObj(
                        version -> new Catalog.DroppedVersion("card_activity", version, version))
                    .toList());
    ClusterMetadata base =
        MetadataDelta.createCatalogDelta(metadata, catalog, Map.of()).applyTo(metadata);
    MetadataDelta delta =
        CommandEffect.evaluateCommand(
                new AdminCommand.Apply(
                    "streams: {payments: {retention: 30d, fields: {card: string}, keys: {card: card}}}",
                    0),
                base,
                1)
            .toDelta(1, base, 0);
    return ControlMessageCodec.encodeEnvelope(
            new ControlMessage.Envelope(
                TestNodes.CLUSTER_ID,
                0,
                new ControlMessage.Deltas(List.of(delta), ClusterHistory.INITIAL)))
        .length;
  }
}
