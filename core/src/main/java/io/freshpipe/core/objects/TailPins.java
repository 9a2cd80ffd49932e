package io.freshpipe.core.objects;

import io.freshpipe.core.runtime.ObjectStore;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.message.HistoryId;
import java.io.IOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The objects that list a backup's tails, one for each attempt. They are written first, and deleted
 * last.
 */
public final class TailPins {
  private TailPins() {}

  public static Set<String> readKeys(ObjectStore store, Predicate<HistoryId> isBackupSelected)
      throws IOException {
    Set<String> tails = new HashSet<>();
    for (ClusterKey key : ClusterKey.listKeys(store, ClusterKey.Kind.TAIL_PINS)) {
      if (isBackupSelected.test(key.owner())) {
        ByteReader reader = Envelope.readContents(store, key.format());
        tails.addAll(reader.readList(reader::readString));
      }
    }
    return tails;
  }

  public static void writeKeys(
      ObjectStore store, HistoryId backupId, int attempt, Collection<ObjectKey> tails)
      throws IOException {
    store.writeObject(
        new ClusterKey(ClusterKey.Kind.TAIL_PINS, backupId, attempt).format(),
        Envelope.encodeContents(
            writer -> writer.writeList(tails, key -> writer.writeString(key.format()))));
  }
}
