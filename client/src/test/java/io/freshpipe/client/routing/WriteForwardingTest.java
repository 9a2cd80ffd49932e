package io.freshpipe.client.routing;

import static io.freshpipe.client.Fixtures.createEvent;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.protocol.message.HistoryId;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A client that cannot reach a leader writes through a follower. */
class WriteForwardingTest {
  private final FakeCluster cluster = new FakeCluster();

  @Test
  void writesReachAnUnreachableLeaderThroughAFollower() {
    cluster.forwardsWrites = true;
    cluster.blockedNodes.add(1);

    assertThat(writeEvent(700, "a").isAcknowledged()).isTrue();
    assertThat(writeEvent(20, "b").isAcknowledged()).isTrue();
    cluster.blockedNodes.clear();
    cluster.runFor(500);
    assertThat(writeEvent(20, "c").isAcknowledged()).isTrue();

    assertThat(cluster.writes)
        .extracting(Request.Write::targetNodeId)
        .containsExactly(1, 1, NodeAddress.NO_NODE);
    assertThat(cluster.writes)
        .extracting(Request.Write::streams)
        .containsOnly(List.of(encode("a").getFingerprint()));
  }

  @Test
  void laterBatchesGoAtOnceThroughTheFollowerThatAnswered() {
    cluster.forwardsWrites = true;
    cluster.killNode(1);
    // New connections now hang, as over a link that drops all packets.
    cluster.getNode(1).isKilled = false;
    cluster.getNode(1).isPaused = true;
    cluster.getNode(2).dropsAcknowledgments = true;
    cluster.getNode(3).delay = 2 * Scheduler.MILLISECOND;
    cluster.runFor(100);

    assertThat(writeEvent(1200, "a").isAcknowledged()).isTrue();
    assertThat(writeEvent(10, "b").isAcknowledged()).isTrue();
    assertThat(writeEvent(10, "c").isAcknowledged()).isTrue();
  }

  @Test
  void silentConnectionDelaysAWriteByUnderASecond() {
    cluster.forwardsWrites = true;
    writeEvent(20, "a");
    cluster.getNode(1).isPaused = true;

    assertThat(writeEvent(700, "b").isAcknowledged()).isTrue();
    assertThat(writeEvent(10, "c").isAcknowledged()).isTrue();
  }

  @Test
  void shortTimeoutsAreForwardedInEveryPartition() {
    cluster.forwardsWrites = true;
    writeEvent(20, "a");
    cluster.getNode(1).isPaused = true;
    WriteOptions options = WriteOptions.DEFAULT.withTimeout(Duration.ofMillis(45));
    List<WriteResult> results = new ArrayList<>();

    // Each of the other keys is first written after 0.7 s, or after the connection's timeout.
    for (int index = 0; index < 60; index++) {
      String card = index < 7 ? "c-1" : "c-" + (index < 31 ? index % 2 : index);
      EncodedEvent event =
          cluster.core.getEncoder().encode("payments", createEvent("e" + index, "card_id", card));
      cluster.core.write(List.of(event), options, results::addAll);
      cluster.runFor(100);
    }

    assertThat(results.subList(7, 60)).allMatch(WriteResult::isAcknowledged);
  }

  @Test
  void leaderThatAnswersPingsGetsNoForwardedCopy() {
    cluster.forwardsWrites = true;
    cluster.getNode(1).dropsAcknowledgments = true;
    cluster.core.write(List.of(encode("a")), WriteOptions.DEFAULT, results -> {});
    cluster.runFor(5000);

    assertThat(cluster.writes).hasSize(1);
  }

  @Test
  void largeFrameThatUploadsSlowlyIsNotForwarded() {
    cluster.forwardsWrites = true;
    cluster.getNode(1).delay = 2000 * Scheduler.MILLISECOND;
    EncodedEvent event =
        cluster.core.getEncoder().encode("payments", createEvent("a", "note", "x".repeat(200_000)));
    cluster.core.write(List.of(event), WriteOptions.DEFAULT, results -> {});
    cluster.runFor(3000);

    assertThat(cluster.writes).hasSize(1);
  }

  @Test
  void forwardedWriteIsSentOnceAndAnsweredUnderItsOwnId() {
    assertThat(forwardWrite(1))
        .isInstanceOf(Response.Written.class)
        .returns(77L, Response::requestId);
    assertThat(forwardWrite(2))
        .isInstanceOf(Response.Failure.class)
        .returns(77L, Response::requestId);
    assertThat(forwardWrite(9))
        .isInstanceOf(Response.Failure.class)
        .returns(77L, Response::requestId);
    assertThat(cluster.writes)
        .extracting(Request.Write::targetNodeId)
        .containsExactly(NodeAddress.NO_NODE, NodeAddress.NO_NODE);
  }

  private Response forwardWrite(int nodeId) {
    byte[] record = encode("a").getRecords().get(0).bytes();
    Request.Write write =
        new Request.Write(77, 0, 1, HistoryId.INITIAL, false, record)
            .withChecks(false, false, List.of())
            .withTarget(77, nodeId);
    return cluster.awaitResult(20, callback -> cluster.core.forwardWrite(write, callback));
  }

  private EncodedEvent encode(String eventId) {
    return cluster.core.getEncoder().encode("payments", createEvent(eventId));
  }

  private WriteResult writeEvent(long timeoutMillis, String eventId) {
    List<WriteResult> results =
        cluster.awaitResult(
            timeoutMillis,
            callback ->
                cluster.core.write(List.of(encode(eventId)), WriteOptions.DEFAULT, callback));
    return results.get(0);
  }
}
