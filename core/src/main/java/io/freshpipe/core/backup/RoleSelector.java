package io.freshpipe.core.backup;

import io.freshpipe.core.objects.ClusterKey;
import io.freshpipe.core.objects.ErasureOwners;
import io.freshpipe.core.objects.ObjectKey;
import io.freshpipe.core.objects.RestoreRecord;
import io.freshpipe.core.objects.RestoreRole;
import io.freshpipe.core.objects.RoleRecord;
import io.freshpipe.core.objects.StoredErasures;
import io.freshpipe.core.runtime.ObjectStore;
import io.freshpipe.protocol.message.ClusterHistory;
import io.freshpipe.protocol.message.HistoryId;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/** Selects the default {@link RestoreRole} of a restore, and checks those of earlier restores. */
public final class RoleSelector {
  /** A running cluster uploads its positions every 2 s. */
  private static final long OBSERVATION_MILLIS = 6000;

  private static final long POLL_INTERVAL_MILLIS = 500;

  /** A cluster whose last upload is older counts as stopped, without an observation. */
  private static final long MAX_UPLOAD_AGE_MILLIS = TimeUnit.MINUTES.toMillis(1);

  private RoleSelector() {}

  /**
   * Returns {@code REHEARSAL} if the source of {@code point} or its replacement is running.
   *
   * @param sleeper blocks for the given milliseconds
   */
  public static RestoreRole selectDefaultRole(
      RestorePoint point, long nowMillis, LongConsumer sleeper) throws IOException {
    Set<HistoryId> ids = listReplacedIds(point);
    long lastMillis = readLastTime(point.store(), ids);
    if (nowMillis - lastMillis <= MAX_UPLOAD_AGE_MILLIS) {
      for (long millis = 0; millis < OBSERVATION_MILLIS; millis += POLL_INTERVAL_MILLIS) {
        sleeper.accept(POLL_INTERVAL_MILLIS);
        if (readLastTime(point.store(), ids) > lastMillis) {
          return RestoreRole.REHEARSAL;
        }
      }
    }
    return RestoreRole.REPLACEMENT;
  }

  /**
   * Throws if the restore of {@code point} would import an erasure of a cluster that is a
   * replacement only by default, and that the source has outlived. The store has the same objects
   * after a rehearsal during the source's maintenance, and after a lost source's late restart.
   */
  static void requireUnambiguousRoles(RestorePoint point) throws IOException {
    ObjectStore store = point.store();
    if (ClusterKey.listKeys(store, ClusterKey.Kind.RESTORE_ROLES).isEmpty()) {
      return;
    }
    Set<HistoryId> lineageIds = RestoreRecord.readLineageIds(store, point.metadata().history());
    List<String> erasureKeys =
        StoredErasures.listUnknownKeys(store, point.metadata().catalog().getErasures());
    for (ErasureOwners.Owner owner : ErasureOwners.listOwners(store, erasureKeys, lineageIds)) {
      HistoryId firstId = owner.firstId();
      RoleRecord record = firstId == null ? null : RoleRecord.findRecord(store, firstId);
      if (firstId != null
          && record != null
          && !record.isDeclared()
          && RoleRecord.findRole(store, firstId, lineageIds) == RestoreRole.REPLACEMENT
          && RestoreAttempt.readSourceEndMillis(point)
              > Math.max(
                  owner.getLastErasureTime(),
                  UploadHistory.readLastTime(store, List.of(firstId, owner.id())))) {
        String id = ObjectKey.formatId(firstId);
        throw new IllegalArgumentException(
            "cluster %s was restored while the backup's cluster was stopped, and has %d erasures, but the backup's cluster ran after it. Run 'freshpipe backup set-role %s replacement' to apply those erasures, or 'freshpipe backup set-role %s rehearsal' to keep the keys, and then restore again"
                .formatted(id, owner.timesByErasureKey().size(), id, id));
      }
    }
  }

  /** Returns the history ids of the clusters whose place a replacement would take. */
  private static Set<HistoryId> listReplacedIds(RestorePoint point) throws IOException {
    ObjectStore store = point.store();
    ClusterHistory source = point.metadata().history();
    Set<HistoryId> lineageIds = RestoreRecord.readLineageIds(store, source);
    Set<HistoryId> ids = new HashSet<>(source.ids());
    for (UploadHistory upload : UploadHistory.listHistories(store).intact()) {
      List<HistoryId> uploadIds = upload.metadata().history().ids();
      HistoryId firstId = uploadIds.getFirst();
      boolean isAncestor = RestoreRecord.sharesId(uploadIds, lineageIds);
      if (RestoreRecord.sharesId(source.ids(), uploadIds)
          || (!isAncestor
              && !firstId.equals(HistoryId.INITIAL)
              && RoleRecord.findRole(store, firstId, lineageIds) != RestoreRole.REHEARSAL)) {
        ids.addAll(uploadIds);
      }
    }
    return ids;
  }

  private static long readLastTime(ObjectStore store, Set<HistoryId> ids) throws IOException {
    return ClusterKey.listKeys(store, ClusterKey.Kind.POSITIONS).stream()
        .filter(key -> ids.contains(key.owner()))
        .mapToLong(ClusterKey::number)
        .max()
        .orElse(0);
  }
}
