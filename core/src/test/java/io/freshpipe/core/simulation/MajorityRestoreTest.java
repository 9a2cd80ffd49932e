package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.Session;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.metadata.report.ClusterStatus;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two of three nodes start from a cold backup, and the third keeps its later disk. */
class MajorityRestoreTest {
  private static final List<Integer> RESTORED_IDS = List.of(1, 2);
  private static final List<Integer> UNRESTORED_IDS = List.of(3);
  private static final String KEY = "c-1";
  private static final String CONFLICT = "nodes [1, 2] started from old or empty disks";

  private final RestoreFixture fixture = new RestoreFixture(3, 0, 1);
  private final Session session = new Session();
  private RestoreFixture.Backup backup;

  @BeforeEach
  void writeEventsBeforeTheBackup() {
    fixture.writeEvents(session, KEY, 2);
  }

  @AfterEach
  void closeCluster() {
    fixture.close();
  }

  @Test
  void groupWaitsThroughRestartsUntilRecoverRefusesTheSessionOnce() {
    restoreMajorityBesideOutdatedNode();
    fixture.startNodes(fixture.listNodeIds());
    fixture.restartAllNodes();

    assertBlocked(fixture.listNodeIds(), "recover --trust-disk on one of nodes [1, 2]");
    assertThat(readKey(new Session()).status()).isEqualTo(ReadStatus.REFUSED);

    fixture.recoverNode(1);
    fixture.writeEvents(new Session(), KEY, 10);

    assertRefusedOnce(13);
  }

  @Test
  void groupContinuesOnceTheUnrestoredNodeIsEmptied() {
    restoreMajorityBesideOutdatedNode();
    fixture.startNodes(fixture.listNodeIds());

    fixture.stopNodes(UNRESTORED_IDS);
    fixture.restoreDisks(backup, List.of());
    emptyNodes(UNRESTORED_IDS);
    fixture.writeEvents(new Session(), KEY, 10);

    assertRefusedOnce(12);
  }

  @Test
  void sessionContinuesOnceALaterDiskIsPutBack() {
    takeBackupAndWriteEvent();
    fixture.stopNodes(UNRESTORED_IDS);
    writeAndReadLastEvents();
    RestoreFixture.Backup laterState = fixture.takeBackup(RESTORED_IDS);
    restoreMajority(laterState);
    fixture.startNodes(fixture.listNodeIds());

    fixture.stopNodes(List.of(1));
    fixture.restoreDisks(laterState, List.of(1));
    fixture.startNodes(List.of(1));
    fixture.writeEvents(new Session(), KEY, 10);

    assertThat(readKey(session).features().getValue("total")).isEqualTo(16L);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void sessionIsRefusedOnceWheneverTheThirdNodeLosesPower(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    backup = fixture.takeBackup();
    fixture.listNodeIds().forEach(nodeId -> fixture.getMachine(nodeId).startProcess());
    fixture.test.waitUntil(
        () -> RESTORED_IDS.stream().allMatch(id -> getGroup(id).isLogRecovered()));
    fixture.test.timeline.runFor(random.nextLong(seed * 200L * Timeline.MILLISECOND));
    fixture.getMachine(3).killProcess();
    fixture.getMachine(3).getDisk().loseUnsyncedBatches(random);
    List<Runnable> rollbacks = fixture.prepareRollbacks();
    fixture.writeEvents(session, KEY, 4);
    fixture.stopNodes(RESTORED_IDS);
    fixture.restoreDisks(new RestoreFixture.Backup(backup.disks(), rollbacks), RESTORED_IDS);
    fixture.startNodes(fixture.listNodeIds());

    assertBlocked(fixture.listNodeIds(), "recover --trust-disk");

    fixture.recoverNode(RESTORED_IDS.get(random.nextInt(2)));
    fixture.writeEvents(new Session(), KEY, 10);

    assertRefusedOnce(12);
  }

  @Test
  void twoEmptiedNodesWait() {
    takeBackupAndWriteEvent();
    fixture.stopNodes(RESTORED_IDS);
    RESTORED_IDS.forEach(id -> fixture.getMachine(id).getDisk().restoreWal(new SimulatedDisk()));
    fixture.startNodes(RESTORED_IDS);

    assertBlocked(RESTORED_IDS, "recover --trust-disk");

    fixture.recoverNode(2);

    assertRefusedOnce(3);
  }

  @Test
  void everyNodeNamesRecoverWhileTwoEmptiedNodesWait() {
    takeBackupAndWriteEvent();
    fixture.stopNodes(RESTORED_IDS);
    emptyNodes(RESTORED_IDS);
    fixture.test.timeline.runFor(10 * Timeline.SECOND);

    for (int nodeId : fixture.listNodeIds()) {
      assertThat(fixture.getMachine(nodeId).getProcess().getNode().findUnreadyReason())
          .as("node %d", nodeId)
          .contains("nodes [1, 2]", "recover");
    }
    assertThat(
            fixture
                .test
                .readStatus(3, ClusterStatus.Detail.FULL)
                .partitions()
                .getFirst()
                .blockedReason())
        .contains("nodes [1, 2]", "recover");
  }

  @Test
  void oldDisksInTurnNeedNoOperator() {
    takeBackupAndWriteEvent();
    for (int nodeId : fixture.listNodeIds()) {
      fixture.stopNodes(List.of(nodeId));
      fixture.getMachine(nodeId).replaceDisk(backup.disks().get(nodeId - 1).copy());
      fixture.startNodes(List.of(nodeId));
    }
    for (int nodeId : fixture.listNodeIds()) {
      // The node returns before its removal, so it starts as a voter.
      fixture.getMachine(nodeId).killProcess();
      fixture.getMachine(nodeId).replaceDisk(backup.disks().get(nodeId - 1).copy());
      fixture.startNodes(List.of(nodeId));
      assertThat(getGroup(nodeId).isLogRecovered()).isTrue();
    }

    writeAndReadLastEvents();
  }

  @Test
  void outdatedNodeRejoinsAfterManyRestartsOfTheOthers() {
    takeBackupAndWriteEvent();
    fixture.stopNodes(UNRESTORED_IDS);
    fixture.test.timeline.runFor(2 * Timeline.SECOND);
    for (int restartIndex = 0; restartIndex < 20; restartIndex++) {
      fixture.stopNodes(RESTORED_IDS);
      fixture.startNodes(RESTORED_IDS);
    }
    fixture.startNodes(UNRESTORED_IDS);
    // These starts remove the old ids.
    fixture.restartAllNodes();
    fixture.restartAllNodes();

    assertThat(getGroup(3).getMembership().voters()).hasSize(3);
    assertThat(fixture.listNodeIds()).allMatch(id -> getGroup(id).isLogRecovered());
    writeAndReadLastEvents();
  }

  @Test
  void lateStarterWaitsUntilItsStartIsDurableOnBothPeers() {
    backup = fixture.takeBackup();
    fixture.listNodeIds().forEach(nodeId -> fixture.getMachine(nodeId).startProcess());
    fixture.getMachine(2).getProcess().setWalStalled(true);
    fixture.writeEvents(session, KEY, 1);

    fixture.getMachine(3).getProcess().setWalStalled(true);
    fixture.getMachine(2).getProcess().setWalStalled(false);
    fixture.test.timeline.runFor(Timeline.SECOND);

    assertThat(getGroup(2).getBlockedReason()).contains("waits for reports from nodes [3]");
  }

  @Test
  void markedMajorityAnswersNoReadUntilTheThirdNodeIsRestored() throws IOException {
    restoreMajorityBesideOutdatedNode();
    fixture.markRestored(RESTORED_IDS, 0);
    fixture.startNodes(fixture.listNodeIds());

    assertThat(readKey(new Session()).status()).isEqualTo(ReadStatus.REFUSED);

    fixture.stopNodes(UNRESTORED_IDS);
    fixture.restoreDisks(backup, UNRESTORED_IDS);
    fixture.markRestored(UNRESTORED_IDS, 0);
    fixture.startNodes(UNRESTORED_IDS);

    assertRefusedOnce(2);
  }

  private void takeBackupAndWriteEvent() {
    backup = fixture.takeBackup();
    fixture.startNodes(fixture.listNodeIds());
    fixture.writeEvents(session, KEY, 1);
    fixture.test.timeline.runFor(2 * Timeline.SECOND);
  }

  private void restoreMajorityBesideOutdatedNode() {
    takeBackupAndWriteEvent();
    RestoreFixture.Backup survivingState = fixture.takeBackup(UNRESTORED_IDS);
    writeAndReadLastEvents();
    fixture.stopNodes(RESTORED_IDS);
    restoreMajority(survivingState);
  }

  /**
   * Restores the disks of {@code backup}, and rolls the observer back to {@code survivingState}.
   */
  private void restoreMajority(RestoreFixture.Backup survivingState) {
    fixture.restoreDisks(
        new RestoreFixture.Backup(backup.disks(), survivingState.observerRollbacks()),
        RESTORED_IDS);
  }

  private void emptyNodes(List<Integer> stoppedIds) {
    stoppedIds.forEach(nodeId -> fixture.getMachine(nodeId).replaceDisk(new SimulatedDisk()));
    fixture.startNodes(stoppedIds);
  }

  private void writeAndReadLastEvents() {
    fixture.writeEvents(session, KEY, 3);
    fixture.test.timeline.runFor(Timeline.SECOND);
    assertThat(readKey(session).features().getValue("total")).isEqualTo(6L);
  }

  private void assertBlocked(List<Integer> nodeIds, String remedy) {
    nodeIds.forEach(id -> assertThat(getGroup(id).getBlockedReason()).contains(CONFLICT, remedy));
  }

  private void assertRefusedOnce(long expectedTotal) {
    ReadResult answer = fixture.assertRefusedOnce(fixture.test.connectClient(), session, KEY);
    assertThat(answer.features().getValue("total")).isEqualTo(expectedTotal);
  }

  private RaftGroup getGroup(int nodeId) {
    return fixture.getGroup(nodeId, 0);
  }

  private ReadResult readKey(Session readSession) {
    return fixture.readKey(fixture.test.connectClient(), readSession, KEY);
  }
}
