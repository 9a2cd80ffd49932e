package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.WriteResult;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.report.NodeReport;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ViewState;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A dropped version's features leave their groups in the background. */
final class RegroupingTest {
  private DirectedCluster test;
  private SimulatedClient client;
  private long eventCount;
  private String window = "5m";

  @AfterEach
  void stopCluster() {
    test.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void usedFeaturesMoveToOneGroupWhileEveryReadIsFresh(int indexNodeCount) {
    startRegrouping(indexNodeCount);

    checkReadsUntil(() -> getCatalog().regrouping() == null);
    checkReadsFor(SECOND);

    assertThat(getCatalog().findView("card", 2).listGroupIds()).containsExactly(2, 3);
    assertThat(getCatalog().findGroup(3).definition().features()).hasSize(2);
    assertThat(getMachine().getProcess().getNode().collectMetrics().report().views())
        .extracting(NodeReport.View::viewId)
        .containsExactly(2, 3);
  }

  @Test
  void oldGroupsStayUntilAStoppedNodeHasTheNewOne() {
    startRegrouping(0);
    getMachine().killProcess();
    test.timeline.runFor(10 * SECOND);

    assertThat(getCatalog().regrouping().built()).isTrue();

    getMachine().startProcess();
    test.waitUntil(() -> getCatalog().regrouping() == null);
    checkReadsFor(SECOND);
    assertThat(getCatalog().groups())
        .extracting(group -> group.definition().id())
        .containsExactly(2, 3);
  }

  @Test
  void versionThatReusesAnOmittedFeatureCancelsTheRegrouping() {
    startRegrouping(0);
    getMachine().killProcess();

    applyVersion(3, "max", "count", "sum", "min");

    assertThat(getCatalog().findView("card", 3).state()).isEqualTo(ViewState.READY);
    assertThat(getCatalog().regrouping()).isNull();
    assertThat(getCatalog().groups()).hasSize(2);
  }

  @Test
  void restartsDoNotExtendTheDelay() {
    // The delay is 1 h / 360, times two used features.
    window = "1h";
    dropFeature(0);
    long startNanos = test.timeline.getNowNanos();

    for (int round = 0; round < 2; round++) {
      test.timeline.runFor(6 * SECOND);
      test.cluster.getMachines().forEach(SimulatedMachine::killProcess);
      test.cluster.getMachines().forEach(SimulatedMachine::startProcess);
    }
    test.waitUntil(() -> getCatalog().regrouping() != null);

    assertThat(test.timeline.getNowNanos() - startNanos).isBetween(19 * SECOND, 22 * SECOND);
  }

  private void startRegrouping(int indexNodeCount) {
    dropFeature(indexNodeCount);
    test.waitUntil(() -> getCatalog().regrouping() != null);
  }

  private void dropFeature(int indexNodeCount) {
    test =
        new DirectedCluster(
            new SimulatedCluster.Shape(
                3,
                indexNodeCount,
                2,
                MILLISECOND,
                1L << 30,
                1L << 30,
                3_600_000,
                LogTuning.DEFAULT));
    test.applyPipeline(
        1,
        "streams: {payments: {retention: 2h, fields: {card: string, amount: long}, keys: {card: card}}}");
    // A feature is reused only under the same retention horizon.
    test.waitUntil(() -> getCatalog().findStream("payments").retentionHorizon() > 0);
    applyVersion(1, "max", "count", "sum");
    client = test.connectClient();
    checkReadsFor(SECOND);
    applyVersion(2, "min", "sum", "count");
    test.runCommand(1, new AdminCommand.Promote("card", 2, true));
    test.runCommand(1, new AdminCommand.Drop("card", 1));
    assertThat(getCatalog().findView("card", 2).listGroupIds()).containsExactly(1, 2);
  }

  private void applyVersion(int version, String... functions) {
    test.applyPipeline(
        1,
        "views: {card: {version: %d, entity: card, features: {%s}}}"
            .formatted(
                version,
                Stream.of(functions)
                    .map(
                        function ->
                            "amount_%1$s: {stream: payments, function: %1$s, value: amount, window: %2$s}"
                                .formatted(function, window))
                    .collect(Collectors.joining(", "))));
    test.waitUntilReady("card", version);
  }

  private void checkReadsFor(long durationNanos) {
    long endNanos = test.timeline.getNowNanos() + durationNanos;
    checkReadsUntil(() -> test.timeline.getNowNanos() > endNanos);
  }

  private void checkReadsUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      assertThat(++eventCount).isLessThan(5000);
      Map<String, ?> event =
          Map.of(
              "event_id",
              "e" + eventCount,
              "event_time",
              test.timeline.getWallMillis(),
              "card",
              "c",
              "amount",
              3);
      assertThat(test.writeEvents(client, "payments", List.of(event)))
          .allMatch(WriteResult::isAcknowledged);
      ReadResult result = test.readKey(client, new KeyRead("card", Catalog.ACTIVE_VERSION, "c"));
      assertThat(result.status()).as(result.error()).isEqualTo(ReadStatus.FRESH);
      assertThat(result.features().getValues())
          .containsEntry("amount_count", eventCount)
          .containsEntry("amount_sum", 3 * eventCount);
    }
  }

  private Catalog getCatalog() {
    return test.cluster.getNewestMetadata().catalog();
  }

  private SimulatedMachine getMachine() {
    return test.cluster.getMachines().getLast();
  }
}
