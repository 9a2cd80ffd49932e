package io.freshpipe.core.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.catalog.Catalog;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class DroppedVersionGrowthTest {
  private static final int MAX_CATALOG_BYTES = 1 << 20;

  @Test
  void catalogStaysWithinItsLimitAfterAThousandDrops() {
    assertThat(measureDeltaBytes(1000)).isLessThan(MAX_CATALOG_BYTES);
  }

  @Test
  @ExpectedToFail(
      value = "Reservations of version numbers never expire, and no limit counts them",
      withExceptions = AssertionError.class)
  void catalogStaysWithinItsLimitAfterFiftyThousandDrops() {
    assertThat(measureDeltaBytes(50_000)).isLessThan(MAX_CATALOG_BYTES);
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
    MetadataDelta delta =
        CommandEffect.evaluateCommand(
                new AdminCommand.Apply(
                    "streams: {payments: {retention: 30d, fields: {card: string}, keys: {card: card}}}",
                    0),
                new MetadataDelta(
                        metadata.version() + 1, List.of(), Map.of(), catalog, Map.of(), null)
                    .applyTo(metadata),
                1)
            .toDelta(1, metadata.version() + 2, 0);
    return ControlMessageCodec.encodeEnvelope(
            new ControlMessage.Envelope(
                TestNodes.CLUSTER_ID, 0, new ControlMessage.Deltas(List.of(delta))))
        .length;
  }
}
