package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadCause;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.Session;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.core.control.ClusterMetadata;
import io.freshpipe.core.control.ControlPlane;
import io.freshpipe.core.partition.LogTuning;
import io.freshpipe.core.transport.PeerIdentity;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes start from a cold backup, without the {@code restore} command. */
class UnmarkedRestoreTest {
  private static final String PIPELINE =
      """
      streams: {payments: {retention: 35d, fields: {card: string}, keys: {card: card}}}
      views:
        totals:
          version: 1
          entity: card
          features: {total: {stream: payments, function: count, window: 1h}}
      """;

  private static final int PARTITION_COUNT = 9;

  private DirectedCluster test = new DirectedCluster(9, PARTITION_COUNT);
  private Session session = new Session();
  private List<SimulatedDisk> backup;
  private List<Runnable> observerRollbacks;
  private SimulatedClient client;
  private List<Integer> metadataIds;
  // Its partition shares no node with the metadata group.
  private String key;

  @BeforeEach
  void readEventsThatTheBackupLacks() {
    test.applyPipeline(1, PIPELINE);
    test.waitUntilReady("totals", 1);
    ClusterMetadata metadata = test.cluster.getNewestMetadata();
    metadataIds = metadata.metadataPlacement().hosts();
    int partition =
        IntStream.range(0, PARTITION_COUNT)
            .filter(
                each ->
                    metadata.getPlacement(each).hosts().stream().noneMatch(metadataIds::contains))
            .findFirst()
            .orElseThrow();
    key = DirectedCluster.findKey(partition, PARTITION_COUNT);
    takeBackup();
    restartWithDisks(copyDisks());
    client = test.connectClient();
    writeEvents("observed", 5);
    assertThat(readKey(client, session).offset()).isEqualTo(5);
  }

  @AfterEach
  void closeCluster() {
    test.close();
  }

  @Test
  void tokenIsRefusedOnce() {
    restoreBackup();
    writeEvents("other", 10);

    assertRefusedOnce(test.connectClient(), Session.fromToken(session.toToken()));
  }

  @Test
  void clientWithTheDiscardedRoutingTableIsRefusedOnce() {
    // The client's refresh and its read then arrive together.
    test.cutLinks(List.of(client.getId()), test.listNodesExcept(List.of()));
    restoreBackup();
    writeEvents("other", 10);
    test.restoreLinks();

    assertRefusedOnce(client, session);
  }

  @Test
  void nodeRefusesAReadOfTheDiscardedHistory() {
    restoreBackup();
    Request read =
        new Request.Read(
            1,
            0,
            "totals",
            1,
            new byte[] {1},
            0,
            false,
            50,
            session.getMetadataSequence(),
            0,
            false,
            0);

    assertThat(test.sendRequest(1, read))
        .isInstanceOfSatisfying(
            Response.Failure.class,
            failure -> assertThat(failure.message()).contains("before a restore"));
  }

  @Test
  void nodeWithTheDiscardedHistoryIsRefused() {
    PeerIdentity discarded = test.cluster.findProcess(3).getNode().getPeerAdmission().getIdentity();
    restoreBackup();

    assertThat(test.cluster.findProcess(1).getNode().getPeerAdmission().findRefusal(3, discarded))
        .contains("from after the backup");
  }

  @Test
  void sessionIsRefusedWithoutAMetadataLeader() {
    test.cutLinks(metadataIds, metadataIds);
    restoreBackup();
    writeEvents("other", 10);

    assertThat(readKey(test.connectClient(), session).status()).isEqualTo(ReadStatus.REFUSED);

    test.restoreLinks();
    assertRefusedOnce(test.connectClient(), session);
  }

  @Test
  void sessionSurvivesARestartWithoutAMetadataLeader() {
    test.cutLinks(metadataIds, metadataIds);
    restartWithDisks(copyDisks());

    assertThat(readKey(test.connectClient(), session).status()).isEqualTo(ReadStatus.FRESH);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreThatLowersTheEpochRefusesSessionsOnce(boolean isMarked) throws IOException {
    Instant restoreTime = Instant.parse("2030-01-02T03:04:00Z");
    List<SimulatedDisk> secondBackup = backup.stream().map(SimulatedDisk::copy).toList();
    markBackup(restoreTime);
    restoreBackup();
    assertRefusedOnce(client, session);
    writeEvents("discarded", 5);
    assertThat(readKey(client, session).offset()).isEqualTo(5);
    Session continuedSession = Session.fromToken(session.toToken());

    backup = secondBackup;
    if (isMarked) {
      markBackup(restoreTime.minusSeconds(60));
    }
    restoreBackup();
    writeEvents("other", 10);

    assertRefusedOnce(test.connectClient(), continuedSession);
    assertRefusedOnce(client, session);
  }

  @Test
  void sessionIsRefusedIfNoLeaderFollowedTheBackup() {
    takeBackup();
    test.cutLinks(metadataIds, metadataIds);
    restartWithDisks(copyDisks());
    writeEvents("discarded", 5);
    assertThat(readKey(client, session).offset()).isEqualTo(10);
    test.restoreLinks();

    assertRefusedOnceAfterRestore();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void sessionIsRefusedAtFeatureLevel1(int indexNodeCount) {
    startAtFeatureLevel1(indexNodeCount);

    assertRefusedOnceAfterRestore();
  }

  @Test
  void sessionIsRefusedIfTheMetadataGroupKeepsItsDisks() {
    List<SimulatedDisk> disks = new ArrayList<>(copyDisks());
    int partition = readKey(client, session).partition();
    for (int nodeId : test.cluster.getNewestMetadata().getPlacement(partition).hosts()) {
      disks.set(nodeId - 1, backup.get(nodeId - 1));
    }
    observerRollbacks.get(partition - ClusterMetadata.METADATA_GROUP).run();
    restartWithDisks(disks);
    writeEvents("other", 10);

    assertRefusedOnce(test.connectClient(), Session.fromToken(session.toToken()));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void writeOfTheSessionDoesNotHideTheRestore(int featureLevel) {
    if (featureLevel == 1) {
      startAtFeatureLevel1(0);
    }
    restoreBackup();
    writeEvents("other", 10, session);

    assertRefusedOnce(test.connectClient(), Session.fromToken(session.toToken()));
  }

  @Test
  void sessionWhoseWriteWasDiscardedIsRefused() {
    startAtFeatureLevel1(0);
    session = new Session();
    writeEvents("discarded", 1, session);

    assertRefusedOnceAfterRestore();
  }

  @Test
  void resetSessionIsRefusedBeforeThePartitionHasANewEvent() {
    startAtFeatureLevel1(0);
    session.discardOffsetsOnce(session.getResetCount());
    assertThat(session.takeUnreportedReset()).isTrue();
    writeEvents("unread", 1, session);
    restoreBackup();

    ReadResult result = readKey(test.connectClient(), Session.fromToken(session.toToken()));

    assertThat(result.cause()).isEqualTo(ReadCause.UNAVAILABLE);
  }

  @Test
  void gapSurvivesCompactionAndARestart() {
    startAtFeatureLevel1(0);
    restoreBackup();
    writeEvents("other", 10);
    test.timeline.runFor(2 * LogTuning.DEFAULT.sealAgeNanos());
    restartWithDisks(copyDisks());

    assertRefusedOnce(test.connectClient(), session);
  }

  @Test
  void sessionSurvivesARestoreThatKeepsItsEvents() {
    startAtFeatureLevel1(0);
    takeBackup();
    restartWithDisks(copyDisks());
    Session laterSession = new Session();
    writeEvents("discarded", 1, laterSession);
    restoreBackup();
    writeEvents("other", 10, session);

    assertThat(readKey(client, session).offset()).isEqualTo(15);
    assertRefusedOnce(client, laterSession);
  }

  @Test
  void fullTokenIsRefusedOnce() {
    fillToken();

    assertRefusedOnceAfterRestore();
  }

  @Test
  void sessionSurvivesARestartOfAllNodes() {
    restartWithDisks(copyDisks());

    assertThat(readKey(test.connectClient(), session).status()).isEqualTo(ReadStatus.FRESH);
  }

  /** Replaces the cluster by one without version gaps, so that only source times show a restore. */
  private void startAtFeatureLevel1(int indexNodeCount) {
    test.close();
    test =
        new DirectedCluster(
            new SimulatedCluster.Shape(
                9,
                indexNodeCount,
                PARTITION_COUNT,
                Timeline.MILLISECOND,
                1L << 30,
                1L << 30,
                3_600_000,
                LogTuning.DEFAULT));
    session = new Session();
    readEventsThatTheBackupLacks();
  }

  private void assertRefusedOnceAfterRestore() {
    restoreBackup();
    writeEvents("other", 10);
    assertRefusedOnce(test.connectClient(), Session.fromToken(session.toToken()));
  }

  /** Stands for the reads of a cluster with 1,000 partitions, which displace all source times. */
  private void fillToken() {
    for (int partition = PARTITION_COUNT; partition < 1000; partition++) {
      session.recordWrite(partition, 1);
    }
  }

  private void takeBackup() {
    backup = copyDisks();
    observerRollbacks =
        IntStream.range(ClusterMetadata.METADATA_GROUP, PARTITION_COUNT)
            .mapToObj(test.cluster.getObserver()::prepareRollback)
            .toList();
  }

  private void assertRefusedOnce(SimulatedClient reader, Session readSession) {
    assertThat(readKey(reader, readSession).cause()).isEqualTo(ReadCause.CLUSTER_RESTORED);
    assertThat(readKey(reader, readSession).status()).isEqualTo(ReadStatus.FRESH);
  }

  private List<SimulatedDisk> copyDisks() {
    return test.cluster.getMachines().stream().map(machine -> machine.getDisk().copy()).toList();
  }

  private void markBackup(Instant restoreTime) throws IOException {
    for (SimulatedDisk disk : backup) {
      ControlPlane.markRestored(disk.getFiles(), restoreTime);
    }
  }

  private void restoreBackup() {
    observerRollbacks.forEach(Runnable::run);
    restartWithDisks(backup);
  }

  private void restartWithDisks(List<SimulatedDisk> disks) {
    test.cluster.getMachines().forEach(SimulatedMachine::killProcess);
    test.timeline.runFor(5 * Timeline.SECOND);
    for (SimulatedMachine machine : test.cluster.getMachines()) {
      machine.replaceDisk(disks.get(machine.getId() - 1));
      machine.startProcess();
    }
    test.timeline.runFor(5 * Timeline.SECOND);
  }

  private void writeEvents(String idPrefix, int eventCount) {
    writeEvents(idPrefix, eventCount, new Session());
  }

  private void writeEvents(String idPrefix, int eventCount, Session writeSession) {
    List<WriteResult> results =
        test.startWrite(
            test.connectClient(),
            "payments",
            IntStream.range(0, eventCount)
                .mapToObj(
                    index ->
                        Map.of(
                            "event_id",
                            idPrefix + index,
                            "event_time",
                            test.timeline.getWallMillis(),
                            "card",
                            key))
                .toList(),
            WriteOptions.DEFAULT.withSession(writeSession));
    test.waitUntil(() -> !results.isEmpty());
    assertThat(results).allMatch(WriteResult::isAcknowledged);
  }

  private ReadResult readKey(SimulatedClient reader, Session readSession) {
    List<ReadResult> results = new ArrayList<>();
    ReadOptions options =
        ReadOptions.DEFAULT.withSession(readSession).withTimeout(Duration.ofSeconds(10));
    reader.runOnLoop(
        () ->
            reader
                .getCore()
                .read(
                    List.of(new KeyRead("totals", key)),
                    options,
                    context -> results.addAll(context.results())));
    test.waitUntil(() -> !results.isEmpty());
    return results.getFirst();
  }
}
