package io.freshpipe.core.log.archive;

import io.freshpipe.core.base.freshness.IndexedWatermark;
import io.freshpipe.core.log.state.LogState;
import io.freshpipe.core.log.state.ManifestTracker;
import io.freshpipe.core.log.state.RecentEntries;

/** A partition's log, as sealing, uploads and purges see it. */
public interface ArchivedLog extends LogState {
  /** Returns the mark of the log's base, up to which records are only in history. */
  IndexedWatermark getSnapshotWatermark();

  ManifestTracker getManifests();

  RecentEntries getRecentEntries();

  WalPurger getWalPurger();

  /** Returns false while a split's child has yet to upload what it has copied. */
  boolean canUploadTail();

  /** Gives the history the current catalog and log time. */
  void updateHistoryContext();
}
