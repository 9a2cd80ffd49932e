package io.freshpipe.core.storage.history;

import io.freshpipe.protocol.catalog.Catalog;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of a replica that drives its history's background work.
 *
 * @param sealedOffset offsets from 1 to this one must be in history
 * @param urgentAfterOffset missing offsets above this one keep the replica from serving
 * @param peerIds the other nodes that hold the partition
 * @param logTimeMillis the time against which live segments count as recent
 * @param inheritance null unless the replica is a child of a running split
 * @param isCatalogCurrent false if history may have records that a newer catalog admitted, by a
 *     longer retention
 */
public record HistoryContext(
    long sealedOffset,
    long urgentAfterOffset,
    List<Integer> peerIds,
    Catalog catalog,
    long logTimeMillis,
    @Nullable Inheritance inheritance,
    boolean isCatalogCurrent) {
  /**
   * The offsets up to {@code lastOffset} can be taken from this node's history of {@code parent}.
   */
  public record Inheritance(int parent, long lastOffset) {}

  public HistoryContext(
      long sealedOffset,
      long urgentAfterOffset,
      List<Integer> peerIds,
      Catalog catalog,
      long logTimeMillis) {
    this(sealedOffset, urgentAfterOffset, peerIds, catalog, logTimeMillis, null, true);
  }
}
