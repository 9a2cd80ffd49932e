package io.freshpipe.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.Fixtures;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.Session;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A client stays open during an unmarked restore that leaves no version gap. */
class DiscardedHistoryTest {
  private final FakeCluster cluster = new FakeCluster();

  @Test
  void unansweredReadAdoptsNoAnswerOfAnotherSession() {
    Session session = new Session();
    for (int partition = 0; partition < cluster.table.replicas().size(); partition++) {
      session.recordWrite(partition, 200);
    }
    // The replicas answer only the new session.
    for (FakeCluster.Node node : cluster.nodes) {
      node.beforeRead =
          () -> node.offset = node.reads.get(node.reads.size() - 1).minOffset() == 0 ? 200 : 100;
    }
    List<KeyRead> reads = List.of(new KeyRead("cards", "c-1"));
    List<DecisionContext> decisions = new ArrayList<>();
    cluster.core.read(reads, ReadOptions.DEFAULT.withSession(session), decisions::add);
    cluster.runFor(10);
    cluster.core.read(reads, ReadOptions.DEFAULT.withSession(new Session()), decisions::add);
    cluster.runFor(5000);

    assertThat(decisions)
        .extracting(decision -> decision.results().get(0).status())
        .containsExactly(ReadStatus.FRESH, ReadStatus.REFUSED);
  }

  @Test
  @ExpectedToFail(
      value = "the client keeps the discarded table, whose version is higher",
      withExceptions = AssertionError.class)
  void clientEncodesAFieldThatWasAddedAfterTheRestore() {
    cluster.table = FakeCluster.createTable(20);
    cluster.runFor(6000);
    cluster.table = FakeCluster.createTable(2, "country");
    cluster.runFor(12_000);

    EncodedEvent event =
        cluster.core.getEncoder().encode("payments", Fixtures.createEvent("a", "country", "DE"));

    assertThat(event.isProvisional()).isFalse();
  }
}
