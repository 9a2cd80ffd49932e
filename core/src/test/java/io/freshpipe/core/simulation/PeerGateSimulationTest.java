package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.core.controller.ControlPlane;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.NodeState;
import io.freshpipe.protocol.message.MetadataVersions;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Nodes whose release or restore epoch does not match the cluster's. */
class PeerGateSimulationTest {
  private final SimulatedCluster cluster =
      new SimulatedCluster(new SplittableRandom(1), SimulatedCluster.Shape.SINGLE_PARTITION);
  private final SimulatedMachine lastMachine = cluster.getMachines().getLast();
  private final Instant restoreTime = Instant.parse("2030-01-02T03:04:00Z");

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  private void runForSeconds(int seconds) {
    cluster.getTimeline().runFor(seconds * Timeline.SECOND);
  }

  private void runCommand(AdminCommand command) {
    List<AdminResult> results = new ArrayList<>();
    cluster.sendAdminCommand(cluster.getMachines().getFirst(), command, results::add);
    runForSeconds(10);
    assertThat(results).extracting(AdminResult::status).containsExactly(AdminResult.Status.OK);
  }

  private void restoreMachines(List<SimulatedMachine> machines) throws IOException {
    cluster.getMachines().forEach(SimulatedMachine::killProcess);
    for (SimulatedMachine machine : machines) {
      ControlPlane.markRestored(machine.getDisk().getFiles(), restoreTime);
    }
    cluster.getMachines().forEach(SimulatedMachine::startProcess);
    runForSeconds(5);
  }

  private void assertAllRestoredAndReady() {
    for (SimulatedMachine machine : cluster.getMachines()) {
      ClusterMetadata metadata = machine.getProcess().getNode().getMetadata();
      assertThat(machine.getProcess().getNode().findUnreadyReason()).isNull();
      assertThat(MetadataVersions.findRestoreTime(metadata.version())).contains(restoreTime);
      assertThat(metadata).isEqualTo(cluster.getNewestMetadata());
    }
  }

  @Test
  void previousReleaseTakesNoPartOnceTheLevelIsRaised() {
    cluster.getMachines().forEach(SimulatedMachine::killProcess);
    SimulatedDisk diskBeforeUpgrade = lastMachine.getDisk().copy();
    cluster.getMachines().forEach(machine -> machine.setNextRelease(true));
    cluster.getMachines().forEach(SimulatedMachine::startProcess);
    runForSeconds(5);
    runCommand(new AdminCommand.FinalizeUpgrade());

    lastMachine.killProcess();
    lastMachine.setNextRelease(false);
    SimulatedDisk diskAfterUpgrade = lastMachine.getDisk();
    lastMachine.replaceDisk(diskBeforeUpgrade);
    lastMachine.startProcess();
    runForSeconds(5);
    assertThat(lastMachine.getProcess().getNode().findUnreadyReason()).endsWith("upgrade the node");
    assertThat(cluster.getNewestMetadata().findNode(lastMachine.getId()).state())
        .isEqualTo(NodeState.DOWN);

    lastMachine.killProcess();
    lastMachine.replaceDisk(diskAfterUpgrade);
    assertThatThrownBy(lastMachine::startProcess).hasMessageEndingWith("upgrade the node");
  }

  @Test
  void nodeThatIsNotRestoredIsRefused() throws IOException {
    runForSeconds(5);
    restoreMachines(cluster.getMachines().subList(0, 2));
    assertThat(lastMachine.getProcess().getNode().findUnreadyReason())
        .contains("was restored at " + restoreTime + ", but node 3 was never restored");

    restoreMachines(List.of(lastMachine));
    assertAllRestoredAndReady();
  }

  @Test
  void restoredNodesApplyTheDeltasThatTheirCachesLack() throws IOException {
    runForSeconds(5);
    ClusterMetadata outdated = cluster.getNewestMetadata();
    runCommand(new AdminCommand.Apply(SimulatedPipeline.createFile("card", 1), 0));
    for (SimulatedMachine machine : cluster.getMachines()) {
      ControlPlane.writeInitialCache(machine.getDisk().getFiles(), outdated);
    }

    restoreMachines(cluster.getMachines());

    assertThat(cluster.getNewestMetadata().catalog().findView("card", 1)).isNotNull();
    runCommand(new AdminCommand.Apply(SimulatedPipeline.createFile("card", 2), 0));
    assertAllRestoredAndReady();
  }

  @Test
  void epochSurvivesADamagedCacheAndAnEmptiedDisk() throws IOException {
    runForSeconds(5);
    restoreMachines(cluster.getMachines());
    SimulatedDisk damagedDisk = lastMachine.getDisk();
    damagedDisk.getFiles().corruptByte("control/metadata", 40);

    for (SimulatedDisk disk : List.of(damagedDisk, new SimulatedDisk())) {
      lastMachine.killProcess();
      lastMachine.replaceDisk(disk);
      lastMachine.startProcess();
      runForSeconds(8);
      assertAllRestoredAndReady();
    }
  }
}
