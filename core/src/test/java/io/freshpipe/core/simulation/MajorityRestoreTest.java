package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.Session;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two of three nodes start from a cold backup, and the third keeps its later disk. */
class MajorityRestoreTest {
  private static final List<Integer> RESTORED_IDS = List.of(1, 2);
  private static final int UNRESTORED_ID = 3;
  private static final String KEY = "c-1";

  private final RestoreFixture fixture = new RestoreFixture(3, 0, 1);
  private final Session session = new Session();
  private RestoreFixture.Backup backup;

  @BeforeEach
  void writeEventsBeforeAndAfterABackup() {
    fixture.writeEvents(session, KEY, 2);
    backup = fixture.takeBackup();
    fixture.startNodes(fixture.listNodeIds());
    fixture.writeEvents(session, KEY, 1);
    fixture.test.timeline.runFor(2 * Timeline.SECOND);
  }

  @AfterEach
  void closeCluster() {
    fixture.close();
  }

  @Test
  @ExpectedToFail(
      value = "the unrestored log has the recorded start, so no loss is recorded",
      withExceptions = AssertionError.class)
  void sessionIsRefusedOnceIfTheUnrestoredNodeLacksItsEvents() {
    restoreMajorityBesideOutdatedNode();
    fixture.startNodes(fixture.listNodeIds());
    fixture.writeEvents(new Session(), KEY, 10);

    fixture.assertRefusedOnce(fixture.test.connectClient(), session, KEY);
  }

  @Test
  void markedMajorityAnswersNoReadUntilTheThirdNodeIsRestored() throws IOException {
    restoreMajorityBesideOutdatedNode();
    fixture.markRestored(RESTORED_IDS, 0);
    fixture.startNodes(fixture.listNodeIds());

    assertThat(readKey(new Session()).status()).isEqualTo(ReadStatus.REFUSED);

    List<Integer> remainingIds = List.of(UNRESTORED_ID);
    fixture.stopNodes(remainingIds);
    fixture.restoreDisks(backup, remainingIds);
    fixture.markRestored(remainingIds, 0);
    fixture.startNodes(remainingIds);

    fixture.assertRefusedOnce(fixture.test.connectClient(), session, KEY);
  }

  @Test
  void sessionContinuesIfTheUnrestoredNodeHasItsEvents() {
    writeAndReadLastEvents();
    restoreMajority(fixture.takeBackup());
    fixture.startNodes(fixture.listNodeIds());
    fixture.writeEvents(new Session(), KEY, 10);

    assertThat(readKey(session).features().getValue("total")).isEqualTo(16L);
  }

  private void restoreMajorityBesideOutdatedNode() {
    RestoreFixture.Backup survivingState = fixture.takeBackup(List.of(UNRESTORED_ID));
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

  private void writeAndReadLastEvents() {
    fixture.writeEvents(session, KEY, 3);
    fixture.test.timeline.runFor(Timeline.SECOND);
    assertThat(readKey(session).features().getValue("total")).isEqualTo(6L);
  }

  private ReadResult readKey(Session readSession) {
    return fixture.readKey(fixture.test.connectClient(), readSession, KEY);
  }
}
