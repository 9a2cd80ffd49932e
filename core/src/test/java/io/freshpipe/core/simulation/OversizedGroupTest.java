package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.WriteResult;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.protocol.catalog.Catalog;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The assignment of features to groups neither creates an oversized row nor prolongs one. */
class OversizedGroupTest {
  private static final String COUNT = "count: {stream: payments, function: count, window: 5m}";

  /** A row's limit is 1 MiB. */
  @AutoClose private final DirectedCluster fixture = new DirectedCluster(3, 1, 32 << 20);

  private SimulatedClient client;

  @BeforeEach
  void applyFirstVersion() {
    fixture.applyPipeline(
        1,
        "streams: {payments: {retention: 2h, fields: {card: string, note: string}, keys: {card: card}}}");
    // A feature is reused only under the same retention horizon.
    fixture.waitUntil(() -> getCatalog().findStream("payments").retentionHorizon() > 0);
    applyVersion(1, COUNT, defineFeature("max", "1s"));
    client = fixture.connectClient();
  }

  @Test
  void regroupingKeepsLargeRowsReadable() {
    applyVersion(2, defineFeature("max", "1s"), defineFeature("min", "1s"));
    writeNotes(100);
    fixture.runCommand(1, new AdminCommand.Promote("card", 2, true));
    fixture.runCommand(1, new AdminCommand.Drop("card", 1));
    assertThat(getCatalog().findView("card", 2).listGroupIds()).containsExactly(1, 2);

    fixture.waitUntil(() -> getCatalog().findGroup(1) == null);
    fixture.timeline.runFor(SECOND);

    assertThat(readVersion(2).status()).isEqualTo(ReadStatus.FRESH);
  }

  @Test
  void versionWithoutTheOversizedFeatureDoesNotReuseItsGroup() {
    writeNotes(280);
    assertThat(readVersion(1).error()).contains("has exceeded the limit");
    fixture.timeline.runFor(SECOND);

    applyVersion(2, COUNT, defineFeature("max", "1m"));

    assertThat(readVersion(2).status()).isEqualTo(ReadStatus.FRESH);
    assertThat(readVersion(2).features().getValues()).containsEntry("count", 280L);
  }

  @Test
  void replicaThatNeverHadTheOversizedRowAnswersForTheOthers() {
    SimulatedMachine machine = fixture.cluster.getMachines().getLast();
    machine.killProcess();
    writeNotes(280);
    for (int round = 0; round < 70; round++) {
      assertThat(readVersion(1).error()).contains("has exceeded the limit");
      fixture.timeline.runFor(5 * SECOND);
    }
    writeNotes(1);

    machine.startProcess();
    fixture.timeline.runFor(20 * SECOND);

    for (int round = 0; round < 10; round++) {
      client = fixture.connectClient();
      assertThat(readVersion(1).features().getValues()).containsEntry("count", 1L);
    }
  }

  private static String defineFeature(String function, String resolution) {
    return "%1$s: {stream: payments, function: %1$s, value: note, window: 5m, resolution: %2$s}"
        .formatted(function, resolution);
  }

  private void applyVersion(int version, String... features) {
    fixture.applyPipeline(
        1,
        "views: {card: {version: %d, entity: card, features: {%s}}}"
            .formatted(version, String.join(", ", features)));
    fixture.waitUntilReady("card", version);
  }

  /** Writes 8,000 bytes for each of the last {@code secondCount} seconds. */
  private void writeNotes(int secondCount) {
    long nowMillis = fixture.timeline.getWallMillis();
    for (int i = 0; i < secondCount; i++) {
      Map<String, ?> event =
          Map.of(
              "event_id",
              i,
              "event_time",
              nowMillis - 1000L * i,
              "card",
              "c",
              "note",
              "x".repeat(8000));
      assertThat(fixture.writeEvents(client, "payments", List.of(event)))
          .allMatch(WriteResult::isAcknowledged);
    }
  }

  private ReadResult readVersion(int version) {
    return fixture.readKey(client, new KeyRead("card", version, "c"));
  }

  private Catalog getCatalog() {
    return fixture.cluster.getNewestMetadata().catalog();
  }
}
