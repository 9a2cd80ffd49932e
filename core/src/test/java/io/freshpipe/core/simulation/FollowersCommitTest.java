package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.consensus.raft.FrameStamp;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.consensus.raft.RaftMessage;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.core.simulation.SimulatedNetwork.Link;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two followers commit what both have synced, so a leader need not wait until one knows. */
final class FollowersCommitTest {
  private final DirectedCluster nodes = new DirectedCluster(3, 1);
  private final int leaderId = getGroup(1).getLeaderId();
  private final int firstId = nodes.listNodesExcept(List.of(leaderId)).getFirst();
  private final int secondId = nodes.listNodesExcept(List.of(leaderId)).getLast();
  private SimulatedClient client;
  private long entryIndex;

  @BeforeEach
  void applyPipeline() {
    nodes.applyPipeline(1, SimulatedPipeline.createFile("card", 1));
    nodes.waitUntilReady("card", 1);
    client = nodes.connectClient();
    entryIndex = getGroup(leaderId).getLastIndex() + 1;
  }

  @AfterEach
  void closeCluster() {
    nodes.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followersAnswerAtAnOffsetThatOnlyTheLeaderKnewToBeCommitted(boolean isLatest) {
    getMachine(leaderId).setExtraDiskNanos(SECOND);
    sendEntryAndCutLeadersLinks();
    nodes.waitUntil(() -> getGroup(leaderId).getReadableIndex() == entryIndex);
    assertThat(getGroup(firstId).getCommitIndex()).isLessThan(entryIndex);

    assertThat(readKey(firstId, isLatest))
        .isInstanceOfSatisfying(
            Response.Context.class, answer -> assertThat(answer.offset()).isOne());
  }

  @Test
  void waitingReadPollsAgainAfterTheOtherFollowersSync() {
    getMachine(leaderId).setExtraDiskNanos(SECOND);
    getMachine(secondId).setExtraDiskNanos(15 * MILLISECOND);
    sendEntryAndCutLeadersLinks();

    assertThat(readKey(firstId, false)).isInstanceOf(Response.Context.class);
  }

  @Test
  void followersDoNotCommitWhatOnlyOneHasSynced() {
    getMachine(leaderId).setExtraDiskNanos(SECOND);
    getMachine(secondId).setExtraDiskNanos(SECOND);
    sendEntryAndCutLeadersLinks();

    assertThat(readKey(firstId, false)).isInstanceOf(Response.Failure.class);
    assertThat(readKey(secondId, false)).isInstanceOf(Response.Failure.class);
  }

  @Test
  void followerForwardsAServedEntryThatTheOtherNeverReceived() {
    serveEntryThatSecondFollowerLacks();
    long term = getGroup(firstId).getTerm();

    assertThat(readKey(firstId, false, 150))
        .isInstanceOfSatisfying(
            Response.Context.class, answer -> assertThat(answer.offset()).isOne());
    assertThat(getGroup(firstId).getTerm()).isEqualTo(term);
  }

  @Test
  void followerAcceptsAnAppendThatForwardedEntriesHaveOvertaken() {
    RaftGroup second = getGroup(secondId);
    long term = second.getTerm();
    long previousIndex = entryIndex - 1;
    serveEntryThatSecondFollowerLacks();
    readKey(firstId, false, 150);
    readKey(secondId, false, 60);
    assertThat(second.getCommitIndex()).isEqualTo(entryIndex);
    long nowNanos = second.getLeaderContactNanos();

    second.onMessage(
        new RaftMessage.Append(
            term,
            previousIndex,
            term,
            List.of(),
            previousIndex,
            0,
            previousIndex,
            0,
            0,
            false,
            false),
        new FrameStamp(leaderId, 0, 0, nowNanos));

    assertThat(second.getLastIndex()).isEqualTo(entryIndex);
  }

  private void serveEntryThatSecondFollowerLacks() {
    getMachine(leaderId).setExtraDiskNanos(5 * MILLISECOND);
    nodes.cluster.getNetwork().cutLink(new Link(leaderId, secondId));
    startDecision();
    nodes.waitUntil(() -> getGroup(firstId).getLastIndex() == entryIndex);
    nodes.cluster.getNetwork().cutLink(new Link(leaderId, firstId));
    nodes.waitUntil(() -> getGroup(leaderId).getReadableIndex() == entryIndex);
    assertThat(getGroup(firstId).getCommitIndex()).isLessThan(entryIndex);
    assertThat(getGroup(secondId).getLastIndex()).isLessThan(entryIndex);
  }

  /** The leader's connection is full, so it sends the entry to the first follower only. */
  @Test
  void leaderServesNoEntryThatItsFollowersCouldNotCommit() {
    getMachine(leaderId).setExtraDiskNanos(20 * MILLISECOND);
    getMachine(leaderId).setCongestedPeerIds(Set.of(secondId));
    startDecision();
    nodes.waitUntil(() -> getGroup(firstId).getLastIndex() == entryIndex);
    nodes.cluster.getNetwork().cutLink(new Link(leaderId, firstId));

    nodes.waitUntil(() -> getGroup(leaderId).getCommitIndex() == entryIndex);

    assertThat(getGroup(leaderId).getReadableIndex()).isLessThan(entryIndex);
  }

  /** The followers' replies still reach the leader. */
  private void sendEntryAndCutLeadersLinks() {
    startDecision();
    for (int followerId : List.of(firstId, secondId)) {
      nodes.waitUntil(() -> getGroup(followerId).getLastIndex() == entryIndex);
    }
    nodes.cluster.getNetwork().cutLink(new Link(leaderId, firstId));
    nodes.cluster.getNetwork().cutLink(new Link(leaderId, secondId));
  }

  private void startDecision() {
    Map<String, Object> payment =
        Map.of("event_id", 1, "event_time", nodes.timeline.getWallMillis(), "card", "c-1");
    client.startDecision(payment, "card", _ -> {});
  }

  /** A session read requires the event's offset. Either waits for 60 ms at most. */
  private Response readKey(int nodeId, boolean isLatest) {
    return readKey(nodeId, isLatest, 60);
  }

  private Response readKey(int nodeId, boolean isLatest, int waitMillis) {
    return nodes.sendRequest(
        nodeId,
        new Request.Read(
            1, 0, "card", 1, "c-1".getBytes(UTF_8), isLatest ? 0 : 1, isLatest, waitMillis));
  }

  private SimulatedMachine getMachine(int nodeId) {
    return nodes.cluster.getMachines().get(nodeId - 1);
  }

  private RaftGroup getGroup(int nodeId) {
    return NodeInspector.findGroup(nodes.cluster.findProcess(nodeId).getNode(), 0);
  }
}
