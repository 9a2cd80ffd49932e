package io.freshpipe.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.Fixtures;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.protocol.catalog.FeatureFunction;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewState;
import io.freshpipe.protocol.message.RoutingTable;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** The fake nodes ignore a read's other views, as those of release 0.4.0 do. */
class IgnoredSharedReadTest {
  private final FakeCluster cluster = new FakeCluster();

  @Test
  void decisionReadsSeparatelyAndLaterOnesDoSoAtOnce() {
    cluster.table = createTable();
    // An answer makes the client fetch that table.
    cluster.awaitDecision(1000);
    cluster.runFor(200);
    List<KeyRead> reads = Collections.nCopies(8, new KeyRead("cards", "c-1"));

    for (int i = 0; i < 2; i++) {
      DecisionContext decision =
          cluster.awaitResult(
              1000, callback -> cluster.core.read(reads, ReadOptions.DEFAULT, callback));
      assertThat(decision.results())
          .hasSize(8)
          .allMatch(result -> result.status() == ReadStatus.FRESH);
    }

    assertThat(cluster.nodes.stream().flatMap(node -> node.reads.stream()))
        .filteredOn(read -> !read.arguments().otherViews().isEmpty())
        .hasSize(1);
  }

  @Test
  void separateReadsKeepThePositionOfTheWrite() {
    cluster.table = createTable();
    cluster.awaitDecision(1000);
    cluster.runFor(200);
    EncodedEvent event =
        cluster
            .core
            .getEncoder()
            .encode("payments", Fixtures.createEvent("e2"), OptionalLong.empty());
    List<KeyRead> reads = Collections.nCopies(8, KeyRead.ofEvent("cards"));

    DecisionContext decision =
        cluster.awaitResult(
            1000,
            callback -> cluster.core.decide(event, false, reads, ReadOptions.DEFAULT, callback));

    assertThat(decision.results()).hasSize(8).allMatch(ReadResult::beforeWrite);
  }

  /** Returns a table whose view has the default resolution. */
  private RoutingTable createTable() {
    Feature count = new Feature("count", 1, FeatureFunction.COUNT, null, null, 3000, 100, 0);
    ViewDefinition view = new ViewDefinition(1, "cards", 1, 1, "card", List.of(count), List.of());
    RoutingTable table = cluster.table;
    return new RoutingTable(
        2,
        table.nodes(),
        table.replicas(),
        table.catalog().withViews(List.of(new ViewEntry(view, ViewState.READY, true, 0, null))));
  }
}
