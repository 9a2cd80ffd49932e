package io.freshpipe.core.simulation;

import io.freshpipe.core.backup.RestorePoint;
import io.freshpipe.core.backup.UploadHistory;
import io.freshpipe.core.control.AdminCommand;
import io.freshpipe.core.control.ClusterMetadata;
import io.freshpipe.core.objects.ErasureOwners;
import io.freshpipe.core.objects.StoredErasures;
import io.freshpipe.core.runtime.ObjectStorage;
import io.freshpipe.protocol.catalog.Erasure;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/**
 * A rehearsal erases a key after the original's last run. A replacement leaves the same objects,
 * and {@link StoreLineageTest} requires that its erasure applies, so a fix must mark rehearsals.
 */
class LateRehearsalErasureTest {
  private final ObjectStorage storage = StoreFixture.createStorage(false);
  private final SlowStore store = new SlowStore(storage.store(), () -> {});
  @AutoClose private final StoreFixture original = new StoreFixture(1, 3, storage, null);
  private String backupId;

  @BeforeEach
  void eraseKeyOnARehearsal() throws IOException {
    original.writeEvents(5);
    backupId = store.tryBackup(original.test.cluster, List.of(), 8);
    try (StoreFixture rehearsal = restoreCluster(2)) {
      rehearsal.test.runCommand(
          1, new AdminCommand.Erase("card", StoreFixture.CARDS.getFirst(), false, 1, 2));
      ClusterMetadata metadata = rehearsal.test.cluster.getNewestMetadata();
      Erasure erasure = metadata.catalog().getErasures().entries().getFirst();
      ErasureOwners.writeOwner(store, erasure, metadata.history());
      StoredErasures.writeErasure(store, erasure);
      UploadHistory.writePositions(
          store,
          original.test.cluster.getNewestMetadata().history(),
          List.of(),
          erasure.timeMillis() - 1);
    }
  }

  @Test
  @ExpectedToFail(
      value = "Nothing records whether a restore is a rehearsal or a replacement",
      withExceptions = AssertionFailedError.class)
  void nextRestoreKeepsTheEventsOfTheKey() throws IOException {
    try (StoreFixture restored = restoreCluster(3)) {
      restored.assertTotals(1, 5);
    }
  }

  private StoreFixture restoreCluster(long seed) throws IOException {
    RestorePoint point = store.openRepository().readRestorePoint(backupId);
    StoreFixture restored = new StoreFixture(seed, 3, storage, point);
    restored.runSeconds(5);
    return restored;
  }
}
