package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.WriteResult;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The code that applies committed metadata throws on every node. */
class MetadataGuardTest {
  private static final String FAULT_MESSAGE = "injected fault";

  @AutoClose private final DirectedCluster test = new DirectedCluster(3, 2);
  private SimulatedClient client;
  private int faultCount;

  @BeforeEach
  void writeFirstEvent() {
    test.cluster.getObserver().allowMetadataFailures();
    test.applyPipeline(1, SimulatedPipeline.createFile("card", 1));
    test.waitUntilReady("card", 1);
    client = test.connectClient();
    writeEvent(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"applyMetadata", "applyCatalog"})
  void commandRevertsAChangeThatNoNodeCanApply(String method) {
    test.timeline.setRuntimeListener(
        () -> {
          if (test.cluster.getNewestMetadata().catalog().findView("card", 2) != null) {
            throwInside(method);
          }
        });
    test.runCommand(1, new AdminCommand.Apply(SimulatedPipeline.createFile("card", 2), 0));
    test.timeline.runFor(2 * SECOND);
    test.cluster.getMachines().forEach(SimulatedMachine::killProcess);
    test.cluster.getMachines().forEach(SimulatedMachine::startProcess);
    test.timeline.runFor(5 * SECOND);

    assertThat(test.cluster.findProcess(2).getNode().findUnreadyReason()).contains(FAULT_MESSAGE);
    assertThat(test.cluster.findProcess(2).getNode().collectMetrics().report().replicas())
        .allSatisfy(replica -> assertThat(replica.toString()).contains(FAULT_MESSAGE));
    assertThat(readCard().error()).contains(FAULT_MESSAGE);

    AdminResult result = test.runCommand(1, new AdminCommand.Drop("card", 2));

    assertThat(result.status()).as(result.message()).isEqualTo(AdminResult.Status.OK);
    assertRecovery();
  }

  @ParameterizedTest
  @ValueSource(strings = {"updateNodes", "setMetadata", "applyCatalog"})
  void nodesServeAgainOnceARetrySucceeds(String method) {
    test.timeline.setRuntimeListener(() -> throwInside(method));
    test.runCommand(1, new AdminCommand.Apply(SimulatedPipeline.createFile("card", 2), 0));
    test.timeline.runFor(SECOND / 2);

    test.timeline.setRuntimeListener(() -> {});

    assertThat(faultCount).isPositive();
    assertRecovery();
    test.waitUntilReady("card", 2);
  }

  @Test
  void peersServeBesideOneFailedNode() {
    int leaderId = test.cluster.findProcess(1).getNode().hasLeaderships() ? 1 : 2;
    test.cluster
        .findProcess(leaderId)
        .getNode()
        .getMetadataGuard()
        .createStep("a test")
        .runAction(
            () -> {
              throw new IllegalStateException(FAULT_MESSAGE);
            });

    test.waitUntil(() -> !test.cluster.findProcess(leaderId).getNode().hasLeaderships());
    writeEvent(2);

    assertThat(readCard().status()).isEqualTo(ReadStatus.FRESH);
    assertThat(readCard().nodeId()).isNotEqualTo(leaderId);
  }

  private void throwInside(String method) {
    if (StackWalker.getInstance()
        .walk(frames -> frames.limit(16).anyMatch(frame -> frame.getMethodName().equals(method)))) {
      faultCount++;
      throw new IllegalStateException(FAULT_MESSAGE);
    }
  }

  private void assertRecovery() {
    test.waitUntil(
        () ->
            test.cluster.getMachines().stream()
                .map(machine -> test.cluster.findProcess(machine.getId()).getNode())
                .allMatch(node -> node.findUnreadyReason() == null));
    writeEvent(2);
    ReadResult result = readCard();
    assertThat(result.status()).isEqualTo(ReadStatus.FRESH);
    assertThat(result.offset()).isEqualTo(2);
  }

  private ReadResult readCard() {
    return test.readKey(client, new KeyRead("card", "c"));
  }

  private void writeEvent(int eventId) {
    Map<String, ?> event =
        Map.of("event_id", eventId, "event_time", test.timeline.getWallMillis(), "card", "c");
    assertThat(test.writeEvents(client, SimulatedPipeline.PAYMENTS, List.of(event)))
        .singleElement()
        .matches(WriteResult::isAcknowledged);
  }
}
