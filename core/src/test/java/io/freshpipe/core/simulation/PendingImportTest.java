package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.metadata.cluster.NodeState;
import io.freshpipe.core.node.NodeInspector;
import java.util.Objects;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The control plane while an import of erasures waits for an absent object store. */
class PendingImportTest {
  @AutoClose
  private final StoreFixture fixture =
      new StoreFixture(1, 5, StoreFixture.createStorage(false), null);

  @BeforeEach
  void startImport() {
    fixture.store.setErrorProbability(1);
    NodeInspector.reportLoss(getNode(1), 0);
    fixture.runSeconds(2);
  }

  @Test
  void nodesAreUnreadyAndTheLeaderNamesTheCause() {
    assertThat(getNode(1).findUnreadyReason()).contains("erasures");
    assertThat(
            fixture.test.cluster.getMachines().stream()
                .map(machine -> NodeInspector.findControlProblem(getNode(machine.getId())))
                .filter(Objects::nonNull))
        .singleElement()
        .asString()
        .contains("erasures", "IOException");

    fixture.store.setErrorProbability(0);

    fixture.waitUntilHealthy();
  }

  @Test
  void lostNodeIsMarkedDownAndDrained() {
    fixture.getMachine(5).killProcess();
    fixture.test.waitUntil(() -> getState(5) == NodeState.DOWN);

    assertThat(fixture.test.runCommand(1, new AdminCommand.Drain(5)).status())
        .isEqualTo(AdminResult.Status.OK);
    fixture.test.waitUntil(() -> getState(5) == NodeState.REMOVED);
  }

  @Test
  void otherCommandsAreRefusedWithTheCause() {
    AdminResult result = fixture.test.runCommand(1, new AdminCommand.SplitPartitions(0));

    assertThat(result.status()).isEqualTo(AdminResult.Status.CONFLICT);
    assertThat(result.message()).contains("erasures");
  }

  private NodeState getState(int nodeId) {
    return fixture.test.cluster.getNewestMetadata().findNode(nodeId).state();
  }

  private SimulatedNode getNode(int nodeId) {
    return fixture.getMachine(nodeId).getProcess().getNode();
  }
}
