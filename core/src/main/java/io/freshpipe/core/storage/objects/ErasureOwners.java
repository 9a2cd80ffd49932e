package io.freshpipe.core.storage.objects;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.catalog.Erasure;
import io.freshpipe.protocol.message.ClusterHistory;
import io.freshpipe.protocol.message.HistoryId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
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

  /**
   * A cluster that has accepted erasures under the history id {@code id}.
   *
   * @param firstId its first history id, or null if an earlier build has stored the erasures
   */
  public record Owner(
      HistoryId id, @Nullable HistoryId firstId, Map<String, Long> timesByErasureKey) {}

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
        Envelope.encodeContents(history.ids().getFirst()::writeTo));
  }

  /**
   * Returns the {@code erasureKeys} that apply to the cluster of {@code history}: its own, its
   * ancestors', and those that their replacements accepted before this cluster's start. A cluster
   * without a {@link RoleRecord} counts as a replacement from the end of this one's source on.
   */
  public static List<String> selectOwnKeys(
      ObjectStore store, ClusterHistory history, List<String> erasureKeys) throws IOException {

    RestoreRecord restore = RestoreRecord.findRecord(store, history);
    Set<HistoryId> lineageIds = RestoreRecord.readLineageIds(store, history);
    long sourceEndMillis = history.containsId(HistoryId.INITIAL) ? Long.MAX_VALUE : 0;
    if (restore != null) {
      sourceEndMillis = restore.sourceEndMillis();
    }
    long startMillis =
        ClusterKey.listKeys(store, ClusterKey.Kind.POSITIONS).stream()
            .filter(key -> history.containsId(key.owner()))
            .mapToLong(ClusterKey::number)
            .min()
            .orElse(Long.MAX_VALUE);
    Set<String> foreignKeys = new HashSet<>();
    for (Owner owner : listOwners(store, erasureKeys, lineageIds)) {
      RestoreRole role =
          owner.firstId() == null ? null : RoleRecord.findRole(store, owner.firstId(), lineageIds);
      for (Map.Entry<String, Long> erasure : owner.timesByErasureKey().entrySet()) {
        boolean isOfReplacement =
            role == null
                ? erasure.getValue() > sourceEndMillis
                : role == RestoreRole.REPLACEMENT && restore != null;
        if (!isOfReplacement || erasure.getValue() >= startMillis) {
          foreignKeys.add(erasure.getKey());
        }
      }
      // The restore command has not checked the erasures that followed it.
      if (owner.firstId() != null && !foreignKeys.containsAll(owner.timesByErasureKey().keySet())) {
        RoleRecord.requireDeclaredReplacements(store, owner.firstId(), lineageIds);
      }
    }
    List<String> ownKeys = erasureKeys.stream().filter(key -> !foreignKeys.contains(key)).toList();
    if (ownKeys.size() < erasureKeys.size()) {
      LOGGER.info(
          "Skipping {} erasures in the object store, which are of rehearsals, or of clusters that ran beside this one",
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

  /** Each object is an {@link Envelope}. */
  public static List<String> listAllKeys(ObjectStore store) throws IOException {
    return store.listObjects(DIRECTORY).stream()
        .map(FileStore.FileInfo::name)
        .filter(KEY_PATTERN.asMatchPredicate())
        .toList();
  }

  /** Returns the owners of {@code erasureKeys}, except those in {@code excludedIds}. */
  public static List<Owner> listOwners(
      ObjectStore store, List<String> erasureKeys, Set<HistoryId> excludedIds) throws IOException {
    Map<String, String> erasureKeysByName =
        erasureKeys.stream().collect(Collectors.toMap(ErasureOwners::getName, key -> key));
    Map<HistoryId, List<Matcher>> keysByOwnerId = new LinkedHashMap<>();
    for (FileStore.FileInfo object : store.listObjects(DIRECTORY)) {
      Matcher key = KEY_PATTERN.matcher(object.name());
      if (key.matches() && erasureKeysByName.containsKey(key.group(1))) {
        keysByOwnerId
            .computeIfAbsent(ObjectKey.parseId(key.group(3)), _ -> new ArrayList<>())
            .add(key);
      }
    }
    keysByOwnerId.keySet().removeAll(excludedIds);
    List<Owner> owners = new ArrayList<>();
    for (Map.Entry<HistoryId, List<Matcher>> entry : keysByOwnerId.entrySet()) {
      Map<String, Long> times = new HashMap<>();
      entry
          .getValue()
          .forEach(
              key -> times.put(erasureKeysByName.get(key.group(1)), Long.parseLong(key.group(2))));
      ByteReader contents = Envelope.readContents(store, entry.getValue().getFirst().group());
      owners.add(
          new Owner(
              entry.getKey(),
              contents.hasRemaining() ? HistoryId.readFrom(contents) : null,
              times));
    }
    return owners;
  }

  private static String getName(String erasureKey) {
    return erasureKey.substring(erasureKey.indexOf('/') + 1);
  }
}
