package io.freshpipe.core.metadata.cluster;

import io.freshpipe.protocol.message.ClusterHistory;
import io.freshpipe.protocol.message.HistoryId;
import java.util.List;

/**
 * The sequences that a release before 0.3.0 skipped after a restart. Each range is read as a
 * history id, so that a node which that release refused stays refused.
 */
record SkippedVersions(long first, long last) {
  /** The component of that release's stored metadata. */
  record StoredRanges(List<SkippedVersions> versionGaps) {
    ClusterHistory toHistory() {
      ClusterHistory history = ClusterHistory.INITIAL;
      for (SkippedVersions range : versionGaps) {
        history = range.addIdTo(history);
      }
      return history;
    }
  }

  ClusterHistory addIdTo(ClusterHistory history) {
    return history.withId(new HistoryId(last + 1, first), false);
  }
}
