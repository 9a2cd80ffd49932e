package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.MemoryObjectStore;
import io.freshpipe.core.base.runtime.ObjectStorage;
import io.freshpipe.core.operations.backup.BackupRepository;
import io.freshpipe.core.storage.history.StubInspector;
import java.io.IOException;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;

/**
 * The archive has the objects of release 0.3.0 under {@code store/}, and one node's segments under
 * {@code partitions/}. Its backup has 45 events of each card, and {@code latest} has 50. Never
 * change it.
 */
class StoreCompatibilityTest {
  @Test
  void releasedObjectsAndStubsStayReadable() throws IOException {
    ObjectStorage storage = StoreFixture.createStorage(false);
    MemoryObjectStore disk = new MemoryObjectStore();
    try (ZipInputStream archive =
        new ZipInputStream(getClass().getResourceAsStream("/object-store-0.3.0.zip"))) {
      for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
        (entry.getName().startsWith("store/") ? storage.store() : disk)
            .writeObject(entry.getName().replace("store/", ""), archive.readAllBytes());
      }
    }
    assertThat(StubInspector.countEvictedOffsets(disk.files, 0)).isPositive();
    BackupRepository repository = new SlowStore(storage.store(), () -> {}).openRepository();
    List<BackupRepository.Summary> backups = repository.listBackups();
    assertThat(backups).hasSize(2);
    for (BackupRepository.Summary backup : backups) {
      try (StoreFixture restored =
          new StoreFixture(
              backup.id().hashCode(), 3, storage, repository.readRestorePoint(backup.id()))) {
        restored.assertTotals(1, backup.state() == BackupRepository.State.COMPLETE ? 45 : 50);
      }
    }
  }
}
