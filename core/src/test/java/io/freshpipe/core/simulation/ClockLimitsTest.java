package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.WriteResult;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.core.simulation.SimulatedNetwork.Link;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Clock faults that nodes cannot observe, or not undo. See journal/limits-of-clocks.md. */
class ClockLimitsTest {
  private static final String PIPELINE =
      """
      streams: {payments: {retention: 1m, fields: {card: string}, keys: {card: card}}}
      views: {card: {version: 1, entity: card, features: {total: {stream: payments, function: count, window: 1m}}}}
      """;
  private static final List<Integer> REPLICA_IDS = List.of(1, 2, 3);

  @AutoClose private DirectedCluster nodes;

  private static final class ClockLimitError extends AssertionError {
    private static final long serialVersionUID = 1;
  }

  @Test
  @ExpectedToFail(
      value = "A node cannot tell its clock's error from an asymmetric delay",
      withExceptions = ClockLimitError.class)
  void sourceTimeOfASlowLeaderBehindSlowLinksFollowsTheRequest() {
    startCluster(0);
    int leaderId = nodes.cluster.getNewestMetadata().getPlacement(0).target().getFirst();
    for (int fromId : REPLICA_IDS) {
      for (int toId : REPLICA_IDS) {
        nodes
            .cluster
            .getNetwork()
            .delayLink(new Link(fromId, toId), 150 * MILLISECOND, 600 * SECOND);
      }
    }
    SimulatedMachine leader = getMachine(leaderId);
    leader.setWallErrorMillis(-140);
    leader.killProcess();
    leader.startProcess();
    nodes.waitUntil(() -> NodeInspector.findGroup(leader.getProcess().getNode(), 0).isLeader());
    SimulatedClient client = nodes.connectClient();
    writeEvent(client, "routed", 0);

    long sentMillis = nodes.timeline.getWallMillis();

    checkLimit(writeEvent(client, "timed", 0).sourceTime() >= sentMillis - 1);
  }

  @Test
  @ExpectedToFail(
      value = "Two machines that are suspended together read the same clocks as running ones",
      withExceptions = ClockLimitError.class)
  void boundIncludesASimultaneousSuspensionOfTwoMachines() {
    startCluster(0);
    nodes.cutLinks(List.of(1), List.of(2, 3));
    nodes.timeline.runFor(10 * MILLISECOND);

    nodes.suspendNodes(List.of(2, 3), 5000);

    checkLimit(nodes.readSummedBoundNanos(2) > 5 * SECOND);
  }

  @Test
  @ExpectedToFail(
      value = "Clocks that are all ahead read the same as correct ones after a pause",
      withExceptions = ClockLimitError.class)
  void eventDoesNotExpireWhileAllClocksAreAhead() {
    startCluster(0);
    long eventTime = nodes.timeline.getWallMillis();
    writeEvent(nodes.connectClient(), "unexpired", 0);

    setClockErrors(3_600_000);
    nodes.timeline.runFor(15 * SECOND);

    checkLimit(
        nodes.cluster.getNewestMetadata().catalog().findStream(1).retentionHorizon() <= eventTime);
  }

  @Test
  @ExpectedToFail(
      value = "A log's append time never decreases, and rows are evicted by it",
      withExceptions = ClockLimitError.class)
  void readsResumeOnceAllClocksAreCorrected() {
    startCluster(0);
    setClockErrors(3_600_000);
    writeEvent(nodes.connectClient(), "early", 3_600_000);

    setClockErrors(0);
    nodes.timeline.runFor(20 * SECOND);

    checkLimit(readKey().status() == ReadStatus.FRESH);
  }

  @Test
  void writeByTheWrongTimeOfHalfOfTheMachinesGivesNoWrongAnswer() {
    startCluster(3);
    nodes.cluster.getMachines().forEach(SimulatedMachine::killProcess);
    REPLICA_IDS.forEach(id -> getMachine(id).setWallErrorMillis(30_000));
    REPLICA_IDS.forEach(id -> getMachine(id).startProcess());
    nodes.timeline.runFor(15 * SECOND);
    WriteResult result = writeEvent(nodes.connectClient(), "stamped", 0);
    assertThat(result.sourceTime()).isGreaterThan(nodes.timeline.getWallMillis() + 29_000);

    nodes.cluster.getMachines().forEach(SimulatedMachine::startProcess);
    setClockErrors(0);
    assertThat(readKey().status()).isEqualTo(ReadStatus.REFUSED);
    nodes.timeline.runFor(30 * SECOND);

    assertThat(readKey().features().getValues()).containsEntry("total", 1L);
  }

  private void startCluster(int indexNodeCount) {
    nodes =
        new DirectedCluster(
            new SimulatedCluster.Shape(
                3,
                indexNodeCount,
                1,
                MILLISECOND,
                1L << 30,
                1L << 30,
                3_600_000,
                LogTuning.DEFAULT));
    nodes.applyPipeline(1, PIPELINE);
    nodes.waitUntilReady("card", 1);
    nodes.timeline.runFor(3 * SECOND);
  }

  private SimulatedMachine getMachine(int nodeId) {
    return nodes.cluster.getMachines().get(nodeId - 1);
  }

  private void setClockErrors(long errorMillis) {
    nodes.cluster.getMachines().forEach(machine -> machine.setWallErrorMillis(errorMillis));
    nodes.timeline.runFor(5 * SECOND);
  }

  private WriteResult writeEvent(SimulatedClient client, String eventId, long leadMillis) {
    long eventTime = nodes.timeline.getWallMillis() + leadMillis;
    WriteResult result =
        nodes
            .writeEvents(
                client,
                "payments",
                List.of(Map.of("event_id", eventId, "event_time", eventTime, "card", "c")))
            .getFirst();
    assertThat(result.isAcknowledged()).as("%s", result).isTrue();
    return result;
  }

  private ReadResult readKey() {
    return nodes.readKey(nodes.connectClient(), new KeyRead("card", "c"));
  }

  private static void checkLimit(boolean isMet) {
    if (!isMet) {
      throw new ClockLimitError();
    }
  }
}
