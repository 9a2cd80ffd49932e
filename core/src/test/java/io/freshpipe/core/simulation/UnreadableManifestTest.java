package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.MemoryObjectStore;
import io.freshpipe.core.base.runtime.ObjectStorage;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The store lists the newest manifests, but every read of them fails, as on a bad sector. */
class UnreadableManifestTest {
  private final Set<String> unreadableKeys = new HashSet<>();
  private final MemoryObjectStore store =
      new MemoryObjectStore() {
        @Override
        public byte[] readRange(String key, long position, int maxLength) throws IOException {
          if (unreadableKeys.contains(key)) {
            throw new IOException(key + ": Input/output error");
          }
          return super.readRange(key, position, maxLength);
        }
      };

  @Test
  void newLeaderReplacesThemOnlyAfterRepeatedFailures() throws IOException {
    try (StoreFixture fixture =
        new StoreFixture(1, 3, new ObjectStorage(store, 1000, false), null)) {
      fixture.writeEvents(5);
      fixture.runSeconds(5);
      unreadableKeys.addAll(listManifests());
      fixture.test.cluster.getMachines().forEach(SimulatedMachine::killProcess);
      fixture.test.cluster.getMachines().forEach(SimulatedMachine::startProcess);

      fixture.runSeconds(10);
      assertThat(listManifests()).isNotEmpty().isSubsetOf(unreadableKeys);

      fixture.runSeconds(40);
      assertThat(new SlowStore(store, () -> {}).tryBackup(fixture.test.cluster, List.of(), 8))
          .isNotNull();
    }
  }

  private List<String> listManifests() throws IOException {
    return store.listObjects("manifests").stream().map(FileStore.FileInfo::name).toList();
  }
}
