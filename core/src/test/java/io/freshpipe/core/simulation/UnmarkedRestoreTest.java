package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.ReadCause;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.Session;
import io.freshpipe.client.WriteResult;
import io.freshpipe.core.consensus.transport.PeerIdentity;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.protocol.message.HistoryId;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes start from a cold backup, without the {@code restore} command. */
class UnmarkedRestoreTest {
  private static final int PARTITION_COUNT = 9;

  private RestoreFixture fixture;
  private DirectedCluster test;
  private Session session;
  private RestoreFixture.Backup backup;
  private SimulatedClient client;
  private List<Integer> metadataIds;

  // It shares no node with the metadata group.
  private int partition;
  private String key;

  @BeforeEach
  void startClusterWithoutIndexNodes() {
    readEventsThatTheBackupLacks(0);
  }

  @AfterEach
  void closeCluster() {
    fixture.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void tokenIsRefusedOnce(int indexNodeCount) {
    replaceCluster(indexNodeCount);

    assertRefusedOnceAfterRestore();
  }

  @Test
  void fullTokenIsRefusedOnce() {
    fillToken();

    assertRefusedOnceAfterRestore();
  }

  @Test
  void clientWithTheDiscardedRoutingTableIsRefusedOnce() {
    // The client's refresh and its read then arrive together.
    test.cutLinks(List.of(client.getId()), fixture.listNodeIds());
    restoreBackup();
    writeEvents(10);
    test.restoreLinks();

    fixture.assertRefusedOnce(client, session, key);
  }

  @Test
  void nodeWithTheDiscardedHistoryIsRefused() {
    PeerIdentity discarded = getNode(3).getPeerAdmission().getIdentity();

    restoreBackup();

    assertThat(getNode(1).getPeerAdmission().findRefusal(3, discarded))
        .contains("missed a restore");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sessionIsRefusedWithoutAMetadataLeader(boolean isTokenFull) {
    if (isTokenFull) {
      fillToken();
    }
    test.cutLinks(metadataIds, metadataIds);
    restoreBackup();

    assertThat(readKey(test.connectClient()).cause()).isEqualTo(ReadCause.UNAVAILABLE);
    assertThat(readKey(client).cause()).isEqualTo(ReadCause.UNAVAILABLE);

    test.restoreLinks();
    writeEvents(10);
    assertTokenIsRefusedOnce();
  }

  @Test
  void noWriteIsAcknowledgedUntilAMetadataLeaderFollowsTheBackup() {
    test.cutLinks(metadataIds, metadataIds);
    fixture.restartAllNodes();

    assertThat(fixture.tryWriteEvents(client, session, key, 5))
        .noneMatch(WriteResult::isAcknowledged);
    assertThat(readKey(client).offset()).isEqualTo(5);

    test.restoreLinks();
    writeEvents(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sessionSurvivesARestartOfAllNodes(boolean hasMetadataLeader) {
    test.cutLinks(hasMetadataLeader ? List.of() : metadataIds, metadataIds);

    fixture.restartAllNodes();

    assertThat(readKey(test.connectClient()).status()).isEqualTo(ReadStatus.FRESH);
    assertThat(readKey(client).status()).isEqualTo(ReadStatus.FRESH);
  }

  @Test
  void restartOfEachNodeInTurnKeepsTheHistoryId() {
    HistoryId id = test.getHistoryId();

    for (int nodeId : fixture.listNodeIds()) {
      fixture.stopNodes(List.of(nodeId));
      fixture.startNodes(List.of(nodeId));
    }

    assertThat(test.getHistoryId()).isEqualTo(id);
    writeEvents(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreThatLowersTheEpochRefusesSessionsOnce(boolean isMarked) throws IOException {
    restoreDisks();
    fixture.markRestored(fixture.listNodeIds(), 0);
    fixture.startNodes(fixture.listNodeIds());
    fixture.assertRefusedOnce(client, session, key);
    writeEvents(5);
    assertThat(readKey(client).offset()).isEqualTo(5);

    restoreDisks();
    fixture.markRestored(isMarked ? fixture.listNodeIds() : List.of(), -1);
    fixture.startNodes(fixture.listNodeIds());
    writeEvents(10);

    assertTokenIsRefusedOnce();
    fixture.assertRefusedOnce(client, session, key);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sessionIsRefusedIfTheMetadataGroupKeepsItsDisks(boolean isTokenFull) {
    if (isTokenFull) {
      fillToken();
    }

    restorePartition(fixture.listNodeIds());
    writeEvents(10);

    assertTokenIsRefusedOnce();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void sessionIsRefusedIfAllOtherNodesKeepRunning(int indexNodeCount) {
    replaceCluster(indexNodeCount);
    // The index nodes see the log again only when it is longer than before.
    test.cutLinks(
        fixture.listNodeIds().subList(9, 9 + indexNodeCount), fixture.listHostIds(partition));

    restorePartition(fixture.listHostIds(partition));
    String otherKey =
        IntStream.range(0, 1000)
            .mapToObj(index -> "d-" + index)
            .filter(each -> fixture.readKey(client, new Session(), each).partition() == partition)
            .findFirst()
            .orElseThrow();
    fixture.writeEvents(new Session(), otherKey, 5);
    writeEvents(1);
    test.restoreLinks();
    test.timeline.runFor(3 * Timeline.SECOND);

    assertThat(fixture.assertRefusedOnce(client, session, key).features().getValue("total"))
        .isEqualTo(1L);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void restoredPartitionAnswersNoReadUntilItsLossIsRecorded(int indexNodeCount) {
    replaceCluster(indexNodeCount);
    fillToken();
    test.cutLinks(metadataIds, metadataIds);

    restorePartition(fixture.listNodeIds());

    assertThat(readKey(test.connectClient()).cause()).isEqualTo(ReadCause.UNAVAILABLE);
  }

  @Test
  void restoredPartitionAcknowledgesNoWriteUntilItsLossIsRecorded() {
    test.cutLinks(metadataIds, metadataIds);

    restorePartition(fixture.listHostIds(partition));

    assertThat(fixture.tryWriteEvents(client, session, key, 10))
        .noneMatch(WriteResult::isAcknowledged);
  }

  @Test
  void indexNodeThatRunsThroughoutHidesNoRestore() {
    replaceCluster(2);
    List<Integer> replicaIds = fixture.listNodeIds().subList(0, 9);
    backup = fixture.takeBackup(replicaIds);
    fixture.startNodes(replicaIds);
    fixture.writeEvents(session, key, 1);

    fixture.stopNodes(replicaIds);
    fixture.restoreDisks(backup, replicaIds);
    fixture.startNodes(replicaIds);

    ReadResult result = readKey(test.connectClient());
    assertThat(result.cause()).as("%s", result).isEqualTo(ReadCause.CLUSTER_RESTORED);
  }

  @Test
  void recoveryFromAnOldDiskRefusesSessionsOnce() {
    List<Integer> hostIds = fixture.listHostIds(partition);
    // Copies of running nodes have the recorded start.
    backup = fixture.takeBackup(List.of());
    fixture.writeEvents(session, key, 1);
    fixture.stopNodes(hostIds);
    fixture.restorePartition(backup, partition);
    fixture.startNodes(hostIds.subList(0, 2));

    hostIds
        .subList(0, 2)
        .forEach(nodeId -> test.cluster.getObserver().trustDisk(test.cluster.findProcess(nodeId)));
    writeEvents(10);

    assertTokenIsRefusedOnce();
  }

  @Test
  void markedCopiesOfRunningNodesAnswerNoSessionUntilItIsRefused() throws IOException {
    backup = fixture.takeBackup(List.of());
    fixture.writeEvents(session, key, 1);
    fillToken();
    restoreDisks();
    fixture.markRestored(fixture.listNodeIds(), 0);
    test.cutLinks(metadataIds, metadataIds);
    fixture.startNodes(fixture.listNodeIds());

    assertThat(readKey(test.connectClient()).cause()).isEqualTo(ReadCause.UNAVAILABLE);

    test.restoreLinks();
    assertTokenIsRefusedOnce();
  }

  @Test
  void writeOfTheSessionDoesNotHideTheRestore() {
    restoreBackup();
    fixture.writeEvents(session, key, 10);

    assertTokenIsRefusedOnce();
  }

  @Test
  void sessionWhoseWriteWasDiscardedIsRefused() {
    session = new Session();
    fixture.writeEvents(session, key, 1);

    assertRefusedOnceAfterRestore();
  }

  @Test
  void resetSessionIsRefusedBeforeThePartitionHasANewEvent() {
    restoreBackup();
    assertThat(readKey(client).cause()).isEqualTo(ReadCause.CLUSTER_RESTORED);
    // The token omits this write's offset.
    fixture.writeEvents(session, key, 1);

    restoreBackup();

    assertTokenIsRefusedOnce();
  }

  @Test
  void logStartSurvivesCompactionAndARestart() {
    Session discardedSession = session;
    restoreBackup();
    session = new Session();
    fixture.writeEvents(session, key, 10);

    test.timeline.runFor(2 * LogTuning.DEFAULT.sealAgeNanos());
    fixture.restartAllNodes();

    assertThat(readKey(client).offset()).isEqualTo(10);
    fixture.assertRefusedOnce(client, discardedSession, key);
  }

  @Test
  void sessionSurvivesARestoreThatKeepsItsEvents() {
    backup = fixture.takeBackup();
    fixture.startNodes(fixture.listNodeIds());
    Session laterSession = new Session();
    fixture.writeEvents(laterSession, key, 1);

    restoreBackup();
    fixture.writeEvents(session, key, 10);

    assertThat(readKey(client).offset()).isEqualTo(15);
    fixture.assertRefusedOnce(client, laterSession, key);
  }

  private void readEventsThatTheBackupLacks(int indexNodeCount) {
    fixture = new RestoreFixture(9, indexNodeCount, PARTITION_COUNT);
    test = fixture.test;
    metadataIds = fixture.listHostIds(ClusterMetadata.METADATA_GROUP);
    partition =
        IntStream.range(0, PARTITION_COUNT)
            .filter(each -> fixture.listHostIds(each).stream().noneMatch(metadataIds::contains))
            .findFirst()
            .orElseThrow();
    key = DirectedCluster.findKey(partition, PARTITION_COUNT);
    backup = fixture.takeBackup();
    fixture.startNodes(fixture.listNodeIds());
    client = test.connectClient();
    session = new Session();
    writeEvents(5);
    test.timeline.runFor(Timeline.SECOND);
    ReadResult result = readKey(client);
    assertThat(result.offset()).as(result.toString()).isEqualTo(5);
  }

  private void replaceCluster(int indexNodeCount) {
    if (indexNodeCount > 0) {
      fixture.close();
      readEventsThatTheBackupLacks(indexNodeCount);
    }
  }

  /** Stands for the reads of a cluster with 1,000 partitions, which displace the key's offset. */
  private void fillToken() {
    IntStream.range(PARTITION_COUNT, 1000).forEach(each -> session.recordWrite(each, 1));
    session = Session.fromToken(session.toToken());
    assertThat(session.getOffset(partition)).isEmpty();
  }

  private void assertRefusedOnceAfterRestore() {
    restoreBackup();
    writeEvents(10);
    assertTokenIsRefusedOnce();
  }

  private void assertTokenIsRefusedOnce() {
    fixture.assertRefusedOnce(test.connectClient(), Session.fromToken(session.toToken()), key);
  }

  private void restoreDisks() {
    fixture.stopNodes(fixture.listNodeIds());
    fixture.restoreDisks(backup, fixture.listNodeIds());
  }

  private void restoreBackup() {
    restoreDisks();
    fixture.startNodes(fixture.listNodeIds());
  }

  private void restorePartition(List<Integer> restartedIds) {
    fixture.stopNodes(restartedIds);
    fixture.restorePartition(backup, partition);
    fixture.startNodes(restartedIds);
  }

  private void writeEvents(int eventCount) {
    fixture.writeEvents(new Session(), key, eventCount);
  }

  private ReadResult readKey(SimulatedClient reader) {
    return fixture.readKey(reader, session, key);
  }

  private SimulatedNode getNode(int nodeId) {
    return test.cluster.findProcess(nodeId).getNode();
  }
}
