package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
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
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  void readOfThePreviousReleaseGetsABoundThatCoversTheSuspension() {
    suspendNode();

    assertThat(readBoundNanos()).isGreaterThan(SUSPENSION_MILLIS * MILLISECOND);
  }

  @Test
  void nodeThatHasBeenCutOffForTheBudgetAnswersAtOnce() {
    nodes.cutLinks(List.of(nodeId), listOtherNodes());
    nodes.timeline.runFor(3 * SECOND);
    long startNanos = nodes.timeline.getNowNanos();

    assertThat(readBoundNanos()).isEqualTo(Response.Context.UNPROVEN_BOUND_NANOS);
    assertThat(nodes.timeline.getNowNanos() - startNanos).isLessThan(100 * MILLISECOND);
  }

  @Test
  void readOfThePreviousReleaseIsAnsweredWithinAShortTimeout() {
    checkAnswerWithinTimeout(40);
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 500, 1000})
  void readOfThePreviousReleaseIsAnsweredWithinALongerTimeout(int timeoutMillis) {
    checkAnswerWithinTimeout(timeoutMillis);
  }

  @Test
  @ExpectedToFail(
      value = "the previous release's request is the same for every timeout of 50 ms or more",
      withExceptions = TimeoutViolation.class)
  void readOfThePreviousReleaseIsAnsweredWithNoTimeForARetry() {
    checkAnswerWithinTimeout(200);

    checkAnswerWithinTimeout(50);
  }

  @Test
  void readOfThePreviousReleaseIsAnsweredAtOnceAfterALongSilence() {
    checkAnswerWithinTimeout(1000);

    checkAnswerWithinTimeout(50);
  }

  @Test
  void readOfThePreviousReleaseIsFreshOnSlowLinks() {
    for (int peerId : listOtherNodes()) {
      nodes
          .cluster
          .getNetwork()
          .delayLink(new Link(nodeId, peerId), 200 * MILLISECOND, 60 * SECOND);
    }

    for (int i = 0; i < 10; i++) {
      assertThat(readWithRetries(1000).boundNanos()).isLessThan(2 * SECOND);
    }
  }

  private void checkAnswerWithinTimeout(int timeoutMillis) {
    nodes.cutLinks(List.of(nodeId), listOtherNodes());

    assertThat(readWithRetries(timeoutMillis).boundNanos())
        .isEqualTo(Response.Context.UNPROVEN_BOUND_NANOS);
  }

  /** Reads like a client of the previous release whose backoff has reached its limit of 50 ms. */
  private Response.Context readWithRetries(int timeoutMillis) {
    long deadlineNanos = nodes.timeline.getNowNanos() + timeoutMillis * MILLISECOND;
    while (nodes.timeline.getNowNanos() < deadlineNanos) {
      int waitMillis =
          (int) Math.min((deadlineNanos - nodes.timeline.getNowNanos()) / MILLISECOND, 50);
      Request read = new Request.Read(1, 0, "card", 1, "c".getBytes(UTF_8), 0, false, waitMillis);
      if (nodes.sendRequest(nodeId, read) instanceof Response.Context answer
          && nodes.timeline.getNowNanos() <= deadlineNanos) {
        return answer;
      }
      nodes.timeline.runFor(50 * MILLISECOND);
    }
    throw new TimeoutViolation();
  }

  private static final class TimeoutViolation extends AssertionError {
    private static final long serialVersionUID = 1;
  }

  private long readBoundNanos() {
    Request read = new Request.Read(1, 0, "card", 1, "c".getBytes(UTF_8), 0, false, 0);
    return ((Response.Context) nodes.sendRequest(nodeId, read)).boundNanos();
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
    List<DecisionContext> contexts = new ArrayList<>();
    ReadOptions options = ReadOptions.DEFAULT.withOnStale(OnStale.MARK);
    client.runOnLoop(
        () -> client.getCore().read(List.of(new KeyRead("card", "c")), options, contexts::add));
    nodes.waitUntil(() -> !contexts.isEmpty());
    return contexts.getFirst().results().getFirst();
  }
}
