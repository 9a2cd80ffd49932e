package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.protocol.message.Request;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A decision whose position every node sheds. */
class ShedPositionTest {
  private final FakeCluster cluster = new FakeCluster();

  @BeforeEach
  void shedPositions() {
    cluster.shedsPositions = true;
  }

  @Test
  void readIsRefusedWithNoLatestRead() {
    DecisionContext decision = cluster.awaitDecision(400);

    assertThat(decision.write().status()).isEqualTo(WriteStatus.ACCEPTED);
    assertThat(decision.getStatus()).isEqualTo(ReadStatus.REFUSED);
    assertThat(cluster.nodes).allMatch(node -> node.reads.stream().noneMatch(Request.Read::latest));
  }

  @Test
  void latestAnswerFromBeforeTheAcknowledgmentIsNotDelivered() {
    // The latest read starts after 300 ms, and its answer lacks the event.
    cluster.getNode(1).delay = 370 * MILLISECOND;
    cluster.nodes.forEach(node -> node.offset = 0);

    DecisionContext decision = cluster.awaitDecision(400);

    assertThat(cluster.nodes)
        .anyMatch(node -> node.id != 1 && node.reads.stream().anyMatch(Request.Read::latest));
    assertThat(decision.write().status()).isEqualTo(WriteStatus.ACCEPTED);
    assertThat(decision.getStatus()).isEqualTo(ReadStatus.REFUSED);
  }
}
