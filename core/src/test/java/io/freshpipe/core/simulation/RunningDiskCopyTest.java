package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.ReadCause;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.Session;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.protocol.message.HistoryId;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Nodes return to copies of their running disks, which no start id reveals. */
class RunningDiskCopyTest {
  private static final List<Integer> NODE_IDS = List.of(1, 2, 3);
  private static final String KEY = "c-1";
  private static final String OTHER_KEY = "c-2";

  @AutoClose private final RestoreFixture fixture = new RestoreFixture(3, 0, 1);
  private final Session session = new Session();

  private static final class LostEventsError extends AssertionError {
    private static final long serialVersionUID = 1;
  }

  @BeforeEach
  void writeFirstEvents() {
    fixture.writeEvents(session, KEY, 5);
    fixture.test.timeline.runFor(SECOND);
  }

  @Test
  void sessionWithLostEventsIsRefusedAndRevealsTheLoss() {
    Session earlierSession = Session.fromToken(session.toToken());
    loseEventsOnTwoCopies();
    fixture.writeEvents(new Session(), OTHER_KEY, 20);

    assertThat(readKey(Session.fromToken(session.toToken())).cause())
        .isEqualTo(ReadCause.CLUSTER_RESTORED);

    fixture.test.timeline.runFor(SECOND);
    fixture.assertRefusedOnce(fixture.test.connectClient(), earlierSession, KEY);
  }

  @Test
  void writeOfASessionWithLostEventsRevealsTheLoss() {
    loseEventsOnTwoCopies();
    HistoryId historyId = fixture.test.getHistoryId();

    fixture.writeEvents(session, OTHER_KEY, 20);

    fixture.test.waitUntil(
        () -> !fixture.test.cluster.getNewestMetadata().history().isValid(historyId));
  }

  @Test
  void sessionContinuesAfterAPowerLoss() {
    fixture.restartAllNodes();
    fixture.writeEvents(new Session(), OTHER_KEY, 20);

    assertThat(readKey(session).status()).isEqualTo(ReadStatus.FRESH);
  }

  @Test
  void uploadedTailRevealsTheLoss() {
    try (StoreFixture stored = new StoreFixture(1, 3, StoreFixture.createStorage(false), null)) {
      stored.writeEvents(1);
      stored.runSeconds(3);
      OldDisks disks = new OldDisks(stored.test.cluster);
      stored.writeEvents(1);
      stored.runSeconds(3);
      HistoryId historyId = stored.test.getHistoryId();

      disks.restartNodes(3);

      stored.test.waitUntil(
          () -> !stored.test.cluster.getNewestMetadata().history().isValid(historyId));
    }
  }

  @Test
  @ExpectedToFail(
      value = "Without a session or a store, the nodes cannot tell two copies from a power loss",
      withExceptions = LostEventsError.class)
  void newSessionMissesNoEventAfterTwoCopies() {
    loseEventsOnTwoCopies();

    requireAllEventsOrRefusal();
  }

  @Test
  @ExpectedToFail(
      value = "The pair cannot tell a disk from before recover from a power loss of that node",
      withExceptions = LostEventsError.class)
  void pairMissesNoEventAfterACopyFromBeforeRecover() {
    continuePairFromBeforeRecover();

    requireAllEventsOrRefusal();
  }

  @Test
  void statusNamesTheNodeThatHasTheEventsFromAfterRecover() {
    continuePairFromBeforeRecover();

    fixture.startNodes(List.of(3));
    fixture.test.timeline.runFor(3 * SECOND);

    assertThat(
            NODE_IDS.stream()
                .map(
                    nodeId ->
                        NodeInspector.findControlProblem(
                            fixture.getMachine(nodeId).getProcess().getNode()))
                .filter(Objects::nonNull))
        .singleElement()
        .asString()
        .contains("nodes 3 and", "only copy", "delete neither");
  }

  private void loseEventsOnTwoCopies() {
    fixture.getMachine(3).killProcess();
    RestoreFixture.Backup copies = copyDisks();
    fixture.writeEvents(session, KEY, 5);
    fixture.stopNodes(List.of(1, 2));
    fixture.restoreDisks(copies, List.of(1, 2));
    fixture.startNodes(NODE_IDS);
  }

  private void continuePairFromBeforeRecover() {
    fixture.stopNodes(List.of(3));
    fixture.test.waitUntil(
        () ->
            fixture.getGroup(1, 0).getMembership().voters().size() == 2
                && fixture.getGroup(1, -1).getMembership().voters().size() == 2);
    fixture.test.timeline.runFor(SECOND);
    fixture.stopNodes(List.of(2));
    fixture.startNodes(List.of(3));
    RestoreFixture.Backup copies = copyDisks();
    fixture.recoverNode(1);
    fixture.recoverNode(3);
    fixture.writeEvents(new Session(), KEY, 5);
    fixture.stopNodes(List.of(1, 3));
    fixture.restoreDisks(copies, List.of(1));
    fixture.startNodes(List.of(1, 2));
  }

  private RestoreFixture.Backup copyDisks() {
    return new RestoreFixture.Backup(
        NODE_IDS.stream().map(nodeId -> fixture.getMachine(nodeId).getDisk().copy()).toList(),
        fixture.prepareRollbacks());
  }

  private void requireAllEventsOrRefusal() {
    ReadResult result = readKey(new Session());
    if (result.status() == ReadStatus.FRESH && !result.features().getValue("total").equals(10L)) {
      throw new LostEventsError();
    }
  }

  private ReadResult readKey(Session readSession) {
    return fixture.readKey(fixture.test.connectClient(), readSession, KEY);
  }
}
