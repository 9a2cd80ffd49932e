package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Rows with one id in one second. See
 * journal/bugs/duplicates-and-order/whole-second-hides-reused-id.md.
 */
class WholeSecondIdTest {
  @AutoClose
  private final DirectedCluster nodes =
      new DirectedCluster(SimulatedCluster.Shape.SINGLE_PARTITION);

  private static final class DroppedEventError extends AssertionError {
    private static final long serialVersionUID = 1;
  }

  @Test
  @ExpectedToFail(
      value = "The rows have the same bytes as a truncated and an exact export of one event",
      withExceptions = DroppedEventError.class)
  void eventAfterOneOnTheWholeSecondIsAccepted() {
    if (importTwoRows().status() != WriteStatus.ACCEPTED) {
      throw new DroppedEventError();
    }
  }

  @Test
  void exactExportOfATruncatedRowIsReportedIfAFieldDiffers() {
    WriteResult result = importTwoRows();

    assertThat(result.status()).isEqualTo(WriteStatus.DUPLICATE);
    assertThat(result.conflict()).isTrue();
  }

  /** Returns the result of the second row. */
  private WriteResult importTwoRows() {
    nodes.applyPipeline(
        1,
        "streams: {orders: {retention: 1h, fields: {step: long, card: string}, keys: {card: card}}}");
    SimulatedClient client = nodes.connectClient();
    long secondStart = nodes.timeline.getWallMillis() / 1000 * 1000 - 5000;
    List<WriteResult> results = new ArrayList<>();
    for (int step = 0; step < 2; step++) {
      Map<String, Object> event =
          Map.of(
              "event_id",
              "o-1",
              "event_time",
              secondStart + 100L * step,
              "card",
              "c",
              "step",
              step);
      var row = client.getCore().getEncoder().encode("orders", event);
      results.clear();
      client.runOnLoop(
          () ->
              client.getCore().writeBackfill(List.of(row), WriteOptions.DEFAULT, results::addAll));
      nodes.waitUntil(() -> !results.isEmpty());
      assertThat(results).allMatch(WriteResult::isAcknowledged);
    }
    return results.getFirst();
  }
}
