package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.ObjectStorage;
import io.freshpipe.core.operations.backup.BackupRepository;
import io.freshpipe.core.operations.backup.UploadHistory;
import io.freshpipe.protocol.catalog.StreamSchema;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A cluster that was restored from an earlier backup reuses the ids of its source's streams. */
class DivergedCatalogTest {
  private final ObjectStorage storage = StoreFixture.createStorage(false);
  private final SlowStore store = new SlowStore(storage.store(), () -> {});
  private final BackupRepository repository = store.openRepository();

  @Test
  void restoreIgnoresTheRetentionOfAnotherStreamWithTheSameId() throws IOException {
    try (StoreFixture original = new StoreFixture(1, 3, storage, null)) {
      original.writeEvents(5);
      String firstId = store.tryBackup(original.test.cluster, List.of(), 8);
      addStream(original, "locations", "1d");
      String secondId = store.tryBackup(original.test.cluster, List.of(), 8);
      try (StoreFixture copy =
          new StoreFixture(2, 3, storage, repository.readRestorePoint(firstId))) {
        copy.runSeconds(5);
        // A restore adopts only a retention that was extended.
        addStream(copy, "chargebacks", "1d");
        addStream(copy, "chargebacks", "400d");
        long startMillis = copy.test.timeline.getWallMillis();
        writeLastTime(copy, startMillis);
        writeLastTime(original, startMillis - 1);

        StreamSchema restored =
            repository.readRestorePoint(secondId).metadata().catalog().findStream("locations");

        assertThat(copy.test.cluster.getNewestMetadata().catalog().findStream(restored.id()).name())
            .isEqualTo("chargebacks");
        assertThat(restored.retentionMillis()).isEqualTo(Duration.ofDays(1).toMillis());
      }
    }
  }

  private void writeLastTime(StoreFixture cluster, long timeMillis) throws IOException {
    UploadHistory.writePositions(
        store, cluster.test.cluster.getNewestMetadata().history(), List.of(), timeMillis);
  }

  private static void addStream(StoreFixture cluster, String name, String retention) {
    cluster.test.applyPipeline(
        1,
        "streams: {%s: {retention: %s, fields: {card: string}, keys: {card: card}}}"
            .formatted(name, retention));
    cluster.runSeconds(3);
  }
}
