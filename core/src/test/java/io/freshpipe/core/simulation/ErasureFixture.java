package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.RejectedRecordEncoder;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.routing.RoutingCore;
import io.freshpipe.core.base.runtime.ObjectStorage;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.operations.backup.RestorePoint;
import io.freshpipe.protocol.catalog.Erasure;
import io.freshpipe.protocol.catalog.Erasures;
import io.freshpipe.protocol.rejected.RejectedRecord;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;

/** A simulated cluster with an object store, in which two cards pay one merchant. */
final class ErasureFixture implements AutoCloseable {
  static final String CARD = "4111-forgotten-card";
  static final String OTHER_CARD = "5500-other-card";
  static final int PARTITION_COUNT = 2;
  private static final String PIPELINE =
      """
      streams:
        payments:
          retention: 35d
          fields: {card: string, merchant: long, amount: long}
          keys: {card: card, merchant: merchant}
      views:
        cards: {version: 1, entity: card, features: {total: {stream: payments, function: sum, value: amount, window: 7d}}}
        merchants:
          version: 1
          entity: merchant
          features:
            total: {stream: payments, function: sum, value: amount, window: 7d}
            cards: {stream: payments, function: count_distinct, value: card, window: 7d}
            last_card: {stream: payments, function: last, value: card}
      """;

  final DirectedCluster test;
  SimulatedClient client;
  private final SplittableRandom random;

  ErasureFixture(long seed, int indexNodeCount, ObjectStorage storage, RestorePoint point) {
    this(seed, 3, indexNodeCount, 3_600_000, storage, point);
  }

  ErasureFixture(
      long seed,
      int nodeCount,
      int indexNodeCount,
      long replacementDelayMillis,
      ObjectStorage storage,
      RestorePoint point) {
    this(seed, nodeCount, indexNodeCount, replacementDelayMillis, 1000, storage, point, _ -> {});
  }

  ErasureFixture(
      long seed,
      int nodeCount,
      int indexNodeCount,
      long replacementDelayMillis,
      long sealBytes,
      ObjectStorage storage,
      RestorePoint point,
      Consumer<SimulatedProcess> onStart) {
    random = new SplittableRandom(seed);
    SimulatedCluster.Shape shape =
        new SimulatedCluster.Shape(
            nodeCount,
            indexNodeCount,
            PARTITION_COUNT,
            MILLISECOND,
            1L << 30,
            1L << 30,
            replacementDelayMillis,
            new LogTuning(sealBytes, 30 * SECOND, 5));
    test =
        new DirectedCluster(
            new SimulatedCluster(
                random.split(),
                shape,
                IntUnaryOperator.identity(),
                _ -> (int) (seed % 3),
                storage,
                point));
    test.cluster.getMachines().forEach(machine -> onStart.accept(machine.getProcess()));
    if (point == null) {
      test.applyPipeline(1, PIPELINE);
    }
    runSeconds(10);
    client = test.connectClient();
  }

  void reconnectClient() {
    client = test.connectClient();
  }

  void runSeconds(long count) {
    test.timeline.runFor(count * SECOND);
  }

  /** Writes {@code count} payments of 10 for each card, and returns them. */
  List<Map<String, Object>> writePayments(int count) {
    List<Map<String, Object>> written = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      for (String card : List.of(OTHER_CARD, CARD)) {
        written.add(
            Map.of(
                "event_id",
                "e" + random.nextLong(),
                "event_time",
                test.timeline.getWallMillis(),
                "card",
                card,
                "merchant",
                7L,
                "amount",
                10L));
        assertThat(test.writeEvents(client, "payments", List.of(written.getLast())))
            .allMatch(WriteResult::isAcknowledged);
        test.timeline.runFor(50 * MILLISECOND);
      }
    }
    return written;
  }

  void writeInvalidRecords(String... values) {
    RoutingCore core = client.getCore();
    List<EncodedEvent> events =
        new RejectedRecordEncoder(
                core.getEncoder(), core.getRoutingTable().catalog().findStream("payments"), 0)
            .encodeRecords(
                Arrays.stream(values)
                    .map(
                        value ->
                            new RejectedRecord(
                                random.nextLong(),
                                "client",
                                "reason",
                                value.getBytes(StandardCharsets.UTF_8)))
                    .toList(),
                test.timeline.getWallMillis());
    List<WriteResult> results = new ArrayList<>();
    client.runOnLoop(() -> core.write(events, WriteOptions.DEFAULT, results::addAll));
    runSeconds(2);
    assertThat(results).hasSameSizeAs(events).allMatch(WriteResult::isAcknowledged);
  }

  void eraseKey(String entity, String key, boolean isUrgent, String... furtherKeys) {
    AdminResult result =
        test.runCommand(
            1,
            new AdminCommand.Erase(
                entity, key, isUrgent, random.nextLong(), random.nextLong(), List.of(furtherKeys)));
    assertThat(result.status()).as(result.message()).isEqualTo(AdminResult.Status.OK);
    test.timeline.runFor(2 * Erasure.TIME_MARGIN_MILLIS * MILLISECOND);
  }

  /** Completes a batch, so that the next one waits for a day. */
  void postponeBatches() {
    eraseKey("card", "unknown", false);
    waitUntilComplete();
  }

  Erasures getErasures() {
    return test.cluster.getNewestMetadata().catalog().getErasures();
  }

  boolean isComplete() {
    return getErasures().progress().purgedId() == getErasures().lastId();
  }

  void waitUntilComplete() {
    test.timeline.runUntil(this::isComplete, 300 * SECOND, 10 * MILLISECOND);
    assertThat(isComplete()).as("%s", getErasures().progress()).isTrue();
  }

  Object readFeature(String view, String key, String feature) {
    ReadResult result = test.readKey(client, new KeyRead(view, 1, key));
    assertThat(result.status()).as("%s", result).isEqualTo(ReadStatus.FRESH);
    return result.features().getValue(feature);
  }

  void assertPaymentCounts(long cardCount, long otherCount) {
    assertThat(readFeature("cards", CARD, "total")).isEqualTo(10 * cardCount);
    assertThat(readFeature("cards", OTHER_CARD, "total")).isEqualTo(10 * otherCount);
    assertThat(readFeature("merchants", "7", "total")).isEqualTo(20 * otherCount);
  }

  List<String> findCopies(String key) throws IOException {
    return KeySearch.findCopies(test.cluster, test.cluster.getMachines(), key);
  }

  @Override
  public void close() {
    test.close();
  }
}
