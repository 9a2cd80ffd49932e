package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.ErasureFixture.CARD;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.Session;
import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.MemoryObjectStore;
import io.freshpipe.core.base.runtime.ObjectStorage;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.operations.backup.BackupRepository;
import io.freshpipe.core.storage.objects.StoredErasures;
import io.freshpipe.protocol.catalog.Erasure;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What backups and the object store keep of an erased key, and what a listing cannot show. */
class StoredDataLimitsTest {
  private final MemoryObjectStore objects = new MemoryObjectStore();
  private final ObjectStorage storage = new ObjectStorage(objects, 172_800_000, false);
  private final SlowStore store = new SlowStore(objects, () -> {});

  /** Tells the known limit from a failure of a test's setup. */
  private static final class LimitError extends AssertionError {
    private static final long serialVersionUID = 1;
  }

  @Test
  @ExpectedToFail(
      value = "The store has the secret of the hashes, since a restore gets nothing else",
      withExceptions = LimitError.class)
  void readerOfTheStoreCannotTestAGuessedKey() throws IOException {
    try (ErasureFixture cluster = new ErasureFixture(0, 0, storage, null)) {
      cluster.eraseKey("card", CARD, false);
      StoredErasures.writeErasure(store, cluster.getErasures().entries().getFirst());
      Erasure stored =
          StoredErasures.readErasure(store, StoredErasures.listAllKeys(store).getFirst());
      byte[] guess = CARD.getBytes(UTF_8);
      requireFalse(Erasure.hashKey(stored.secret(), guess, 0, guess.length) == stored.keyHash());
    }
  }

  @Test
  @ExpectedToFail(
      value = "A batch does not rewrite the objects of backups",
      withExceptions = LimitError.class)
  void completeErasureRemovesTheKeyFromAnEarlierBackup() throws IOException {
    try (ErasureFixture cluster = new ErasureFixture(0, 0, storage, null)) {
      cluster.writePayments(3);
      assertThat(store.tryBackup(cluster.test.cluster, List.of(), 8)).isNotNull();
      cluster.eraseKey("card", CARD, true);
      cluster.waitUntilComplete();
      requireFalse(!cluster.findCopies(CARD).isEmpty());
    }
  }

  @Test
  @ExpectedToFail(
      value = "Without a store, no disk of a restored cold copy has the erasure",
      withExceptions = LimitError.class)
  void restoredColdCopyOmitsAnErasedKey() throws IOException {
    try (RestoreFixture cluster = new RestoreFixture(3, 0, 1)) {
      List<Integer> nodeIds = cluster.listNodeIds();
      cluster.writeEvents(new Session(), CARD, 1);
      RestoreFixture.Backup backup = cluster.takeBackup();
      cluster.startNodes(nodeIds);
      cluster.test.runCommand(1, new AdminCommand.Erase("card", CARD, false, 1, 2));
      assertThat(readTotal(cluster)).isEqualTo(0L);

      cluster.stopNodes(nodeIds);
      cluster.restoreDisks(backup, nodeIds);
      cluster.markRestored(nodeIds, 1);
      cluster.startNodes(nodeIds);
      requireFalse(readTotal(cluster).equals(1L));
    }
  }

  @Test
  @ExpectedToFail(
      value = "A listing has sizes, and only the scrub or 'backup verify' reads the bytes",
      withExceptions = LimitError.class)
  void backupWithACorruptSegmentIsListedAsDamagedAtOnce() throws IOException {
    try (StoreFixture cluster = new StoreFixture(1, 3, storage, null)) {
      cluster.writeEvents(60);
      cluster.runSeconds(40);
      String id = store.tryBackup(cluster.test.cluster, List.of(), 8);
      assertThat(store.listObjects("segments")).isNotEmpty();
      for (FileStore.FileInfo object : store.listObjects("segments")) {
        objects.files.corruptByte(object.name(), 3);
      }
      requireFalse(
          store.openRepository().listBackups().stream()
              .anyMatch(
                  backup ->
                      backup.id().equals(id) && backup.state() == BackupRepository.State.COMPLETE));
    }
  }

  private static Object readTotal(RestoreFixture cluster) {
    return cluster
        .readKey(cluster.test.connectClient(), new Session(), CARD)
        .features()
        .getValue("total");
  }

  private static void requireFalse(boolean hasLimit) {
    if (hasLimit) {
      throw new LimitError();
    }
  }
}
