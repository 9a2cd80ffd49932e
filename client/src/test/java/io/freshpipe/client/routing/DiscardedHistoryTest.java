package io.freshpipe.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.Fixtures;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadCause;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.Session;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.protocol.message.Request;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A client stays open during an unmarked restore. */
class DiscardedHistoryTest {
  private final FakeCluster cluster = new FakeCluster();

  @BeforeEach
  void loadTheDiscardedTable() {
    cluster.table = FakeCluster.addHistoryId(FakeCluster.createTable(20), 1, false);
    cluster.runFor(6000);
  }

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
    restoreCluster();

    List<ReadResult> results = startRead(session);
    cluster.runFor(10);
    List<ReadResult> otherResults = startRead(new Session());
    cluster.runFor(5000);

    assertThat(results).extracting(ReadResult::cause).containsExactly(ReadCause.CLUSTER_RESTORED);
    assertThat(otherResults).extracting(ReadResult::status).containsExactly(ReadStatus.FRESH);
  }

  @Test
  void sessionThatIsNewerThanTheTableContinues() {
    cluster.table =
        FakeCluster.addHistoryId(
            FakeCluster.createTable(21).withHistory(cluster.table.history()), 2, false);
    Session session = new Session();
    session.tryEnterHistory(cluster.table.history(), null);
    session.recordWrite(0, 1);

    List<ReadResult> results = startRead(session);
    cluster.runFor(100);

    assertThat(results).extracting(ReadResult::status).containsExactly(ReadStatus.FRESH);
  }

  @Test
  void clientEncodesAFieldThatWasAddedAfterTheRestore() {
    restoreCluster();
    cluster.runFor(12_000);

    assertThat(encodeEvent().isProvisional()).isFalse();
  }

  @Test
  void writeBeforeTheNextRefreshKeepsAFieldThatWasAddedAfterTheRestore() {
    restoreCluster();

    List<WriteResult> results =
        cluster.awaitResult(
            1000,
            callback -> cluster.core.write(List.of(encodeEvent()), WriteOptions.DEFAULT, callback));

    assertThat(results).allMatch(WriteResult::isAcknowledged);
    assertThat(encodeEvent().isProvisional()).isFalse();
    assertThat(cluster.writes)
        .extracting(Request.Write::records)
        .containsExactly(encodeEvent().getRecords().get(0).bytes());
  }

  private void restoreCluster() {
    cluster.table = FakeCluster.addHistoryId(FakeCluster.createTable(2, "country"), 2, false);
  }

  private EncodedEvent encodeEvent() {
    return cluster.core.getEncoder().encode("payments", Fixtures.createEvent("a", "country", "DE"));
  }

  private List<ReadResult> startRead(Session session) {
    List<ReadResult> results = new ArrayList<>();
    cluster.core.read(
        List.of(new KeyRead("cards", "c-1")),
        ReadOptions.DEFAULT.withSession(session),
        decision -> results.addAll(decision.results()));
    return results;
  }
}
