package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.Session;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.node.Node;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Node 3 misses a restore that undoes the drop of a stream, and is then part of a second backup and
 * restore. All nodes then have one restore epoch, and node 3 has the highest metadata version.
 */
class MissedRestoreTest {
  private static final List<Integer> RESTORED_IDS = List.of(1, 2);
  private static final int MISSED_ID = 3;
  private static final String KEY = "c-1";

  private final RestoreFixture fixture = new RestoreFixture(3, 0, 2);
  private final DirectedCluster test = fixture.test;

  @BeforeEach
  void restoreTwice() throws IOException {
    fixture.writeEvents(new Session(), KEY, 5);
    // The other two become the only voters, so they can start without it.
    fixture.stopNodes(List.of(MISSED_ID));
    test.timeline.runFor(20 * Timeline.SECOND);
    RestoreFixture.Backup backup = fixture.takeBackup();
    fixture.startNodes(fixture.listNodeIds());
    test.timeline.runFor(5 * Timeline.SECOND);
    fixture.writeEvents(new Session(), KEY, 3);
    for (int index = 0; index < 20; index++) {
      test.applyPipeline(
          1,
          "streams: {s%d: {retention: 1d, fields: {card: string}, keys: {card: card}}}"
              .formatted(index));
    }
    for (AdminCommand command :
        List.of(new AdminCommand.DropView("totals"), new AdminCommand.DropStream("payments"))) {
      assertThat(test.runCommand(1, command).status()).isEqualTo(AdminResult.Status.OK);
    }
    test.timeline.runFor(Timeline.SECOND);

    fixture.stopNodes(fixture.listNodeIds());
    fixture.restoreDisks(backup, RESTORED_IDS);
    fixture.markRestored(RESTORED_IDS, 0);
    fixture.startNodes(RESTORED_IDS);
    fixture.writeEvents(new Session(), KEY, 1);

    fixture.stopNodes(fixture.listNodeIds());
    fixture.markRestored(fixture.listNodeIds(), 1);
  }

  @AfterEach
  void closeCluster() {
    fixture.close();
  }

  @Test
  void nodeIsRefusedAfterLaterRestores() throws IOException {
    for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
      fixture.startNodes(fixture.listNodeIds());

      assertThat(findRefusal(1, MISSED_ID)).contains("missed a restore");
      assertThat(findRefusal(MISSED_ID, 1)).contains("missed a restore");
      assertThat(findRefusal(1, 2)).isNull();
      assertEventsAreKept();

      fixture.stopNodes(fixture.listNodeIds());
      fixture.markRestored(fixture.listNodeIds(), 1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void addedNodeRelaysNoDiscardedMetadata(boolean adoptsDiscardedMetadata) {
    fixture.startNodes(fixture.listNodeIds());
    assertThat(getNode(MISSED_ID).getMetadata().version())
        .isGreaterThan(getNode(1).getMetadata().version());
    test.cutLinks(List.of(4), RESTORED_IDS);

    test.cluster.addMachine().startProcess();
    test.timeline.runFor(3 * Timeline.SECOND);
    if (adoptsDiscardedMetadata) {
      assertThat(getNode(4).trustDisk(_ -> true)).containsExactly(Node.OFFERED_METADATA);
      test.timeline.runFor(Timeline.SECOND);
    }
    test.restoreLinks();
    test.timeline.runFor(5 * Timeline.SECOND);

    assertThat(findRefusal(1, 4) != null).isEqualTo(adoptsDiscardedMetadata);
    assertEventsAreKept();
  }

  @Test
  void emptiedVoterWaitsUntilTheOperatorHasEmptiedOneSide() {
    fixture.getMachine(2).replaceDisk(new SimulatedDisk());
    test.cutLinks(List.of(1), List.of(2));
    fixture.startNodes(fixture.listNodeIds());
    test.restoreLinks();
    test.timeline.runFor(5 * Timeline.SECOND);

    assertThat(getNode(2).getMetadata()).isNull();

    fixture.stopNodes(List.of(MISSED_ID));
    fixture.getMachine(MISSED_ID).replaceDisk(new SimulatedDisk());
    fixture.startNodes(List.of(MISSED_ID));
    test.timeline.runFor(5 * Timeline.SECOND);

    assertEventsAreKept();
  }

  private void assertEventsAreKept() {
    assertThat(getNode(1).getMetadata().catalog().findStream("payments")).isNotNull();
    ReadResult result = fixture.readKey(test.connectClient(), new Session(), KEY);
    assertThat(result.status()).as(result.toString()).isEqualTo(ReadStatus.FRESH);
    assertThat(result.features().getValue("total")).isEqualTo(6L);
  }

  private String findRefusal(int nodeId, int peerId) {
    return getNode(nodeId)
        .getPeerAdmission()
        .findRefusal(peerId, getNode(peerId).getPeerAdmission().getIdentity());
  }

  private SimulatedNode getNode(int nodeId) {
    return test.cluster.findProcess(nodeId).getNode();
  }
}
