package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.ErasureFixture.CARD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.client.KeyRead;
import io.freshpipe.core.base.runtime.ObjectStorage;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.operations.backup.BackupRepository;
import io.freshpipe.core.operations.backup.RestorePoint;
import io.freshpipe.core.operations.backup.StoredLog;
import io.freshpipe.core.storage.objects.ObjectKey;
import io.freshpipe.core.storage.objects.StoredErasures;
import io.freshpipe.core.storage.objects.StoredObject;
import io.freshpipe.protocol.catalog.Erasure;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewState;
import io.freshpipe.protocol.message.ClusterHistory;
import io.freshpipe.protocol.message.HistoryId;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster on old disks, and the objects of the history that it has discarded. */
class RelatedHistoryTest {
  private static final int EVENT_COUNT = 150;

  private final ObjectStorage storage = StoreFixture.createStorage(false);
  private final SlowStore store = new SlowStore(storage.store(), () -> {});
  private final BackupRepository repository = store.openRepository();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void bothHistoriesKeepTheirEvents(boolean runsRecover) throws IOException {
    String earlierId;
    try (StoreFixture fixture = new StoreFixture(1, 3, storage, null)) {
      OldDisks disks = writeEventsAndCopyDisks(fixture);
      mergeObjects(fixture);
      earlierId = formatLatestId(fixture);
      if (runsRecover) {
        disks.recoverTwoNodes();
      } else {
        disks.restartNodes(3);
      }
      fixture.runSeconds(40);
      assertReplayedTotals(fixture, 2, EVENT_COUNT);
    }
    RestorePoint point = repository.readRestorePoint(earlierId);
    assertThat(point.logs()).extracting(StoredLog::getLastOffset).containsOnly(EVENT_COUNT + 30L);
    try (StoreFixture copy = new StoreFixture(2, 3, storage, point)) {
      copy.assertTotals(1, EVENT_COUNT + 30);
    }
  }

  @Test
  void oldLogThatOutgrowsTheManifestWhileTheStoreIsAbsentRecordsTheLoss() throws IOException {
    String earlierId;
    try (StoreFixture fixture = new StoreFixture(1, 3, storage, null)) {
      OldDisks disks = writeEventsAndCopyDisks(fixture);
      mergeObjects(fixture);
      earlierId = formatLatestId(fixture);
      HistoryId historyId = getHistory(fixture).getCurrentId();
      fixture.store.setErrorProbability(1);
      disks.restartNodes(3);
      fixture.runSeconds(10);
      SimulatedClient client = fixture.test.connectClient();
      for (int i = 0; i < EVENT_COUNT; i++) {
        fixture.test.writeEvents(
            client, "payments", StoreFixture.CARDS.stream().map(fixture::createEvent).toList());
      }
      for (int i = 0; i < 3; i++) {
        fixture.test.cluster.getMachines().forEach(SimulatedMachine::killProcess);
        fixture.test.cluster.getMachines().forEach(SimulatedMachine::startProcess);
        fixture.runSeconds(5);
      }

      fixture.store.setErrorProbability(0);
      fixture.runSeconds(40);

      assertThat(getHistory(fixture).isValid(historyId)).isFalse();
      assertReplayedTotals(fixture, 2, 2 * EVENT_COUNT);
    }
    assertThat(repository.readRestorePoint(earlierId).logs())
        .extracting(StoredLog::getLastOffset)
        .containsOnly(EVENT_COUNT + 30L);
  }

  @Test
  void earlierHistoryIsDeletedOnlyAfterTheImport() throws IOException {
    try (StoreFixture fixture = new StoreFixture(2, 3, storage, null)) {
      OldDisks disks = writeEventsAndCopyDisks(fixture);
      mergeObjects(fixture);
      String earlierId = formatLatestId(fixture);
      fixture.store.setCorruptionProbability(1);
      disks.recoverTwoNodes();
      fixture.runSeconds(20);
      assertThatThrownBy(() -> repository.deleteBackup(earlierId, getHistory(fixture), false))
          .hasMessageContaining("has yet to copy its evicted history");

      fixture.store.setCorruptionProbability(0);
      fixture.runSeconds(30);
      repository.deleteBackup(earlierId, getHistory(fixture), false);
      fixture.runSeconds(20);
      assertThat(fixture.store.hasOnlyCommittedSegments()).isTrue();
      assertReplayedTotals(fixture, 2, EVENT_COUNT);
    }
  }

  @Test
  void importJoinsThePartitionsOfALaterSplit() {
    try (StoreFixture fixture = new StoreFixture(3, 3, storage, null)) {
      SimulatedClient client = fixture.test.connectClient();
      List<String> movedCards =
          List.of(DirectedCluster.findKey(2, 4), DirectedCluster.findKey(3, 4));
      fixture.test.writeEvents(
          client, "payments", movedCards.stream().map(card -> fixture.createEvent(card)).toList());
      OldDisks disks = writeEventsAndCopyDisks(fixture);
      List<Object> expectedTotals = readTotals(fixture, 1, 4);
      fixture.test.runCommand(1, new AdminCommand.SplitPartitions(4));
      mergeObjects(fixture);
      assertThat(fixture.test.cluster.getNewestMetadata().getPartitionCount()).isEqualTo(4);
      disks.recoverTwoNodes();
      fixture.runSeconds(40);
      replayVersion(fixture, 2);
      assertThat(readTotals(fixture, 2, 4)).isEqualTo(expectedTotals);
    }
  }

  @Test
  void replayFailsIfTheEarlierHistoryDroppedTheStream() {
    try (StoreFixture fixture = new StoreFixture(4, 3, storage, null)) {
      OldDisks disks = writeEventsAndCopyDisks(fixture);
      fixture.test.runCommand(1, new AdminCommand.DropView("totals"));
      fixture.test.runCommand(1, new AdminCommand.DropStream("payments"));
      fixture.runSeconds(260);
      disks.recoverTwoNodes();
      fixture.runSeconds(40);
      assertThat(awaitReplayFailure(fixture, 2)).contains("lacks events of stream 'payments'");
    }
  }

  /** The second branch has other records at the offsets after the first copy. */
  @Test
  void replayFailsInsteadOfTakingTheRecordsOfAnotherBranch() throws IOException {
    try (StoreFixture fixture = new StoreFixture(5, 3, storage, null)) {
      OldDisks disks = writeEventsAndCopyDisks(fixture);
      fixture.writeEvents(120);
      fixture.runSeconds(60);
      disks.recoverTwoNodes();
      fixture.runSeconds(30);
      SimulatedClient client = fixture.test.connectClient();
      fixture.test.writeEvents(
          client, "payments", StoreFixture.CARDS.stream().map(fixture::createEvent).toList());
      fixture.runSeconds(70);
      StoredObject object = fixture.test.cluster.getObserver().getManifest(0).objects().getLast();
      assertThat(object.lastOffset()).isEqualTo(EVENT_COUNT + 1);
      byte[] contents = store.readObject(object.formatKey(0));
      store.deleteObject(object.formatKey(0));
      assertThat(awaitReplayFailure(fixture, 2))
          .contains(object.formatKey(0), "no other object has its events");

      store.writeObject(object.formatKey(0), contents);
      assertReplayedTotals(fixture, 2, EVENT_COUNT + 1);
    }
  }

  @Test
  void erasedKeyStaysErased() throws IOException {
    try (ErasureFixture fixture = new ErasureFixture(1, 0, storage, null)) {
      fixture.writePayments(30);
      fixture.runSeconds(60);
      OldDisks disks = new OldDisks(fixture.test.cluster);
      fixture.eraseKey("card", CARD, true);
      StoredErasures.writeErasure(store, fixture.getErasures().entries().getFirst());
      fixture.waitUntilComplete();
      disks.recoverTwoNodes();
      fixture.runSeconds(10);
      fixture.reconnectClient();
      fixture.assertPaymentCounts(0, 30);
      fixture.waitUntilComplete();
      fixture.assertPaymentCounts(0, 30);
      assertThat(fixture.findCopies(CARD)).isEmpty();
    }
  }

  @Test
  void recoveryOfOnlyTheMetadataImportsErasures() throws IOException {
    Erasure erasure;
    try (ErasureFixture other = new ErasureFixture(0, 0, StoreFixture.createStorage(false), null)) {
      other.eraseKey("card", CARD, false);
      erasure = other.getErasures().entries().getFirst();
    }
    try (ErasureFixture fixture = new ErasureFixture(0, 0, storage, null)) {
      StoredErasures.writeErasure(store, erasure);
      List<SimulatedMachine> machines = fixture.test.cluster.getMachines();
      machines.forEach(SimulatedMachine::killProcess);
      machines.subList(0, 2).forEach(SimulatedMachine::startProcess);
      fixture.runSeconds(5);
      for (SimulatedMachine machine : machines.subList(0, 2)) {
        SimulatedProcess process = machine.getProcess();
        process.runOnLoop(
            () ->
                process.getNode().trustDisk(groupId -> groupId == ClusterMetadata.METADATA_GROUP));
      }
      fixture.runSeconds(5);

      assertThat(fixture.getErasures().entries())
          .extracting(Erasure::keyHash)
          .containsExactly(erasure.keyHash());
    }
  }

  private static OldDisks writeEventsAndCopyDisks(StoreFixture fixture) {
    fixture.writeEvents(EVENT_COUNT);
    fixture.runSeconds(10);
    return new OldDisks(fixture.test.cluster);
  }

  private static void mergeObjects(StoreFixture fixture) {
    List<String> keys = fixture.store.listSegmentKeys();
    fixture.runSeconds(200);
    fixture.writeEvents(30);
    fixture.runSeconds(60);
    assertThat(keys).anyMatch(key -> !fixture.store.listSegmentKeys().contains(key));
  }

  private static ClusterHistory getHistory(StoreFixture fixture) {
    return fixture.test.cluster.getNewestMetadata().history();
  }

  private static String formatLatestId(StoreFixture fixture) {
    return "latest-" + ObjectKey.formatId(getHistory(fixture).getCurrentId());
  }

  private static void replayVersion(StoreFixture fixture, int version) {
    fixture.applyVersion(version);
    fixture.test.waitUntilReady("totals", version);
  }

  private static void assertReplayedTotals(StoreFixture fixture, int version, long expectedCount) {
    replayVersion(fixture, version);
    assertThat(readTotals(fixture, version, 2)).containsOnly(expectedCount);
  }

  /** Returns the total of one card in each of {@code partitionCount} partitions. */
  private static List<Object> readTotals(StoreFixture fixture, int version, int partitionCount) {
    SimulatedClient client = fixture.test.connectClient();
    return IntStream.range(0, partitionCount)
        .mapToObj(partition -> DirectedCluster.findKey(partition, partitionCount))
        .map(card -> fixture.test.readKey(client, new KeyRead("totals", version, card)))
        .map(result -> result.features().getValue("total"))
        .toList();
  }

  private static String awaitReplayFailure(StoreFixture fixture, int version) {
    fixture.applyVersion(version);
    fixture.runSeconds(40);
    ViewEntry view = fixture.test.cluster.getNewestMetadata().catalog().views().getLast();
    assertThat(view.state()).isEqualTo(ViewState.FAILED);
    return view.failure();
  }
}
