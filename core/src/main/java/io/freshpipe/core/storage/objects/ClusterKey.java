package io.freshpipe.core.storage.objects;

import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.protocol.message.HistoryId;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The key of an object that belongs to no partition. */
public record ClusterKey(Kind kind, HistoryId owner, long number) {
  private static final Pattern PATTERN =
      Pattern.compile("\\w+/(" + ObjectKey.ID_PATTERN + ")-(\\d{1,18})");

  /** A directory of the store. */
  public enum Kind {
    /** The number is the metadata version. */
    METADATA,
    /** The positions of Kafka topics. The number is a cluster time after they were read. */
    POSITIONS,
    /** See {@link TailPins}. */
    TAIL_PINS,
    /** A complete backup. The number is its cluster time. */
    BACKUPS,
    /** See {@link RestoreRecord}. The number is a node id, or 0. */
    RESTORES,
    /** What the first node of a restore took from later catalogs. The number is a cluster time. */
    RESTORE_CHANGES,
    /** See {@link RoleRecord}. The number is a node id, or 0. */
    RESTORE_ROLES,
    /** The invalid Kafka records from before release 0.3.0. The number is a cluster time. */
    INVALID_RECORDS;

    String getDirectory() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** Returns the keys in ascending order of their numbers. */
  public static List<ClusterKey> listKeys(ObjectStore store, Kind kind) throws IOException {
    return store.listObjects(kind.getDirectory()).stream()
        .map(object -> PATTERN.matcher(object.name()))
        .filter(Matcher::matches)
        .map(
            name ->
                new ClusterKey(
                    kind, ObjectKey.parseId(name.group(1)), Long.parseLong(name.group(2))))
        .sorted(Comparator.comparingLong(ClusterKey::number))
        .toList();
  }

  /** Deletes the noncurrent versions of the invalid records that belong to no backup. */
  public static void deleteInvalidRecordVersions(ObjectStore store) throws IOException {
    List<ObjectStore.Version> versions =
        store.listNoncurrentVersions(Kind.INVALID_RECORDS.getDirectory());
    List<String> backupIds =
        versions.isEmpty()
            ? List.of()
            : listKeys(store, Kind.BACKUPS).stream()
                .map(key -> ObjectKey.formatId(key.owner()))
                .toList();
    for (ObjectStore.Version version : versions) {
      Matcher name = PATTERN.matcher(version.key());
      if (name.matches() && !backupIds.contains(name.group(1))) {
        store.deleteVersion(version);
      }
    }
  }

  public String format() {
    return kind.getDirectory() + "/" + ObjectKey.formatId(owner) + "-" + number;
  }
}
