package io.freshpipe.core.operations.backup;

import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.core.operations.rejected.RejectedStore;
import io.freshpipe.core.storage.objects.ClusterKey;
import io.freshpipe.core.storage.objects.Envelope;
import io.freshpipe.protocol.message.ClusterHistory;
import io.freshpipe.protocol.message.HistoryId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The objects with a copy of the {@link RejectedStore}, for a backup or for {@code latest}. */
public final class StoredInvalidRecords {
  private StoredInvalidRecords() {}

  /** Replaces the copy of {@code latest}. Without records, there is none. */
  public static void replaceRecords(
      ObjectStore store, ClusterHistory history, RejectedStore records, long timeMillis)
      throws IOException {
    List<ClusterKey> outdatedKeys = new ArrayList<>(listKeys(store, history));
    if (!records.listUsages().isEmpty()) {
      ClusterKey key = createKey(history.getCurrentId(), timeMillis);
      writeRecords(store, key, records);
      outdatedKeys.remove(key);
    }
    for (ClusterKey key : outdatedKeys) {
      store.deleteObject(key.format());
    }
  }

  public static @Nullable ClusterKey findNewestKey(ObjectStore store, ClusterHistory history)
      throws IOException {
    List<ClusterKey> keys = listKeys(store, history);
    return keys.isEmpty() ? null : keys.getLast();
  }

  static ClusterKey createKey(HistoryId owner, long timeMillis) {
    return new ClusterKey(ClusterKey.Kind.INVALID_RECORDS, owner, timeMillis);
  }

  static void writeRecords(ObjectStore store, ClusterKey key, RejectedStore records)
      throws IOException {
    store.writeObject(key.format(), Envelope.encodeContents(records::writeSnapshot));
  }

  static RejectedStore readRecords(ObjectStore store, ClusterKey key) throws IOException {
    return RejectedStore.readSnapshot(Envelope.readContents(store, key.format()));
  }

  private static List<ClusterKey> listKeys(ObjectStore store, ClusterHistory history)
      throws IOException {
    return UploadHistory.listKeys(store, ClusterKey.Kind.INVALID_RECORDS, history);
  }
}
