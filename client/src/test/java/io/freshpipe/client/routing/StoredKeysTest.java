package io.freshpipe.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadCause;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.FeatureFunction;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewState;
import io.freshpipe.protocol.message.RoutingTable;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoredKeysTest {
  private final FakeCluster cluster = new FakeCluster();

  @ParameterizedTest
  @CsvSource({"LONG, 000123, 123", "LONG, +5.0, 5", "LONG, 1.5, 1.5", "STRING, 000123, 000123"})
  void readUsesTheKeyThatAWriteStores(FieldType type, String key, String expectedKey) {
    assertThat(readKey(key, type).key()).isEqualTo(key);
    assertThat(cluster.getNode(1).reads.get(0).key())
        .asString(StandardCharsets.UTF_8)
        .isEqualTo(expectedKey);
  }

  @Test
  void keyThatTheStreamsStoreDifferentlyIsRefused() {
    assertThat(readKey("007", FieldType.LONG, FieldType.STRING).cause())
        .isEqualTo(ReadCause.INVALID_REQUEST);
  }

  /** Reads a view with a stream for each of {@code keyTypes}. */
  private ReadResult readKey(String key, FieldType... keyTypes) {
    List<StreamSchema> streams = new ArrayList<>();
    List<ViewDefinition.Feature> features = new ArrayList<>();
    for (FieldType type : keyTypes) {
      int id = streams.size() + 1;
      streams.add(
          new StreamSchema(
              id,
              "s" + id,
              1000,
              List.of(new StreamSchema.Field("id", type)),
              List.of(new StreamSchema.KeyBinding(1, "card", 0)),
              "event_id",
              "event_time",
              List.of()));
      features.add(
          new ViewDefinition.Feature("f" + id, id, FeatureFunction.COUNT, null, null, 1000, 1, 0));
    }
    ViewDefinition view = new ViewDefinition(1, "cards", 1, 1, "card", features, List.of());
    cluster.table =
        new RoutingTable(
            2,
            cluster.table.nodes(),
            cluster.table.replicas(),
            new Catalog(streams, List.of(new ViewEntry(view, ViewState.READY, true, 0, null)), 2));
    cluster.runFor(6000);
    DecisionContext context =
        cluster.awaitResult(
            1000,
            callback ->
                cluster.core.read(
                    List.of(new KeyRead("cards", key)), ReadOptions.DEFAULT, callback));
    return context.results().get(0);
  }
}
