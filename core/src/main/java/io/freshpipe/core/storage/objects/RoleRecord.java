package io.freshpipe.core.storage.objects;

import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.message.HistoryId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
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
    SequencedMap<HistoryId, RoleRecord> chain = readChain(store, firstId, lineageIds);
    return chain.isEmpty() ? null : chain.lastEntry().getValue().role;
  }

  /**
   * Throws if {@link #findRole} is {@code REPLACEMENT} only by default. An undeclared rehearsal of
   * a stopped cluster has the same objects, so the erasures of {@code firstId} may not apply.
   */
  public static void requireDeclaredReplacements(
      ObjectStore store, HistoryId firstId, Set<HistoryId> lineageIds) throws IOException {
    SequencedMap<HistoryId, RoleRecord> chain = readChain(store, firstId, lineageIds);
    if (chain.values().stream().allMatch(record -> record.role == RestoreRole.REPLACEMENT)) {
      for (Map.Entry<HistoryId, RoleRecord> entry : chain.reversed().entrySet()) {
        if (!entry.getValue().isDeclared) {
          String id = ObjectKey.formatId(entry.getKey());
          throw new IOException(
              "cluster %s was restored without --role while its source was stopped, and %s has erased keys. Run 'freshpipe backup set-role %s replacement --config node.yaml' to apply those erasures, or the same with 'rehearsal' to keep the keys"
                  .formatted(
                      id,
                      entry.getKey().equals(firstId) ? "it" : "a cluster restored from it",
                      id));
        }
      }
    }
  }

  /**
   * Returns the records by first id, from {@code firstId} back to a rehearsal or to a restore of a
   * cluster of {@code lineageIds}. The result is empty if neither is reached.
   */
  private static SequencedMap<HistoryId, RoleRecord> readChain(
      ObjectStore store, HistoryId firstId, Set<HistoryId> lineageIds) throws IOException {
    SequencedMap<HistoryId, RoleRecord> chain = new LinkedHashMap<>();
    for (HistoryId id = firstId; !chain.containsKey(id); ) {
      RoleRecord record = findRecord(store, id);
      if (record == null) {
        break;
      }
      chain.put(id, record);
      if (record.role == RestoreRole.REHEARSAL) {
        return chain;
      }
      List<RestoreRecord> restores = RestoreRecord.readRecords(store, id::equals);
      if (restores.isEmpty()) {
        break;
      }
      List<HistoryId> sourceIds = restores.getFirst().sourceIds();
      if (RestoreRecord.sharesId(sourceIds, lineageIds)) {
        return chain;
      }
      id = sourceIds.getFirst();
    }
    return new LinkedHashMap<>();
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
