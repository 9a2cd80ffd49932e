package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.backup.BackupRepository;
import io.freshpipe.core.runtime.MemoryObjectStore;
import io.freshpipe.core.runtime.ObjectStorage;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A backup outlives the loss of an object that a leader replaces by one with other bytes. */
class BackupRepairTest {
  private final ObjectStorage storage = new ObjectStorage(new MemoryObjectStore(), 900_000, true);
  private final SlowStore store = new SlowStore(storage.store(), () -> {});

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
