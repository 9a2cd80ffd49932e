package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.MemoryObjectStore;
import io.freshpipe.core.base.runtime.ObjectStorage;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.MetadataCodec;
import io.freshpipe.core.operations.backup.BackupRepository;
import io.freshpipe.core.operations.backup.StoredLog;
import io.freshpipe.core.operations.backup.TailRepairer;
import io.freshpipe.core.storage.objects.ClusterKey;
import io.freshpipe.core.storage.objects.ObjectKey;
import io.freshpipe.core.storage.objects.ObjectRepair;
import io.freshpipe.core.storage.objects.StoredMetadata;
import io.freshpipe.core.storage.objects.StoredObject;
import io.freshpipe.core.storage.objects.TailPins;
import io.freshpipe.protocol.message.ClusterHistory;
import io.freshpipe.protocol.message.HistoryId;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Leaders replace the objects that the store loses, and until then backups report the loss. */
class BackupRepairTest {
  private final ObjectStorage storage = new ObjectStorage(new MemoryObjectStore(), 900_000, true);
  private final SlowStore store = new SlowStore(storage.store(), () -> {});

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void latestFailsUntilTheMetadataOfASplitIsUploadedAgain(boolean losesTails) throws IOException {
    try (StoreFixture original = new StoreFixture(1, 3, storage, null)) {
      original.writeEvents(5);
      StoredMetadata metadataBeforeSplit =
          MetadataCodec.toStoredMetadata(original.test.cluster.getNewestMetadata());
      original.test.runCommand(1, new AdminCommand.SplitPartitions(4));
      original.test.waitUntil(
          () -> original.test.cluster.getNewestMetadata().getPartitionCount() == 4);
      original.runSeconds(20);
      if (losesTails) {
        // The parents' manifests must name segments from after the split.
        original.writeEvents(5);
        original.runSeconds(40);
        for (FileStore.FileInfo tail : store.listObjects("tails")) {
          store.deleteObject(tail.name());
        }
        metadataBeforeSplit.writeObject(store);
      }
      for (ClusterKey key : ClusterKey.listKeys(store, ClusterKey.Kind.METADATA)) {
        if (key.number() > metadataBeforeSplit.version()) {
          store.deleteObject(key.format());
        }
      }
      BackupRepository repository = store.openRepository();
      assertThatThrownBy(() -> repository.readRestorePoint("latest"))
          .hasMessageContaining("lost metadata version");
      assertThat(repository.listBackups())
          .extracting(BackupRepository.Summary::state)
          .containsExactly(BackupRepository.State.DAMAGED);

      original.runSeconds(15);
      assertThat(repository.readRestorePoint("latest").logs()).hasSize(4);
    }
  }

  @Test
  void lostMetadataIsUploadedAgain() throws IOException {
    try (StoreFixture original = new StoreFixture(1, 3, storage, null)) {
      writeEventsAndDeleteObjects(original, "metadata");
      assertLatestIsRepaired(original);
    }
  }

  /** With the default tuning, no seal is due for 30 s, so none can hide the loss. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void lostTailIsUploadedAgain(long seed) throws IOException {
    try (StoreFixture original = new StoreFixture(seed, 3, storage, null, LogTuning.DEFAULT)) {
      writeEventsAndDeleteObjects(original, "tails");
      assertLatestIsRepaired(original);
      assertThat(original.store.listSegmentKeys()).isEmpty();
    }
  }

  @Test
  void listedTimeOfLatestStopsAtALostTail() throws IOException {
    try (StoreFixture original = new StoreFixture(1, 3, storage, null)) {
      original.writeEvents(1);
      original.runSeconds(40);
      long gapMillis = original.test.timeline.getWallMillis();
      writeEventsAndDeleteObjects(original, "tails");
      assertThat(store.openRepository().listBackups().getFirst().timeMillis())
          .isBetween(1L, gapMillis);
    }
  }

  private void writeEventsAndDeleteObjects(StoreFixture cluster, String directory)
      throws IOException {
    cluster.writeEvents(2);
    cluster.runSeconds(3);
    for (FileStore.FileInfo object : store.listObjects(directory)) {
      store.deleteObject(object.name());
    }
  }

  private void assertLatestIsRepaired(StoreFixture cluster) throws IOException {
    cluster.runSeconds(15);
    assertThat(store.openRepository().readRestorePoint("latest").logs())
        .extracting(StoredLog::getLastOffset)
        .containsOnly(2L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"split", "dropped view", "other cluster", "nothing"})
  void repairCountsOnlyIfItHasWhatTheBackupHad(String change) throws IOException {
    try (StoreFixture original = new StoreFixture(1, 3, storage, null)) {
      original.test.applyPipeline(
          1,
          "views: {newest: {version: 1, entity: card, features: {last_card: {stream: payments, function: last, value: card}}}}");
      original.writeEvents(60);
      original.runSeconds(3);
      SimulatedCluster cluster = original.test.cluster;
      String id = store.tryBackup(cluster, List.of(), 8);
      StoredObject damaged = cluster.getObserver().getManifest(0).objects().getFirst();
      byte[] contents = store.readObject(damaged.formatKey(0));
      ClusterMetadata writer = cluster.getNewestMetadata();
      switch (change) {
        case "split" -> {
          original.test.runCommand(1, new AdminCommand.SplitPartitions(4));
          original.test.waitUntil(() -> cluster.getNewestMetadata().getPartitionCount() == 4);
          writer = cluster.getNewestMetadata();
        }
        case "dropped view" -> {
          original.test.runCommand(1, new AdminCommand.DropView("newest"));
          writer = cluster.getNewestMetadata();
        }
        case "other cluster" -> writer = writer.moveToNodes(writer, 1);
        default -> {}
      }

      StoredMetadata stored = MetadataCodec.toStoredMetadata(writer);
      stored.writeObject(store);
      StoredObject replacement =
          new StoredObject(
              writer.history().getCurrentId(),
              99,
              1,
              damaged.firstOffset(),
              damaged.lastOffset(),
              damaged.sizeBytes(),
              damaged.checksum(),
              damaged.maxLogAppendTime());
      store.deleteObject(damaged.formatKey(0));
      store.writeObject(replacement.formatKey(0), contents);
      ObjectRepair repair =
          new ObjectRepair(damaged, replacement, cluster.getTimeline().getWallMillis(), stored);
      ObjectRepair releasedRepair =
          new ObjectRepair(
              damaged, replacement, repair.timeMillis(), repair.horizonsByStreamId(), null);
      for (ObjectRepair written : List.of(repair, releasedRepair)) {
        written.writeObject(store, 0);
        assertThat(findState(id))
            .isEqualTo(
                change.equals("nothing")
                    ? BackupRepository.State.COMPLETE
                    : BackupRepository.State.DAMAGED);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"segments", "tails"})
  void leaderFindsACorruptObjectThatNoReplicaReads(String directory) throws IOException {
    MemoryObjectStore objects = (MemoryObjectStore) storage.store();
    try (StoreFixture original =
        new StoreFixture(1, 3, new ObjectStorage(objects, 1000, false), null)) {
      original.writeEvents(60);
      original.runSeconds(40);
      original.writeEvents(1);
      String id = store.tryBackup(original.test.cluster, List.of(), 8);
      original.runSeconds(250);
      for (FileStore.FileInfo object : store.listObjects(directory)) {
        objects.files.corruptByte(object.name(), (int) object.sizeBytes() - 1);
      }
      original.runSeconds(25);
      assertThat(findState(id)).isEqualTo(BackupRepository.State.DAMAGED);
    }
  }

  @Test
  void corruptMetadataIsUploadedAgain() throws IOException {
    try (StoreFixture original = new StoreFixture(1, 3, storage, null)) {
      original.writeEvents(2);
      original.runSeconds(3);
      for (FileStore.FileInfo object : store.listObjects("metadata")) {
        original.store.objects.files.corruptByte(object.name(), 20);
      }
      assertLatestIsRepaired(original);
    }
  }

  @Test
  void backupWithoutItsTailPinsIsListedAsDamaged() throws IOException {
    try (StoreFixture original = new StoreFixture(1, 3, storage, null)) {
      original.writeEvents(2);
      String id = store.tryBackup(original.test.cluster, List.of(), 8);
      writeEventsAndDeleteObjects(original, "tail_pins");
      assertThat(findState(id)).isEqualTo(BackupRepository.State.DAMAGED);
    }
  }

  @Test
  void corruptTailPinsAreNamedUntilTheirBackupIsDeleted() throws IOException {
    try (StoreFixture original =
        new StoreFixture(1, 3, new ObjectStorage(storage.store(), 1000, true), null)) {
      original.writeEvents(60);
      String id = store.tryBackup(original.test.cluster, List.of(), 8);
      String key = store.listObjects("tail_pins").getFirst().name();
      original.store.objects.files.corruptByte(key, 3);
      original.runSeconds(10);
      assertThat(original.findLeader().getNode().collectMetrics().report().health().storeProblem())
          .contains(key);

      store
          .openRepository()
          .deleteBackup(id, original.test.cluster.getNewestMetadata().history(), false);
      original.runSeconds(10);
      assertThat(original.findLeader().getNode().collectMetrics().report().health().storeProblem())
          .isNull();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void runningBackupCannotBeDeletedUntilItFailsOrIsAbandoned(boolean recordsFailure)
      throws IOException {
    HistoryId backupId = new HistoryId(1000, 1);
    String id = ObjectKey.formatId(backupId);
    long[] timeMillis = {1_020_000};
    BackupRepository repository = new BackupRepository(store, store, () -> timeMillis[0]);
    TailPins.writeKeys(store, backupId, 1, List.of());
    assertThat(repository.listBackups().getFirst().state())
        .isEqualTo(BackupRepository.State.RUNNING);
    assertThatThrownBy(() -> repository.deleteBackup(id, ClusterHistory.INITIAL, false))
        .hasMessageContaining("still being created");

    if (recordsFailure) {
      TailPins.markFailed(store, backupId);
    } else {
      timeMillis[0] += 300_000;
    }
    assertThat(repository.listBackups().getFirst().state())
        .isEqualTo(BackupRepository.State.INCOMPLETE);
    repository.deleteBackup(id, ClusterHistory.INITIAL, false);
    assertThat(repository.listBackups()).isEmpty();
  }

  /** After 15 s, the leader has uploaded a longer tail; after 60 s, a longer segment. */
  @ParameterizedTest
  @CsvSource({"15, false", "60, false", "60, true"})
  void lostTailIsReplacedWithoutTheLaterEvents(int delaySeconds, boolean isCorrupt)
      throws IOException {
    try (StoreFixture original = new StoreFixture(1, 3, storage, null)) {
      original.writeEvents(60);
      original.runSeconds(40);
      original.writeEvents(2);
      String id = store.tryBackup(original.test.cluster, List.of(), 8);
      original.writeEvents(2);
      for (String key : TailPins.readKeys(store, _ -> true)) {
        if (isCorrupt) {
          original.store.objects.files.corruptByte(key, store.readObject(key).length - 1);
        } else {
          store.deleteObject(key);
        }
      }
      assertThatThrownBy(() -> store.openRepository().verifyContents(id))
          .hasMessageContaining("tails/");
      original.runSeconds(delaySeconds);
      assertThat(findState(id)).isEqualTo(BackupRepository.State.DAMAGED);

      // Each verification marks one more corrupt object.
      for (int round = 0; round < 3; round++) {
        new TailRepairer(store, store)
            .repairBackups(
                original.test.cluster.getNewestMetadata().history(),
                original.test.timeline.getWallMillis() + round);
        var _ = catchThrowable(() -> store.openRepository().verifyContents(id));
      }
      assertThat(findState(id)).isEqualTo(BackupRepository.State.COMPLETE);
      try (StoreFixture copy =
          new StoreFixture(2, 3, storage, store.openRepository().readRestorePoint(id))) {
        copy.runSeconds(5);
        copy.assertTotals(1, 62);
      }
    }
  }

  @Test
  void backupFailsIfItIsDeletedMeanwhile() {
    try (StoreFixture original = new StoreFixture(1, 3, storage, null)) {
      original.writeEvents(2);
      original.runSeconds(3);
      MemoryObjectStore objects = original.store.objects;
      SlowStore deletingStore = new SlowStore(objects, () -> objects.files.deletePath("tail_pins"));
      assertThat(deletingStore.tryBackup(original.test.cluster, List.of(), 1)).isNull();
    }
  }

  @Test
  void backupAndListingSkipTheTailsThatSegmentsHaveReplaced() throws IOException {
    try (StoreFixture original = new StoreFixture(1, 3, storage, null)) {
      original.writeEvents(600);
      original.runSeconds(3);
      List<FileStore.FileInfo> tails = store.listObjects("tails");
      SlowStore recordingStore = new SlowStore(original.store, () -> {});
      long earlierCount =
          tails.stream().filter(tail -> original.store.hasBeenRead(tail.name())).count();
      assertThat(recordingStore.tryBackup(original.test.cluster, List.of(), 1)).isNotNull();
      assertThat(recordingStore.openRepository().listBackups())
          .allMatch(backup -> backup.problem() == null);
      assertThat(
              tails.stream().filter(tail -> original.store.hasBeenRead(tail.name())).count()
                  - earlierCount)
          .isLessThan((tails.size() - earlierCount) / 2);
    }
  }

  @Test
  void listingOfSeveralBackupsListsEachDirectoryOnce() throws IOException {
    try (StoreFixture original = new StoreFixture(1, 3, storage, null)) {
      original.writeEvents(2);
      int[] listingCounts = new int[2];
      for (int index : new int[] {0, 1}) {
        store.tryBackup(original.test.cluster, List.of(), 8);
        new SlowStore(storage.store(), () -> listingCounts[index]++).openRepository().listBackups();
      }
      assertThat(listingCounts[1]).isEqualTo(listingCounts[0]);
    }
  }

  private BackupRepository.State findState(String id) throws IOException {
    return store.openRepository().listBackups().stream()
        .filter(backup -> backup.id().equals(id))
        .findFirst()
        .orElseThrow()
        .state();
  }

  @Test
  void backupUsesTheReplacementsOfANewLeader() throws IOException {
    // A leader whose segment has the same offsets uploads it under the lost object's key.
    for (int seed = 1; !isReplacedUnderAnotherKey(seed); seed++) {
      assertThat(seed).isLessThan(20);
    }
  }

  private static boolean isReplacedUnderAnotherKey(int seed) throws IOException {
    ObjectStorage storage = new ObjectStorage(new MemoryObjectStore(), 900_000, true);
    SlowStore store = new SlowStore(storage.store(), () -> {});
    try (StoreFixture original = new StoreFixture(seed, 3, storage, null)) {
      // Without offers from this leader, the followers seal at offsets of their own.
      SimulatedProcess leader = original.findLeader();
      leader.setWorkersStalled(WorkClass.SEALING, true);
      original.writeEvents(60);
      leader.setWorkersStalled(WorkClass.SEALING, false);
      original.runSeconds(3);
      String id = store.tryBackup(original.test.cluster, List.of(), 8);
      original.getMachine(original.findLeader().getNodeId()).killProcess();
      String key =
          original.test.cluster.getObserver().getManifest(0).objects().getFirst().formatKey(0);
      store.deleteObject(key);
      original.runSeconds(400);

      BackupRepository repository = store.openRepository();
      assertThat(repository.listBackups())
          .extracting(BackupRepository.Summary::problem)
          .containsOnlyNulls();
      try (StoreFixture copy =
          new StoreFixture(seed + 1, 3, storage, repository.readRestorePoint(id))) {
        copy.runSeconds(5);
        copy.assertTotals(1, 60);
      }
      return !original.store.listSegmentKeys().contains(key);
    }
  }
}
