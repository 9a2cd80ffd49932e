package io.freshpipe.core.storage.objects;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.protocol.message.ClusterHistory;
import io.freshpipe.protocol.message.HistoryId;
import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The key of an object that belongs to a partition. No key is written twice with different
 * contents, so a delayed request cannot undo a later one.
 *
 * @param owner the history id of the writer, or the id of a backup
 * @param term the leader's term; in a tail, a random number of its writer
 * @param sequence in a manifest, the index of its log entry
 * @param lastOffset in a tail, the metadata version that its records need, or 0 if it is unknown
 */
public record ObjectKey(
    Kind kind, int partition, HistoryId owner, long term, long sequence, long lastOffset) {
  /** The order of one owner's manifests. */
  public static final Comparator<ObjectKey> LOG_ORDER =
      Comparator.comparingLong(ObjectKey::term).thenComparingLong(ObjectKey::sequence);

  public static final String ID_PATTERN = "\\d{1,18}-[0-9a-f]{16}";

  private static final Pattern PATTERN =
      Pattern.compile("\\w+/(\\d{1,9})/(" + ID_PATTERN + ")-(\\d{1,18})-(\\d{1,18})-(\\d{1,18})");

  /** A directory of the store. */
  public enum Kind {
    SEGMENTS,
    /** Copies of the manifest in a partition's log. */
    MANIFESTS,
    /** The manifests of backups. */
    PINS,
    /** Recent log entries of several partitions, under the first of those. */
    TAILS,
    /** Empty objects, each named like a segment or tail that was found corrupt. */
    SUSPECTS,
    /** {@link ObjectRepair}s, each named like its replacement. */
    REPAIRS;

    String getDirectory() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public static String formatId(HistoryId id) {
    return id.metadataVersion() + "-" + HexFormat.of().toHexDigits(id.nonce());
  }

  /** Parses a text that matches {@link #ID_PATTERN}. */
  public static HistoryId parseId(String text) {
    int separatorIndex = text.indexOf('-');
    return new HistoryId(
        Long.parseLong(text.substring(0, separatorIndex)),
        HexFormat.fromHexDigitsToLong(text.substring(separatorIndex + 1)));
  }

  /** Returns one partition's objects with their sizes. Other programs' objects are omitted. */
  public static Map<ObjectKey, Long> listSizes(ObjectStore store, Kind kind, int partition)
      throws IOException {
    return parseListing(kind, store.listObjects(kind.getDirectory() + "/" + partition));
  }

  public static Map<ObjectKey, Long> listSizes(ObjectStore store, Kind kind) throws IOException {
    return parseListing(kind, store.listObjects(kind.getDirectory()));
  }

  public static Set<ObjectKey> listKeys(ObjectStore store, Kind kind, int partition)
      throws IOException {
    return listSizes(store, kind, partition).keySet();
  }

  /** Returns the objects of all partitions. */
  public static Set<ObjectKey> listKeys(ObjectStore store, Kind kind) throws IOException {
    return listSizes(store, kind).keySet();
  }

  /** Returns the newest of a partition's manifests that {@code history} continues, or null. */
  public static @Nullable ObjectKey findNewest(
      Collection<ObjectKey> manifests, ClusterHistory history) {
    return manifests.stream().filter(key -> history.isValid(key.owner)).max(LOG_ORDER).orElse(null);
  }

  public ObjectKey withKind(Kind newKind) {
    return new ObjectKey(newKind, partition, owner, term, sequence, lastOffset);
  }

  /** Makes backups and restores compare the object's checksums before they rely on it. */
  public void markSuspect(ObjectStore store) throws IOException {
    store.writeObject(withKind(Kind.SUSPECTS).format(), Envelope.encodeContents(_ -> {}));
  }

  public String format() {
    return kind.getDirectory()
        + "/"
        + partition
        + "/"
        + formatId(owner)
        + "-"
        + term
        + "-"
        + sequence
        + "-"
        + lastOffset;
  }

  /** Returns null for another program's object. */
  static @Nullable ObjectKey parseKey(Kind kind, String text) {
    Matcher name = PATTERN.matcher(text);
    return name.matches()
        ? new ObjectKey(
            kind,
            Integer.parseInt(name.group(1)),
            parseId(name.group(2)),
            Long.parseLong(name.group(3)),
            Long.parseLong(name.group(4)),
            Long.parseLong(name.group(5)))
        : null;
  }

  private static Map<ObjectKey, Long> parseListing(Kind kind, List<FileStore.FileInfo> listing) {
    Map<ObjectKey, Long> sizes = new LinkedHashMap<>();
    for (FileStore.FileInfo object : listing) {
      ObjectKey key = parseKey(kind, object.name());
      if (key != null) {
        sizes.put(key, object.sizeBytes());
      }
    }
    return sizes;
  }
}
