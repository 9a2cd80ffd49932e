package io.freshpipe.core.storage.objects;

import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.message.ClusterHistory;
import io.freshpipe.protocol.message.HistoryId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a {@code restore} command has read of the cluster that it continues. Each node writes one,
 * named by the restored cluster's first history id and the node's id. Nothing deletes them.
 *
 * @param sourceIds the history ids of the cluster that made the backup
 * @param ancestorIds those, and the ids of all clusters that it descends from
 * @param sourceEndMillis the last cluster time at which that cluster is known to have run
 */
public record RestoreRecord(
    List<HistoryId> sourceIds, List<HistoryId> ancestorIds, long sourceEndMillis) {
  /** The key number of an empty object, which a restored cluster writes before it serves. */
  private static final int STARTED_NUMBER = 0;

  /** Returns the record of the restore that founded {@code history}, or null if there is none. */
  public static @Nullable RestoreRecord findRecord(ObjectStore store, ClusterHistory history)
      throws IOException {
    return readRecords(store, history::containsId).stream()
        .max(Comparator.comparingLong(RestoreRecord::sourceEndMillis))
        .orElse(null);
  }

  /** Returns the history ids of the cluster of {@code history}, and of its ancestors. */
  public static Set<HistoryId> readLineageIds(ObjectStore store, ClusterHistory history)
      throws IOException {
    Set<HistoryId> ids = new LinkedHashSet<>(history.ids());
    RestoreRecord restore = findRecord(store, history);
    if (restore != null) {
      ids.addAll(restore.ancestorIds());
    }
    return ids;
  }

  /**
   * Returns the intact records of the restored clusters whose first id {@code isSelected} accepts.
   */
  public static List<RestoreRecord> readRecords(ObjectStore store, Predicate<HistoryId> isSelected)
      throws IOException {
    List<RestoreRecord> records = new ArrayList<>();
    for (ClusterKey key : ClusterKey.listKeys(store, ClusterKey.Kind.RESTORES)) {
      if (key.number() != STARTED_NUMBER && isSelected.test(key.owner())) {
        try {
          ByteReader reader = Envelope.readContents(store, key.format());
          records.add(
              new RestoreRecord(
                  reader.readList(() -> HistoryId.readFrom(reader)),
                  reader.readList(() -> HistoryId.readFrom(reader)),
                  reader.readVarLong()));
        } catch (MalformedDataException | ObjectStore.MissingObjectException _) {
          // The other nodes of that restore have written records too.
        }
      }
    }
    return records;
  }

  /** Gives a node that has not run the restore of {@code firstId} the record of one that has. */
  public static void copyRecordIfAbsent(ObjectStore store, HistoryId firstId, int nodeId)
      throws IOException {
    if (!ClusterKey.listKeys(store, ClusterKey.Kind.RESTORES)
        .contains(new ClusterKey(ClusterKey.Kind.RESTORES, firstId, nodeId))) {
      List<RestoreRecord> records = readRecords(store, firstId::equals);
      if (!records.isEmpty()) {
        records.getFirst().writeObject(store, firstId, nodeId);
      }
    }
  }

  public static ClusterKey createStartedKey(HistoryId firstId) {
    return new ClusterKey(ClusterKey.Kind.RESTORES, firstId, STARTED_NUMBER);
  }

  /** Records that the cluster of {@code history} may change its data, if it is a restored one. */
  public static void markStarted(ObjectStore store, ClusterHistory history) throws IOException {
    HistoryId firstId = history.ids().getFirst();
    if (!firstId.equals(HistoryId.INITIAL)) {
      store.writeObject(createStartedKey(firstId).format(), Envelope.encodeContents(_ -> {}));
    }
  }

  /**
   * Returns whether {@code otherIds} has an id of the history {@code ids}, apart from its first.
   * All new clusters share that one, and so do the restores of one backup by release 0.3.0.
   */
  public static boolean sharesId(List<HistoryId> ids, Collection<HistoryId> otherIds) {
    return ids.stream().skip(1).anyMatch(otherIds::contains);
  }

  public void writeObject(ObjectStore store, HistoryId firstId, int nodeId) throws IOException {
    store.writeObject(
        new ClusterKey(ClusterKey.Kind.RESTORES, firstId, nodeId).format(),
        Envelope.encodeContents(
            writer -> {
              writer.writeList(sourceIds, id -> id.writeTo(writer));
              writer.writeList(ancestorIds, id -> id.writeTo(writer));
              writer.writeVarLong(sourceEndMillis);
            }));
  }
}
