package io.freshpipe.core.objects;

import io.freshpipe.core.runtime.ObjectStore;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.message.HistoryId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The stored role of a restored cluster. Each node's {@code restore} writes one, named by the
 * cluster's first history id and the node's id. Nothing deletes them.
 *
 * @param isDeclared whether the operator has stated {@code role}
 */
public record RoleRecord(RestoreRole role, boolean isDeclared) {
  /** The key number of the record that overrides those of the nodes. */
  public static final int OVERRIDE_NUMBER = 0;

  /** Where nodes disagree, a declared role precedes a default, and a rehearsal a replacement. */
  private static final Comparator<RoleRecord> PRECEDENCE =
      Comparator.<RoleRecord, Boolean>comparing(record -> !record.isDeclared)
          .thenComparing(RoleRecord::role);

  /** Returns null if no restore of {@code firstId} has recorded a role. */
  public static @Nullable RoleRecord findRecord(ObjectStore store, HistoryId firstId)
      throws IOException {
    List<RoleRecord> records = new ArrayList<>();
    for (ClusterKey key : ClusterKey.listKeys(store, ClusterKey.Kind.RESTORE_ROLES)) {
      if (key.owner().equals(firstId)) {
        try {
          records.add(readObject(store, key));
        } catch (MalformedDataException e) {
          if (key.number() == OVERRIDE_NUMBER) {
            throw e;
          }
          // The other nodes of that restore have written records too.
        }
        if (key.number() == OVERRIDE_NUMBER) {
          break;
        }
      }
    }
    return records.stream().min(PRECEDENCE).orElse(null);
  }

  private static RoleRecord readObject(ObjectStore store, ClusterKey key) throws IOException {
    ByteReader reader = Envelope.readContents(store, key.format());
    return new RoleRecord(RestoreRole.valueOf(reader.readString()), reader.readBoolean());
  }

  /** Overwrites the nodes' records that have another role. A default replaces no declared one. */
  public void replaceNodeRecords(ObjectStore store, HistoryId firstId) throws IOException {
    for (ClusterKey key : ClusterKey.listKeys(store, ClusterKey.Kind.RESTORE_ROLES)) {
      if (key.owner().equals(firstId) && key.number() != OVERRIDE_NUMBER) {
        try {
          RoleRecord other = readObject(store, key);
          if (other.role != role && (isDeclared || !other.isDeclared)) {
            writeObject(store, firstId, Math.toIntExact(key.number()));
          }
        } catch (MalformedDataException _) {
          // findRecord skips it too.
        }
      }
    }
  }

  /**
   * Returns {@code REPLACEMENT} if only replacements lead from a cluster of {@code lineageIds} to
   * the cluster of {@code firstId}, {@code REHEARSAL} if a rehearsal is among them, and null if an
   * earlier release has restored one of them or the clusters are unrelated.
   */
  public static @Nullable RestoreRole findRole(
      ObjectStore store, HistoryId firstId, Set<HistoryId> lineageIds) throws IOException {
    Set<HistoryId> visitedIds = new HashSet<>();
    for (HistoryId id = firstId; visitedIds.add(id); ) {
      RoleRecord record = findRecord(store, id);
      if (record == null) {
        return null;
      }
      if (record.role == RestoreRole.REHEARSAL) {
        return record.role;
      }
      List<RestoreRecord> restores = RestoreRecord.readRecords(store, id::equals);
      if (restores.isEmpty()) {
        return null;
      }
      List<HistoryId> sourceIds = restores.getFirst().sourceIds();
      if (RestoreRecord.sharesId(sourceIds, lineageIds)) {
        return record.role;
      }
      id = sourceIds.getFirst();
    }
    return null;
  }

  /** {@code number} is a node's id, or {@link #OVERRIDE_NUMBER}. */
  public void writeObject(ObjectStore store, HistoryId firstId, int number) throws IOException {
    store.writeObject(
        new ClusterKey(ClusterKey.Kind.RESTORE_ROLES, firstId, number).format(),
        Envelope.encodeContents(
            writer -> {
              writer.writeString(role.name());
              writer.writeBoolean(isDeclared);
            }));
  }
}
