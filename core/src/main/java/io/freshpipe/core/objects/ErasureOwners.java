package io.freshpipe.core.objects;

import io.freshpipe.core.runtime.FileStore;
import io.freshpipe.core.runtime.ObjectStore;
import io.freshpipe.protocol.catalog.Erasure;
import io.freshpipe.protocol.message.ClusterHistory;
import io.freshpipe.protocol.message.HistoryId;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The objects that name the cluster which accepted each of the {@link StoredErasures}. An erasure
 * without one is from release 0.3.0, and applies to every cluster.
 */
public final class ErasureOwners {
  private static final Logger LOGGER = LoggerFactory.getLogger(ErasureOwners.class);
  private static final String DIRECTORY = "erasure_owners";
  private static final Pattern KEY_PATTERN =
      Pattern.compile(DIRECTORY + "/((\\d{1,18})-[0-9a-f]{16})-(" + ObjectKey.ID_PATTERN + ")");

  /** Half of the ids that a history keeps, so that earlier and later histories have the owner. */
  private static final int MAX_OWNER_AGE = 128;

  private ErasureOwners() {}

  /** Must precede {@link StoredErasures#writeErasure}. */
  public static void writeOwner(ObjectStore store, Erasure erasure, ClusterHistory history)
      throws IOException {
    // Release 0.3.0 gave all restores of one backup the same first id.
    HistoryId owner =
        history.ids().stream()
            .skip(Math.max(1, history.ids().size() - MAX_OWNER_AGE))
            .findFirst()
            .orElseThrow(() -> new IOException("this node has no history id yet"));
    store.writeObject(
        DIRECTORY
            + "/"
            + getName(StoredErasures.formatKey(erasure))
            + "-"
            + ObjectKey.formatId(owner),
        Envelope.encodeContents(_ -> {}));
  }

  /**
   * Returns the {@code erasureKeys} that apply to the cluster of {@code history}: its own, its
   * ancestors', and those from between the end of its source and its own start. Those last ones are
   * of an earlier restore, which this cluster replaces. Any other is of a cluster that ran beside
   * this one or its source.
   */
  public static List<String> selectOwnKeys(
      ObjectStore store, ClusterHistory history, List<String> erasureKeys) throws IOException {

    RestoreRecord restore = RestoreRecord.findRecord(store, history);
    Set<HistoryId> lineageIds = new HashSet<>(history.ids());
    long sourceEndMillis = history.containsId(HistoryId.INITIAL) ? Long.MAX_VALUE : 0;
    if (restore != null) {
      lineageIds.addAll(restore.ancestorIds());
      sourceEndMillis = restore.sourceEndMillis();
    }
    long startMillis =
        ClusterKey.listKeys(store, ClusterKey.Kind.POSITIONS).stream()
            .filter(key -> history.containsId(key.owner()))
            .mapToLong(ClusterKey::number)
            .min()
            .orElse(Long.MAX_VALUE);
    Set<String> foreignNames = new HashSet<>();
    for (FileStore.FileInfo object : store.listObjects(DIRECTORY)) {
      Matcher key = KEY_PATTERN.matcher(object.name());
      if (key.matches() && !lineageIds.contains(ObjectKey.parseId(key.group(3)))) {
        long timeMillis = Long.parseLong(key.group(2));
        if (timeMillis <= sourceEndMillis || timeMillis >= startMillis) {
          foreignNames.add(key.group(1));
        }
      }
    }
    List<String> ownKeys =
        erasureKeys.stream().filter(key -> !foreignNames.contains(getName(key))).toList();
    if (ownKeys.size() < erasureKeys.size()) {
      LOGGER.info(
          "Skipping {} erasures in the object store, which are of clusters that ran beside this one or its source",
          erasureKeys.size() - ownKeys.size());
    }
    return ownKeys;
  }

  /**
   * Returns the {@code erasureKeys} that the cluster of {@code history} is known to have accepted.
   */
  public static List<String> selectAcceptedKeys(
      ObjectStore store, ClusterHistory history, List<String> erasureKeys) throws IOException {
    Set<String> acceptedNames =
        store.listObjects(DIRECTORY).stream()
            .map(object -> KEY_PATTERN.matcher(object.name()))
            .filter(key -> key.matches() && history.containsId(ObjectKey.parseId(key.group(3))))
            .map(key -> key.group(1))
            .collect(Collectors.toSet());
    return erasureKeys.stream().filter(key -> acceptedNames.contains(getName(key))).toList();
  }

  private static String getName(String erasureKey) {
    return erasureKey.substring(erasureKey.indexOf('/') + 1);
  }
}
