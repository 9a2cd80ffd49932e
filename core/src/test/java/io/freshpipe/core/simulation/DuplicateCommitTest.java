package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A write of only duplicates is acknowledged once the end of the log has committed. */
class DuplicateCommitTest {
  /**
   * The resend has another event time, so it appends an alias. A proof arrives during its history
   * lookup, so that only the alias's commit delays the acknowledgment.
   */
  @Test
  void resendWaitsForTheCommitOfItsAlias() {
    try (DirectedCluster test = new DirectedCluster(3, 1)) {
      test.applyPipeline(
          1, "streams: {accounts: {retention: 1d, fields: {card: string}, keys: {card: card}}}");
      SimulatedClient client = test.connectClient();
      long eventTime = test.timeline.getWallMillis() - 3_600_000;
      int leaderId =
          NodeInspector.findGroup(test.cluster.findProcess(1).getNode(), 0).getLeaderId();
      SimulatedProcess leader = test.cluster.findProcess(leaderId);
      RaftGroup group = NodeInspector.findGroup(leader.getNode(), 0);
      assertThat(test.sendRequest(leaderId, createWrite(test, client, eventTime)))
          .isInstanceOf(Response.Written.class);
      long lastIndex = group.getLastIndex();

      leader.setWorkersStalled(WorkClass.LIVE, true);
      Request.Write resend = createWrite(test, client, eventTime + 1000);
      List<Response> responses = new ArrayList<>();
      leader.runOnLoop(() -> leader.getNode().onClientRequest(resend, responses::add));
      test.timeline.runFor(100 * MILLISECOND);
      assertThat(group.getLastIndex()).as("the last index during the lookup").isEqualTo(lastIndex);

      test.cluster.getMachines().forEach(machine -> machine.getProcess().setWalStalled(true));
      leader.setWorkersStalled(WorkClass.LIVE, false);
      test.timeline.runFor(50 * MILLISECOND);
      assertThat(group.getLastIndex()).as("the alias's index").isEqualTo(lastIndex + 1);
      assertThat(group.getCommitIndex()).isEqualTo(lastIndex);
      assertThat(responses).as("the responses before the commit").isEmpty();

      test.cluster.getMachines().forEach(machine -> machine.getProcess().setWalStalled(false));
      test.waitUntil(() -> !responses.isEmpty());
      assertThat(responses.getFirst())
          .isInstanceOfSatisfying(
              Response.Written.class,
              written -> assertThat(written.duplicates().cardinality()).isOne());
    }
  }

  private static Request.Write createWrite(
      DirectedCluster test, SimulatedClient client, long eventTime) {
    Map<String, ?> event = Map.of("event_id", "a", "event_time", eventTime, "card", "c");
    return new Request.Write(
        1,
        0,
        test.cluster.getNewestMetadata().version(),
        test.getHistoryId(),
        /* backfill= */ false,
        client.getCore().getEncoder().encode("accounts", event).getRecords().getFirst().bytes());
  }
}
