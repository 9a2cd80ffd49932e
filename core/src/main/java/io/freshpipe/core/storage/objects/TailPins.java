package io.freshpipe.core.storage.objects;

import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.message.HistoryId;
import java.io.IOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The objects that list a backup's tails, one for each attempt and repair. They are written first,
 * and deleted last.
 */
public final class TailPins {
  /** The key number of an empty list, which a failed command writes. */
  private static final int FAILED_NUMBER = 0;

  private TailPins() {}

  public static void markFailed(ObjectStore store, HistoryId backupId) throws IOException {
    writeKeys(store, backupId, FAILED_NUMBER, List.of());
  }

  public static Set<HistoryId> listFailedIds(ObjectStore store) throws IOException {
    return ClusterKey.listKeys(store, ClusterKey.Kind.TAIL_PINS).stream()
        .filter(key -> key.number() == FAILED_NUMBER)
        .map(ClusterKey::owner)
        .collect(Collectors.toSet());
  }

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
      ObjectStore store, HistoryId backupId, long attempt, Collection<ObjectKey> tails)
      throws IOException {
    store.writeObject(
        new ClusterKey(ClusterKey.Kind.TAIL_PINS, backupId, attempt).format(),
        Envelope.encodeContents(
            writer -> writer.writeList(tails, key -> writer.writeString(key.format()))));
  }
}
