package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.Session;
import io.freshpipe.core.simulation.SimulatedNetwork.Link;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes 1 and 2 restore cold copies from before the revocation of node 3. */
class RevokedNodeRestoreTest {
  private static final List<Integer> RESTORED_IDS = List.of(1, 2);
  private static final String KEY = "c-1";

  @AutoClose private final RestoreFixture fixture = new RestoreFixture(3, 0, 1);

  @Test
  void twoCopiesResumeWithTheEventsThatOnlyOneHas() throws IOException {
    fixture.writeEvents(new Session(), KEY, 5);
    List<Link> links = List.of(new Link(1, 2), new Link(2, 1), new Link(2, 3), new Link(3, 2));
    links.forEach(fixture.test.cluster.getNetwork()::cutLink);
    fixture.writeEvents(new Session(), KEY, 5);
    fixture.stopNodes(fixture.listNodeIds());
    links.forEach(fixture.test.cluster.getNetwork()::restoreLink);
    fixture.markRestored(RESTORED_IDS, 1);

    startNodes(RESTORED_IDS);

    fixture.writeEvents(new Session(), KEY, 1);
    ReadResult result = fixture.readKey(fixture.test.connectClient(), new Session(), KEY);
    assertThat(result.status()).isEqualTo(ReadStatus.FRESH);
    assertThat(result.features().getValue("total")).isEqualTo(11L);
  }

  @ParameterizedTest
  @CsvSource({"2, 1, 3", "2, 3, 1", "1, 2, 3", "1, 3, 2", "3, 1, 2"})
  void copiesOfNodesThatStoppedInTurnResume(int firstId, int secondId, int thirdId)
      throws IOException {
    fixture.writeEvents(new Session(), KEY, 5);
    stopAndAwaitRemoval(firstId);
    fixture.writeEvents(new Session(), KEY, 5);
    stopAndAwaitRemoval(secondId);
    stopAndAwaitRemoval(thirdId);
    fixture.markRestored(RESTORED_IDS, 1);

    startNodes(RESTORED_IDS);

    fixture.writeEvents(new Session(), KEY, 1);
    ReadResult result = fixture.readKey(fixture.test.connectClient(), new Session(), KEY);
    assertThat(result.status()).isEqualTo(ReadStatus.FRESH);
    assertThat(result.features().getValue("total")).isEqualTo(11L);
  }

  @Test
  void pairVoterThatIsRestoredAgainAfterACommitWithTheRevokedNodeWaits() throws IOException {
    stopAndAwaitRemoval(2);
    RestoreFixture.Backup backup = fixture.takeBackup(List.of(1, 3));
    fixture.markRestored(fixture.listNodeIds(), 1);
    fixture.startNodes(fixture.listNodeIds());
    stopAndAwaitRemoval(2);
    fixture.writeEvents(new Session(), KEY, 5);
    fixture.stopNodes(List.of(1, 3));
    fixture.getMachine(1).replaceDisk(backup.disks().getFirst());
    fixture.markRestored(List.of(1), 0);

    startNodes(RESTORED_IDS);

    assertThat(fixture.getGroup(1, 0).getBlockedReason()).contains("reports from nodes [3]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyThatIsRestoredAgainAfterACommitWithTheRevokedNodeWaits(boolean restartsThirdVoter)
      throws IOException {
    RestoreFixture.Backup backup = fixture.takeBackup();
    fixture.markRestored(fixture.listNodeIds(), 1);
    fixture.startNodes(fixture.listNodeIds());
    fixture.test.cutLinks(List.of(2), List.of(1, 3));
    fixture.writeEvents(new Session(), KEY, 5);
    fixture.stopNodes(restartsThirdVoter ? fixture.listNodeIds() : List.of(1, 3));
    fixture.test.restoreLinks();
    fixture.getMachine(1).replaceDisk(backup.disks().getFirst());
    fixture.markRestored(List.of(1), 0);

    if (restartsThirdVoter) {
      fixture.getMachine(2).startProcess();
    }
    fixture.getMachine(1).startProcess();
    fixture.getMachine(1).getProcess().getNode().setRevokedSinceRestore(peerId -> peerId == 3);
    fixture.test.timeline.runFor(5 * SECOND);

    assertThat(fixture.getGroup(1, 0).getBlockedReason()).contains("reports from nodes [3]");
  }

  @Test
  void copyFromAnEarlierBackupWaits() throws IOException {
    RestoreFixture.Backup earlier = fixture.takeBackup();
    fixture.startNodes(fixture.listNodeIds());
    fixture.writeEvents(new Session(), KEY, 5);
    fixture.stopNodes(fixture.listNodeIds());
    fixture.getMachine(1).replaceDisk(earlier.disks().getFirst());
    fixture.markRestored(RESTORED_IDS, 1);

    startNodes(RESTORED_IDS);

    assertThat(fixture.getGroup(1, 0).getBlockedReason()).contains("reports from nodes [3]");
  }

  @Test
  void copyThatHasNotRevokedTheNodeWaits() throws IOException {
    fixture.stopNodes(fixture.listNodeIds());
    fixture.markRestored(RESTORED_IDS, 1);

    startNodes(List.of(2));

    assertThat(fixture.getGroup(1, 0).getBlockedReason()).contains("reports from nodes [3]");
  }

  private void stopAndAwaitRemoval(int nodeId) {
    fixture.stopNodes(List.of(nodeId));
    fixture.test.timeline.runFor(15 * SECOND);
  }

  private void startNodes(List<Integer> revokingIds) {
    for (int nodeId : RESTORED_IDS) {
      SimulatedMachine machine = fixture.getMachine(nodeId);
      machine.startProcess();
      machine
          .getProcess()
          .getNode()
          .setRevokedSinceRestore(peerId -> peerId == 3 && revokingIds.contains(nodeId));
    }
    fixture.test.timeline.runFor(5 * SECOND);
  }
}
