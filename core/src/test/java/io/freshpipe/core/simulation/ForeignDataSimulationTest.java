package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.core.base.freshness.Watermark;
import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.consensus.transport.PeerIdentity;
import io.freshpipe.core.controller.ControlPlane;
import io.freshpipe.core.controller.InitialMetadata;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.node.FoundingStorage;
import io.freshpipe.core.node.Node;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.core.storage.rowstore.BaseDirectory;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.HistoryId;
import io.freshpipe.protocol.message.MetadataVersions;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Nodes, files and writes from the other side of a restore, or from another founding. */
class ForeignDataSimulationTest {
  private static final int PARTITION_COUNT = 2;
  private static final Instant RESTORE_TIME = Instant.parse("2030-01-02T03:04:00Z");

  private final DirectedCluster test = new DirectedCluster(3, PARTITION_COUNT);
  private final List<SimulatedMachine> machines = test.cluster.getMachines();

  @AfterEach
  void closeCluster() {
    test.close();
  }

  @Test
  void writeWithAnotherHistoryIdIsRefused() throws IOException {
    HistoryId earlierId = test.getHistoryId();
    markRestored(machines);
    startMachines();

    assertThat(sendWrite(earlierId).code()).isEqualTo(ErrorCode.OTHER_HISTORY);
    assertThat(sendWrite(new HistoryId(Long.MAX_VALUE, 1)).code())
        .isEqualTo(ErrorCode.OTHER_HISTORY);
  }

  @Test
  void clientWithAnotherHistoryIdGetsATableOfALowerVersion() {
    Request request = new Request.GetRouting(1, 1000, new HistoryId(2, 7));

    assertThat(((Response.Routing) test.sendRequest(1, request)).table()).isNotNull();
  }

  @Test
  void restoreEpochSurvivesDamageToEveryCache() throws IOException {
    markRestored(machines);
    machines.forEach(machine -> machine.getDisk().getFiles().corruptByte("control/metadata", 40));
    startMachines();

    assertThat(getNode(1).findUnreadyReason()).isNull();
    assertThat(MetadataVersions.findRestoreTime(getNode(1).getMetadata().version()))
        .contains(RESTORE_TIME);
  }

  @Test
  void restoreEpochSurvivesTheLossOfEveryCacheAndMarker() throws IOException {
    markRestored(machines);
    startMachines();
    machines.forEach(SimulatedMachine::killProcess);
    machines.forEach(machine -> machine.getDisk().getFiles().deletePath("control"));
    startMachines();

    assertThat(MetadataVersions.findRestoreTime(getNode(1).getMetadata().version()))
        .contains(RESTORE_TIME);
  }

  @Test
  void nodeWithDamagedCacheRefusesAnotherEpoch() throws IOException {
    markRestored(machines.subList(0, 2));
    machines.getLast().getDisk().getFiles().corruptByte("control/metadata", 40);
    // As on a node outside the metadata group, no log has the metadata either.
    machines.getLast().getDisk().restoreWal(new SimulatedDisk());
    machines.forEach(SimulatedMachine::startProcess);

    assertThat(
            getNode(3)
                .getPeerAdmission()
                .findRefusal(1, getNode(1).getPeerAdmission().getIdentity()))
        .contains("node 3 was never restored");
  }

  @Test
  void nodeThatWasEmptiedBetweenTwoRestoresIsAdmitted() throws IOException {
    markRestored(machines.subList(0, 2));
    machines.getLast().replaceDisk(new SimulatedDisk());
    startMachines();
    assertThat(findRefusal(1, 3)).isNull();
    markRestored(machines, RESTORE_TIME.plusSeconds(60));
    startMachines();

    assertThat(findRefusal(1, 3)).isNull();
    assertThat(findRefusal(3, 1)).isNull();
  }

  @Test
  void emptiedNodeDoesNotAdoptTheEpochOfANodeThatMissedTheRestore() throws IOException {
    test.applyPipeline(1, SimulatedPipeline.createFile("card", 1));
    markRestored(machines.subList(0, 1));
    startEmptiedNodeBesideSecondNode();

    assertThat(MetadataVersions.findRestoreTime(getNode(3).getMetadata().version()))
        .contains(RESTORE_TIME);
  }

  @Test
  void emptiedNodeDoesNotAdoptThePartitionCountOfAReformattedPeer() throws IOException {
    test.applyPipeline(1, SimulatedPipeline.createFile("card", 1));
    String clusterId = getNode(1).getMetadata().clusterId();
    machines.forEach(SimulatedMachine::killProcess);
    SimulatedDisk disk = new SimulatedDisk();
    FoundingStorage.formatStorage(
        2,
        InitialMetadata.createMetadata(
            clusterId,
            Stream.of(1, 2, 3).map(test.cluster::createNodeInfo).toList(),
            PARTITION_COUNT - 1),
        FoundingStorage.startLogsAfter(Watermark.INITIAL),
        disk.openWal(_ -> {}),
        disk.getFiles(),
        new SimulatedClock(test.timeline, test.cluster.getRandom(), () -> 0),
        () -> {});
    machines.get(1).replaceDisk(disk);
    // Founding nodes compare their settings when they connect.
    test.cluster.getNetwork().cutLink(new SimulatedNetwork.Link(1, 2));
    test.cluster.getNetwork().cutLink(new SimulatedNetwork.Link(2, 1));
    startEmptiedNodeBesideSecondNode();

    assertThat(getNode(3).getMetadata().getPartitionCount()).isEqualTo(PARTITION_COUNT);
    assertThat(
            getNode(3)
                .getPeerAdmission()
                .findRefusal(2, new PeerIdentity(1, 0, 1, 1, HistoryId.INITIAL)))
        .contains("node 2 was formatted for 1 partitions");
  }

  @Test
  void emptiedVoterOfAPairAdoptsTheOtherVotersMetadata() {
    test.applyPipeline(1, SimulatedPipeline.createFile("card", 1));
    machines.getFirst().killProcess();
    test.waitUntil(
        () ->
            NodeInspector.findGroup(getNode(2), ClusterMetadata.METADATA_GROUP)
                    .getMembership()
                    .voters()
                    .size()
                == 2);
    restartBesideEmptiedNode();

    assertThat(getNode(3).getMetadata()).isNotNull();
  }

  @Test
  void operatorCanMakeAnEmptiedNodeAdoptTheMetadataOfItsOnlyPeer() {
    test.applyPipeline(1, SimulatedPipeline.createFile("card", 1));
    restartBesideEmptiedNode();
    assertThat(getNode(3).findUnreadyReason()).contains("second node");

    assertThat(getNode(3).trustDisk(_ -> true)).containsExactly(Node.OFFERED_METADATA);

    test.waitUntil(() -> getNode(3).getMetadata() != null);
  }

  @Test
  void startDeletesBasesOfUnassignedIds() throws IOException {
    FileStore files = machines.getFirst().getDisk().getFiles();
    BaseDirectory directory = BaseDirectory.forReplica(files, 0);
    publishEmptyFile(
        files, directory.getFileName(getNode(1).getMetadata().catalog().nextViewId(), 0));
    machines.getFirst().killProcess();
    startMachines();

    assertThat(directory.listFiles()).isEmpty();
  }

  @Test
  void restoreRefusesABackupThatWasCopiedOverLaterData() throws IOException {
    FileStore backup = machines.getFirst().getDisk().copy().getFiles();
    test.applyPipeline(1, SimulatedPipeline.createFile("card", 1));
    test.timeline.runFor(Timeline.SECOND);
    for (FileStore.FileInfo file : machines.getFirst().getDisk().getFiles().listFiles("control")) {
      if (!file.name().equals("control/metadata")) {
        publishEmptyFile(backup, file.name());
      }
    }

    assertThatThrownBy(() -> ControlPlane.markRestored(backup, RESTORE_TIME))
        .hasMessageContaining("files from after the backup");
  }

  private SimulatedNode getNode(int nodeId) {
    return test.cluster.findProcess(nodeId).getNode();
  }

  /** Returns why {@code nodeId} refuses the hello of {@code peerId}, or null. */
  private @Nullable String findRefusal(int nodeId, int peerId) {
    ByteWriter hello = new ByteWriter();
    getNode(peerId).getPeerAdmission().getIdentity().writeTo(hello);
    return getNode(nodeId)
        .getPeerAdmission()
        .findRefusal(peerId, PeerIdentity.readFrom(new ByteReader(hello.toByteArray())));
  }

  private Response.Failure sendWrite(HistoryId id) {
    return (Response.Failure)
        test.sendRequest(1, new Request.Write(1, 0, id.metadataVersion(), id, false, new byte[0]));
  }

  private void markRestored(List<SimulatedMachine> restoredMachines) throws IOException {
    markRestored(restoredMachines, RESTORE_TIME);
  }

  private void markRestored(List<SimulatedMachine> restoredMachines, Instant restoreTime)
      throws IOException {
    machines.forEach(SimulatedMachine::killProcess);
    for (SimulatedMachine machine : restoredMachines) {
      ControlPlane.markRestored(machine.getDisk().getFiles(), restoreTime);
    }
  }

  /** Empties node 3, which hears from node 1 only seconds after node 2. */
  private void startEmptiedNodeBesideSecondNode() {
    machines.getLast().replaceDisk(new SimulatedDisk());
    test.cutLinks(List.of(1), List.of(3));
    startMachines();
    assertThat(getNode(3).getMetadata()).isNull();
    test.restoreLinks();
    test.timeline.runFor(5 * Timeline.SECOND);
  }

  /** Leaves node 1 stopped, restarts node 2, and empties node 3. */
  private void restartBesideEmptiedNode() {
    machines.forEach(SimulatedMachine::killProcess);
    machines.getLast().replaceDisk(new SimulatedDisk());
    machines.subList(1, 3).forEach(SimulatedMachine::startProcess);
    test.timeline.runFor(5 * Timeline.SECOND);
  }

  private void startMachines() {
    machines.forEach(SimulatedMachine::startProcess);
    test.timeline.runFor(5 * Timeline.SECOND);
  }

  private static void publishEmptyFile(FileStore files, String name) throws IOException {
    try (FileStore.Writer writer = files.createFile(name)) {
      writer.publish();
    }
  }
}
