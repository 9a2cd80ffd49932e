package io.freshpipe.core.log.write;

import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.core.log.deduplication.RecentIds;
import io.freshpipe.core.log.state.LogState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A partition's log, as its leader's write path sees it. */
public interface WritableLog extends LogState {
  long getLastLogAppendTime();

  /** Returns whether the replica has the recent event ids, without which it can lead no write. */
  boolean hasLoadedRecentIds();

  /** Returns null until {@link #hasLoadedRecentIds}. */
  @Nullable RecentIds getRecentIds();

  /** Returns whether a leader's writes should wait, since a worker is indexing the recent ids. */
  boolean awaitsIdIndex();

  RecentIds.EvictionLimit getEvictionLimit();

  ErasedIdCollector getErasedIds();

  /** Returns why the replica admits no more writes, or null. */
  @Nullable String findExceededLimit();

  boolean acceptsBackfill();

  /** Returns the programs of the active groups, or null while one is being compiled. */
  @Nullable List<ViewProgram> findActivePrograms();

  /** Asks for every tick until nothing waits for the next one. */
  void requestTicks();

  /** Publishes the committed entries, and answers their writes. */
  void onProgress();
}
