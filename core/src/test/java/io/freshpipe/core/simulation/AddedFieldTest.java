package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.protocol.catalog.StreamSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A past answer must know whether an event's null in an added field is the producer's. */
class AddedFieldTest {
  private static final String STREAM =
      "streams: {payments: {retention: 1d, fields: {card: string%s}, keys: {card: card}}}\n";
  private static final String VIEW =
      "views: {cards: {version: 1, entity: card, features: {scored: {stream: payments, function: count, where: score IS NOT NULL, window: 1h}}}}";

  @AutoClose private final DirectedCluster nodes = new DirectedCluster(3, 1);
  private final List<WriteResult> results = new ArrayList<>();
  private boolean isWriting = true;

  @Test
  void eventThatLostTheFieldDuringItsApplyPrecedesItsPropagation() {
    nodes.applyPipeline(1, STREAM.formatted(""));
    SimulatedClient client = nodes.connectClient();
    client.runOnLoop(() -> writeNextEvent(client));
    nodes.timeline.runFor(100 * MILLISECOND);

    nodes.applyPipeline(1, STREAM.formatted(", score: long") + VIEW);
    nodes.timeline.runFor(2 * SECOND);
    isWriting = false;
    nodes.waitUntilReady("cards", 1);
    nodes.timeline.runFor(SECOND);

    long scoredCount =
        (Long)
            nodes.readKey(client, new KeyRead("cards", "c")).features().getValues().get("scored");
    WriteResult lastWithoutField = results.get(results.size() - (int) scoredCount - 1);
    StreamSchema.Field field =
        nodes.cluster.getNewestMetadata().catalog().findStream("payments").fields().getLast();
    assertThat(results).allMatch(WriteResult::isAcknowledged);
    assertThat(lastWithoutField.sourceTime()).isGreaterThanOrEqualTo(field.addedTime());
    assertThat(field.isStoredAt(lastWithoutField.sourceTime())).isFalse();
    assertThat(field.isStoredAt(results.getLast().sourceTime())).isTrue();
  }

  @Test
  void fieldPropagatesWhileOneReplicaIsDown() {
    nodes.applyPipeline(1, STREAM.formatted(""));
    nodes.cluster.getMachines().getLast().killProcess();
    nodes.timeline.runFor(5 * SECOND);

    nodes.applyPipeline(1, STREAM.formatted(", score: long"));
    nodes.timeline.runFor(2 * SECOND);

    StreamSchema stream = nodes.cluster.getNewestMetadata().catalog().findStream("payments");
    assertThat(stream.fields().getLast().isStoredAt(nodes.timeline.getWallMillis())).isTrue();
  }

  private void writeNextEvent(SimulatedClient client) {
    Map<String, Object> event =
        Map.of(
            "event_id",
            "e-" + results.size(),
            "event_time",
            nodes.timeline.getWallMillis(),
            "card",
            "c",
            "score",
            90);
    client
        .getCore()
        .write(
            List.of(client.getCore().getEncoder().encode("payments", event)),
            WriteOptions.DEFAULT,
            written -> {
              results.addAll(written);
              if (isWriting) {
                writeNextEvent(client);
              }
            });
  }
}
