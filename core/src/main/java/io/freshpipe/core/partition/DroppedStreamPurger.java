package io.freshpipe.core.partition;

import io.freshpipe.protocol.catalog.Catalog;

/**
 * Removes a dropped stream's records from the WAL, where a quiet node would keep them indefinitely.
 * A restart repeats that, since it may have been interrupted.
 */
final class DroppedStreamPurger {
  private final PartitionLog log;
  private final PartitionHost host;
  private int droppedCount;
  private long dropNanos = Long.MAX_VALUE;
  private long purgeOffset = Long.MAX_VALUE;

  DroppedStreamPurger(PartitionLog log, PartitionHost host) {
    this.log = log;
    this.host = host;
  }

  void runHousekeeping(long nowNanos) {
    Catalog catalog = host.getCatalog();
    int count = catalog.nextStreamId() - 1 - catalog.streams().size();
    if (count > droppedCount) {
      droppedCount = count;
      dropNanos = nowNanos;
    }
    // A replica that was behind has the stream's last record once it has a later proof.
    if (log.getMark().watermark().proofNanos() > dropNanos) {
      dropNanos = Long.MAX_VALUE;
      purgeOffset = log.getLastOffset();
    }
    if (purgeOffset != Long.MAX_VALUE && log.getSnapshotWatermark().getOffset() >= purgeOffset) {
      purgeOffset = Long.MAX_VALUE;
      host.getReplication().getWal().requestPurge();
    }
  }
}
