package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.OnStale;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.core.simulation.SimulatedNetwork.Link;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads from a replica whose monotonic clock has stopped, by clients that cannot measure that. */
class SuspendedNodeTest {
  private static final long SUSPENSION_MILLIS = 5000;

  @AutoClose private final DirectedCluster nodes = new DirectedCluster(4, 1);
  private final List<Integer> hostIds = nodes.cluster.getNewestMetadata().getPlacement(0).hosts();
  private final int nodeId = hostIds.getLast();

  @BeforeEach
  void createView() {
    nodes.applyPipeline(nodeId, SimulatedPipeline.createFile("card", 1));
    nodes.waitUntilReady("card", 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clientThatIsSuspendedWithTheNodeGetsNoFreshAnswer(boolean prefersNode) {
    SimulatedClient client = connectLocalClient(prefersNode);
    long startNanos = nodes.timeline.getNowNanos();
    for (int i = 0; i < 10; i++) {
      assertThat(readKey(client).status()).isEqualTo(ReadStatus.FRESH);
    }
    assertThat(nodes.timeline.getNowNanos() - startNanos)
        .as("two round trips a read")
        .isLessThan(100 * MILLISECOND);

    suspendNode(client.getClock());

    assertThat(readKey(client).status()).isEqualTo(ReadStatus.STALE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clientWithNoEarlierAnswerOfTheProcessGetsNoFreshAnswer(boolean knowsEarlierProcess) {
    SimulatedClient client = nodes.connectClient();
    nodes.cutLinks(List.of(client.getId()), listOtherNodes());
    if (knowsEarlierProcess) {
      assertThat(readKey(client).status()).isEqualTo(ReadStatus.FRESH);
      nodes.cluster.getMachines().get(nodeId - 1).killProcess();
      nodes.cluster.getMachines().get(nodeId - 1).startProcess();
      nodes.timeline.runFor(3 * SECOND);
    }

    suspendNode();

    assertThat(readKey(client).status()).isNotEqualTo(ReadStatus.FRESH);
    assertThat(readKey(client).status()).isNotEqualTo(ReadStatus.FRESH);
  }

  @Test
  void nodeThatHasNoticedItsSuspensionIsStaleForAnyClient() {
    suspendNode();
    nodes.restoreLinks();
    nodes.cutLinks(List.of(nodeId), hostIds);
    nodes.timeline.runFor(1500 * MILLISECOND);

    assertThat(readBoundNanos()).isGreaterThan(2 * SECOND);
  }

  @Test
  void staleAnswersBoundCoversTheSuspension() {
    SimulatedClient client = connectLocalClient(true);
    suspendNode(client.getClock());

    ReadResult result = readKey(client);

    if (result.stalenessBoundMillis().orElseThrow() < SUSPENSION_MILLIS) {
      throw new InvariantViolation("true bound", result.toString());
    }
  }

  @Test
  void clientInAContainerOnTheNodesMachineGetsNoFreshAnswer() {
    SimulatedClient client = nodes.connectClient();
    nodes.cutLinks(List.of(client.getId()), listOtherNodes());
    assertThat(readKey(client).status()).isEqualTo(ReadStatus.FRESH);
    suspendNode(client.getClock());

    ReadResult result = readKey(client);

    if (result.status() == ReadStatus.FRESH) {
      throw new InvariantViolation("never falsely fresh", result.toString());
    }
  }

  @Test
  void peersClockCoversTheSuspension() {
    suspendNode();

    assertThat(readBoundNanos()).isGreaterThan(SUSPENSION_MILLIS * MILLISECOND);
  }

  @Test
  void nodeThatHasBeenCutOffForTheBudgetAnswersAtOnce() {
    nodes.cutLinks(List.of(nodeId), listOtherNodes());
    nodes.timeline.runFor(3 * SECOND);
    long startNanos = nodes.timeline.getNowNanos();

    Request read = new Request.Read(1, 0, "card", 1, new byte[] {'c'}, 0, false, 0);
    assertThat(((Response.Context) nodes.sendRequest(nodeId, read)).boundNanos())
        .isGreaterThan(3 * SECOND);
    assertThat(nodes.timeline.getNowNanos() - startNanos).isLessThan(100 * MILLISECOND);
  }

  @Test
  void clientOfANodeThatHasBeenCutOffWaitsOnlyForItsGracePeriod() {
    SimulatedClient client = connectLocalClient(true);
    nodes.cutLinks(List.of(nodeId), listOtherNodes());
    nodes.timeline.runFor(3 * SECOND);
    long startNanos = nodes.timeline.getNowNanos();

    assertThat(readKey(client).error()).contains("the age is unknown");
    assertThat(nodes.timeline.getNowNanos() - startNanos)
        .as("the grace period for silent replicas")
        .isLessThan(200 * MILLISECOND);
  }

  @ParameterizedTest
  @ValueSource(ints = {40, 50, 200, 500, 1000})
  void isolatedNodeGivesAStaleAnswerWithinAnyTimeout(int timeoutMillis) {
    SimulatedClient client = connectLocalClient(true);
    nodes.cutLinks(List.of(nodeId), listOtherNodes());

    assertThat(
            readKey(client, ReadOptions.DEFAULT.withTimeout(Duration.ofMillis(timeoutMillis)))
                .status())
        .isEqualTo(ReadStatus.STALE);
  }

  @Test
  void clientThatReachesOneNodeIsFreshOnSlowLinks() {
    SimulatedClient client = connectLocalClient(true);
    for (int peerId : listOtherNodes()) {
      nodes
          .cluster
          .getNetwork()
          .delayLink(new Link(nodeId, peerId), 200 * MILLISECOND, 60 * SECOND);
    }

    for (int i = 0; i < 10; i++) {
      assertThat(readKey(client).status()).isEqualTo(ReadStatus.FRESH);
    }
  }

  private long readBoundNanos() {
    return nodes.readSummedBoundNanos(nodeId);
  }

  private SimulatedClient connectLocalClient(boolean prefersNode) {
    SimulatedClient client = new SimulatedClient(nodes.cluster, 200, prefersNode ? nodeId : 0);

    nodes.cutLinks(List.of(client.getId()), listOtherNodes());
    nodes.timeline.runFor(SECOND);
    readKey(client);
    nodes.timeline.runFor(SECOND);
    return client;
  }

  /** Leaves the node cut off from its peers. */
  private void suspendNode(SimulatedClock... otherClocks) {
    nodes.cutLinks(List.of(nodeId), listOtherNodes());
    nodes.timeline.runFor(10 * MILLISECOND);
    SimulatedProcess process = nodes.cluster.findProcess(nodeId);
    long startNanos = nodes.timeline.getNowNanos();
    process.pause();
    List.of(otherClocks).forEach(SimulatedClock::stop);
    nodes.timeline.runFor(SUSPENSION_MILLIS * MILLISECOND);
    process.getClock().omitTimeSince(startNanos);
    List.of(otherClocks).forEach(clock -> clock.omitTimeSince(startNanos));
    process.resume();
  }

  private List<Integer> listOtherNodes() {
    return nodes.listNodesExcept(List.of(nodeId));
  }

  private ReadResult readKey(SimulatedClient client) {
    return readKey(client, ReadOptions.DEFAULT);
  }

  private ReadResult readKey(SimulatedClient client, ReadOptions baseOptions) {
    List<DecisionContext> contexts = new ArrayList<>();
    ReadOptions options = baseOptions.withOnStale(OnStale.MARK);
    client.runOnLoop(
        () -> client.getCore().read(List.of(new KeyRead("card", "c")), options, contexts::add));
    nodes.waitUntil(() -> !contexts.isEmpty());
    return contexts.getFirst().results().getFirst();
  }
}
