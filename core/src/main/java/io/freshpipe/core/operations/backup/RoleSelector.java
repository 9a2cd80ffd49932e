package io.freshpipe.core.operations.backup;

import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.storage.objects.ClusterKey;
import io.freshpipe.core.storage.objects.ErasureOwners;
import io.freshpipe.core.storage.objects.RestoreRecord;
import io.freshpipe.core.storage.objects.RestoreRole;
import io.freshpipe.core.storage.objects.RoleRecord;
import io.freshpipe.core.storage.objects.StoredErasures;
import io.freshpipe.protocol.message.ClusterHistory;
import io.freshpipe.protocol.message.HistoryId;
import io.freshpipe.protocol.message.NodeAddress;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/** Selects the default {@link RestoreRole} of a restore, and checks what the roles require. */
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
    Set<HistoryId> ids = new HashSet<>(point.metadata().history().ids());
    listReplacedUploads(point).forEach(upload -> ids.addAll(upload.metadata().history().ids()));
    return isRunning(point.store(), ids, nowMillis, sleeper)
        ? RestoreRole.REHEARSAL
        : RestoreRole.REPLACEMENT;
  }

  /** Returns whether a cluster with one of the history ids {@code ids} is uploading positions. */
  static boolean isRunning(
      ObjectStore store, Set<HistoryId> ids, long nowMillis, LongConsumer sleeper)
      throws IOException {
    long lastMillis = readLastTime(store, ids);
    if (nowMillis - lastMillis <= MAX_UPLOAD_AGE_MILLIS) {
      for (long millis = 0; millis < OBSERVATION_MILLIS; millis += POLL_INTERVAL_MILLIS) {
        sleeper.accept(POLL_INTERVAL_MILLIS);
        if (readLastTime(store, ids) > lastMillis) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Throws if the restore of {@code point} would import an erasure of a cluster that is a
   * replacement only by default.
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
      if (owner.firstId() != null) {
        RoleRecord.requireDeclaredReplacements(store, owner.firstId(), lineageIds);
      }
    }
  }

  /**
   * Throws if {@code addresses} has one of the source of {@code point}, or of the replacement that
   * ran last. Their producers write to whichever node answers.
   */
  static void requireSeparateAddresses(RestorePoint point, List<NodeAddress> addresses)
      throws IOException {
    List<UploadHistory> uploads = listReplacedUploads(point);
    List<HistoryId> sourceIds = point.metadata().history().ids();
    List<ClusterMetadata> originals = new ArrayList<>();
    originals.add(
        uploads.stream()
            .map(UploadHistory::metadata)
            .filter(metadata -> RestoreRecord.sharesId(sourceIds, metadata.history().ids()))
            .max(Comparator.comparingLong(ClusterMetadata::version))
            .orElse(point.metadata()));
    uploads.stream()
        .max(Comparator.comparingLong(UploadHistory::getLastTime))
        .ifPresent(upload -> originals.add(upload.metadata()));
    for (ClusterMetadata original : originals) {
      Set<String> usedAddresses = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
      original.getAddresses().forEach(node -> usedAddresses.addAll(listClientAddresses(node)));
      for (NodeAddress node : addresses) {
        for (String address : listClientAddresses(node)) {
          if (usedAddresses.contains(address)) {
            throw new IllegalArgumentException(
                "node %d of this rehearsal has the address %s of the cluster %s, whose producers would write to it. Give the rehearsal other addresses. To replace that cluster, stop all of its nodes, and pass --role replacement"
                    .formatted(
                        node.id(),
                        address,
                        UploadHistory.formatId(original.history().getCurrentId())));
          }
        }
      }
    }
  }

  private static List<String> listClientAddresses(NodeAddress node) {
    return List.of(node.httpUrl(), node.clientAddress(), node.kafkaAddress());
  }

  /** Returns the uploads of the clusters whose place a replacement would take. */
  private static List<UploadHistory> listReplacedUploads(RestorePoint point) throws IOException {
    ObjectStore store = point.store();
    ClusterHistory source = point.metadata().history();
    Set<HistoryId> lineageIds = RestoreRecord.readLineageIds(store, source);
    List<UploadHistory> uploads = new ArrayList<>();
    for (UploadHistory upload : UploadHistory.listHistories(store).intact()) {
      List<HistoryId> uploadIds = upload.metadata().history().ids();
      HistoryId firstId = uploadIds.getFirst();
      boolean isAncestor = RestoreRecord.sharesId(uploadIds, lineageIds);
      if (RestoreRecord.sharesId(source.ids(), uploadIds)
          || (!isAncestor
              && !firstId.equals(HistoryId.INITIAL)
              && RoleRecord.findRole(store, firstId, lineageIds) != RestoreRole.REHEARSAL)) {
        uploads.add(upload);
      }
    }
    return uploads;
  }

  private static long readLastTime(ObjectStore store, Set<HistoryId> ids) throws IOException {
    return ClusterKey.listKeys(store, ClusterKey.Kind.POSITIONS).stream()
        .filter(key -> ids.contains(key.owner()))
        .mapToLong(ClusterKey::number)
        .max()
        .orElse(0);
  }
}
