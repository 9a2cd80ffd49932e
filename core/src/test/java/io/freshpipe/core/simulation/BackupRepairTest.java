package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.core.backup.BackupRepository;
import io.freshpipe.core.backup.StoredLog;
import io.freshpipe.core.control.AdminCommand;
import io.freshpipe.core.control.MetadataCodec;
import io.freshpipe.core.objects.ClusterKey;
import io.freshpipe.core.objects.StoredMetadata;
import io.freshpipe.core.runtime.FileStore;
import io.freshpipe.core.runtime.MemoryObjectStore;
import io.freshpipe.core.runtime.ObjectStorage;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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

  @Test
  void lostTailIsUploadedAgain() throws IOException {
    try (StoreFixture original = new StoreFixture(1, 3, storage, null)) {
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

  @Test
  void backupUsesTheReplacementsOfANewLeader() throws IOException {
    try (StoreFixture original = new StoreFixture(1, 3, storage, null)) {
      original.writeEvents(60);
      original.runSeconds(3);
      String id = store.tryBackup(original.test.cluster, List.of(), 8);
      original.getMachine(original.findLeader().getNodeId()).killProcess();
      String key =
          original.test.cluster.getObserver().getManifest(0).objects().getFirst().formatKey(0);
      store.deleteObject(key);
      original.runSeconds(400);
      assertThat(original.store.listSegmentKeys()).doesNotContain(key);

      BackupRepository repository = store.openRepository();
      assertThat(repository.listBackups())
          .extracting(BackupRepository.Summary::problem)
          .containsOnlyNulls();
      try (StoreFixture copy = new StoreFixture(2, 3, storage, repository.readRestorePoint(id))) {
        copy.runSeconds(5);
        copy.assertTotals(1, 60);
      }
    }
  }
}
