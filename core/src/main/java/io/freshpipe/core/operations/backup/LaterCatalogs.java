package io.freshpipe.core.operations.backup;

import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.storage.objects.RestoreRecord;
import io.freshpipe.core.storage.objects.RestoreRole;
import io.freshpipe.core.storage.objects.RoleRecord;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.message.ClusterHistory;
import io.freshpipe.protocol.message.HistoryId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Finds the catalogs with the changes that a restore would otherwise discard. */
final class LaterCatalogs {
  private LaterCatalogs() {}

  /**
   * Returns the newest catalogs of the cluster that had {@code restored}, and of its replacements.
   * A descendant without a {@link RoleRecord} is one if it started after the source's end.
   */
  static List<Catalog> listCatalogs(ObjectStore store, ClusterMetadata restored)
      throws IOException {
    HistoryId sourceId = restored.history().getCurrentId();
    List<UploadHistory> histories = UploadHistory.listHistories(store).intact();
    List<Catalog> catalogs = new ArrayList<>();
    long sourceEndMillis = 0;
    for (UploadHistory history : histories) {
      if (history.metadata().history().containsId(sourceId)) {
        // An upload can precede the backup.
        if (history.metadata().version() > restored.version()) {
          catalogs.add(history.metadata().catalog());
        }
        sourceEndMillis = Math.max(sourceEndMillis, history.getLastTime());
      }
    }
    // The records keep that time once the source's continuous upload is deleted.
    for (RestoreRecord restore : RestoreRecord.readRecords(store, _ -> true)) {
      if (restore.sourceIds().contains(sourceId)) {
        sourceEndMillis = Math.max(sourceEndMillis, restore.sourceEndMillis());
      }
    }
    for (UploadHistory history : histories) {
      ClusterHistory other = history.metadata().history();
      RestoreRecord restore = RestoreRecord.findRecord(store, other);
      if (restore != null && restore.ancestorIds().contains(sourceId)) {
        RestoreRole role = RoleRecord.findRole(store, other.ids().getFirst(), Set.of(sourceId));
        if (role == null
            ? history.getFirstTime() > sourceEndMillis
            : role == RestoreRole.REPLACEMENT) {
          catalogs.add(history.metadata().catalog());
        }
      }
    }
    return catalogs;
  }
}
