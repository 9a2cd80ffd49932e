package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.Features;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.WriteResult;
import io.freshpipe.protocol.PartitionKeys;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.scan.EventSelection;
import io.freshpipe.protocol.scan.ScanQuery;
import io.freshpipe.protocol.scan.ScanRow;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A version adds a windowless {@code last}, after some rows' events have expired. */
class ExpiredValueTest {
  private static final long RETENTION_MILLIS = 86_400_000;
  private static final String PIPELINE =
      """
      streams:
        merchants: {retention: 1d, fields: {id: string, mcc: string, tier: long}, keys: {merchant: id}}
      views:
        merchants:
          version: %d
          entity: merchant
          features:
            mcc: {stream: merchants, function: last, value: mcc}
            %s
      """;
  private static final String NEW_FEATURES =
      "tier: {stream: merchants, function: last, value: tier}\n    derived: {is_risky: tier > 2}";

  @AutoClose private final DirectedCluster test = new DirectedCluster(3, 1);
  private final SimulatedClient client = test.connectClient();

  @BeforeEach
  void addFeatureAfterAnExpiry() {
    test.applyPipeline(1, PIPELINE.formatted(1, ""));
    test.waitUntilReady("merchants", 1);
    writeRow("expired", RETENTION_MILLIS - 5000, Map.of("mcc", "5411", "tier", 3));
    writeRow("renewed", RETENTION_MILLIS - 5000, Map.of("mcc", "5411", "tier", 3));
    writeRow("renewed", 0, Map.of("tier", 1));
    writeRow("recent", 0, Map.of("mcc", "5411"));
    test.timeline.runFor(10 * SECOND);
    test.applyPipeline(1, PIPELINE.formatted(2, NEW_FEATURES));
    test.waitUntilReady("merchants", 2);
  }

  @Test
  void readMarksTheFeatureOnlyIfAnotherProvesAnExpiredEvent() {
    assertThat(readFeatures("expired").getValue("mcc")).isEqualTo("5411");
    assertThat(readFeatures("expired").getIncompleteFeatures()).containsExactly("tier", "is_risky");
    for (String key : List.of("renewed", "recent", "absent")) {
      assertThat(readFeatures(key).getIncompleteFeatures()).as(key).isEmpty();
    }
  }

  @Test
  void trainingRowHasTheMarkOfItsDecision() {
    writeRow("expired", 0, Map.of("mcc", "7995"));
    ViewDefinition view =
        test.cluster.getNewestMetadata().catalog().requireReadyView("merchants", 2);
    ScanQuery query =
        new ScanQuery(
            ScanQuery.Kind.ARRIVAL_CONTEXTS,
            view.entityId(),
            List.of(view.id()),
            new EventSelection(1, test.timeline.getWallMillis() - 5000, Long.MAX_VALUE),
            List.of());
    CompletableFuture<Response> page = new CompletableFuture<>();
    client.runOnLoop(
        () ->
            client
                .getCore()
                .openScan(new PartitionKeys(0, 1), query.encode(), new byte[0])
                .fetchPage(page));
    test.waitUntil(page::isDone);

    assertThat(ScanRow.decodeRows(((Response.ScanPage) page.join()).rows()))
        .map(row -> new Features(view, row.answers().getFirst().features()).getIncompleteFeatures())
        .containsExactly(List.of("tier", "is_risky"));
  }

  private Features readFeatures(String key) {
    return test.readKey(client, new KeyRead("merchants", 2, key)).features();
  }

  private void writeRow(String key, long ageMillis, Map<String, ?> fields) {
    Map<String, Object> event = new HashMap<>(fields);
    long eventTime = test.timeline.getWallMillis() - ageMillis;
    event.putAll(Map.of("event_id", key + eventTime, "event_time", eventTime, "id", key));
    assertThat(test.writeEvents(client, "merchants", List.of(event)))
        .allMatch(WriteResult::isAcknowledged);
  }
}
