package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.core.simulation.SimulatedNetwork.Link;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node whose own network loses packets does not lead, since its clients' writes would stall. */
class PacketLossTest {
  @AutoClose private final DirectedCluster test = new DirectedCluster(3, 3);
  private List<Integer> initialGroupIds;

  @BeforeEach
  void waitForPreferredLeaders() {
    test.timeline.runFor(5 * SECOND);
    initialGroupIds = listLedGroupIds();
    assertThat(initialGroupIds).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeYieldsUntilTheLossHasEnded(boolean isInbound) {
    setLossyLinks(
        isInbound ? Set.of(new Link(2, 1), new Link(3, 1)) : Set.of(new Link(1, 2), new Link(1, 3)),
        200 * MILLISECOND);
    assertThat(listLedGroupIds()).isEmpty();

    setLossyLinks(Set.of(), 9 * SECOND);
    assertThat(listLedGroupIds()).isEmpty();

    test.timeline.runFor(4 * SECOND);
    assertThat(listLedGroupIds()).isEqualTo(initialGroupIds);
  }

  @Test
  void lossOnOneLinkMovesNoLeadership() {
    setLossyLinks(Set.of(new Link(1, 2), new Link(2, 1)), 3 * SECOND);

    assertThat(listLedGroupIds()).isEqualTo(initialGroupIds);
  }

  @Test
  void preferredLeadersLeadIfAllLinksLosePackets() {
    setLossyLinks(Set.of(new Link(1, 2), new Link(2, 3), new Link(3, 1)), 3 * SECOND);

    assertThat(listLedGroupIds()).isEqualTo(initialGroupIds);
  }

  private void setLossyLinks(Set<Link> links, long durationNanos) {
    test.cluster.getNetwork().setLossyLinks(links);
    test.timeline.runFor(durationNanos);
  }

  private List<Integer> listLedGroupIds() {
    return NodeInspector.getGroups(test.cluster.findProcess(1).getNode()).stream()
        .filter(RaftGroup::isLeader)
        .map(RaftGroup::getGroupId)
        .toList();
  }
}
