package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.RowEncoder;
import io.freshpipe.client.RowEncoder.TopicOrigin;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.routing.RoutingCore;
import io.freshpipe.core.base.runtime.ObjectStorage;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.core.operations.backup.RestorePoint;
import io.freshpipe.protocol.catalog.Erasure;
import io.freshpipe.protocol.catalog.Erasures;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.IntUnaryOperator;

/** A simulated cluster with an object store and two tables, whose logs are sealed quickly. */
final class TableFixture implements AutoCloseable {
  private static final String PIPELINE =
      """
      tables:
        cards: {key: card, entity: card, fields: {card: string, status: string, score: double}}
        limits: {key: card, entity: card, version_field: revision, fields: {card: string, status: string, revision: long}}
      """;

  final DirectedCluster test;
  final SimulatedClient client;
  private int writeCount;

  /** Creates a new cluster, or with {@code point} a restored one. */
  TableFixture(long seed, ObjectStorage storage, RestorePoint point) {
    SimulatedCluster.Shape shape =
        new SimulatedCluster.Shape(
            3,
            0,
            point == null ? 1 : point.logs().size(),
            MILLISECOND,
            1L << 30,
            1L << 30,
            3_600_000,
            new LogTuning(20_000, 5 * SECOND, 5));
    test =
        new DirectedCluster(
            new SimulatedCluster(
                new SplittableRandom(seed),
                shape,
                IntUnaryOperator.identity(),
                _ -> (int) (seed % 3),
                storage,
                point));
    if (point == null) {
      test.applyPipeline(1, PIPELINE);
    }
    runSeconds(10);
    client = test.connectClient();
  }

  void runSeconds(long count) {
    test.timeline.runFor(count * SECOND);
  }

  RowEncoder createEncoder(String table) {
    RoutingCore core = client.getCore();
    return new RowEncoder(
        core.getEncoder(),
        core.getRoutingTable().catalog().requireTable(table),
        "w" + writeCount++ + "-" + test.getHistoryId().nonce());
  }

  /** Encodes a row of the table cards, or its deletion if {@code status} is null. */
  EncodedEvent encodeCard(String card, String status, TopicOrigin origin) {
    RowEncoder encoder = createEncoder("cards");
    return status == null
        ? encoder.encodeDeletion(card, OptionalLong.empty(), origin)
        : encoder.encodeRow(Map.of("card", card, "status", status), origin);
  }

  /** Encodes a row of the table limits, or its deletion if {@code status} is null. */
  EncodedEvent encodeLimit(String card, String status, long revision) {
    RowEncoder encoder = createEncoder("limits");
    return status == null
        ? encoder.encodeDeletion(card, OptionalLong.of(revision), null)
        : encoder.encodeRow(Map.of("card", card, "status", status, "revision", revision), null);
  }

  List<WriteResult> writeRows(List<EncodedEvent> rows) {
    List<WriteResult> results = new ArrayList<>();
    client.runOnLoop(() -> client.getCore().write(rows, WriteOptions.DEFAULT, results::addAll));
    return awaitAcknowledgments(results);
  }

  /** Loads rows that were encoded when the load began. */
  void loadRows(List<EncodedEvent> rows) {
    List<WriteResult> results = new ArrayList<>();
    client.runOnLoop(
        () -> client.getCore().writeBackfill(rows, WriteOptions.DEFAULT, results::addAll));
    awaitAcknowledgments(results);
  }

  ReadResult readRow(String table, String card) {
    ReadResult result = test.readKey(client, new KeyRead(table, card));
    assertThat(result.status()).as("%s", result).isEqualTo(ReadStatus.FRESH);
    return result;
  }

  /** Returns null exactly if there is no row. */
  String readStatus(String table, String card) {
    ReadResult result = readRow(table, card);
    String status = (String) result.features().getValue("status");
    assertThat(result.exists()).as("%s", result).isEqualTo(status != null);
    return status;
  }

  void eraseCard(String card) {
    AdminResult result = test.runCommand(1, new AdminCommand.Erase("card", card, true, 17, 4711));
    assertThat(result.status()).as(result.message()).isEqualTo(AdminResult.Status.OK);
    test.timeline.runFor(2 * Erasure.TIME_MARGIN_MILLIS * MILLISECOND);
  }

  /** Waits for the batch, which rewrites all history and rebuilds all rows from it. */
  void waitUntilErased() {
    BooleanSupplier isComplete =
        () -> {
          Erasures erasures = test.cluster.getNewestMetadata().catalog().getErasures();
          return erasures.progress().purgedId() == erasures.lastId();
        };
    assertThat(test.timeline.runUntil(isComplete, 300 * SECOND, 10 * MILLISECOND)).isTrue();
  }

  /** Returns the records in the histories of node 1. */
  long countStoredRecords() {
    return NodeInspector.countHistoryRecords(test.cluster.findProcess(1).getNode());
  }

  @Override
  public void close() {
    test.close();
  }

  private List<WriteResult> awaitAcknowledgments(List<WriteResult> results) {
    test.waitUntil(() -> !results.isEmpty());
    assertThat(results).allMatch(WriteResult::isAcknowledged);
    return results;
  }
}
