package io.freshpipe.core.log.archive;

import io.freshpipe.core.log.state.LogHost;
import io.freshpipe.protocol.catalog.Catalog;

/**
 * Removes the records of dropped streams and erased keys from the WAL, where a quiet node would
 * keep them indefinitely. A restart repeats that, since it may have been interrupted.
 */
public final class WalPurger {
  private final ArchivedLog log;
  private final LogHost host;
  private int droppedCount;
  private long erasureId;
  private long startNanos;
  private long purgeOffset = Long.MAX_VALUE;
  private boolean isPending;

  public WalPurger(ArchivedLog log, LogHost host) {
    this.log = log;
    this.host = host;
  }

  public void runHousekeeping(long nowNanos) {
    Catalog catalog = host.getCatalog();
    int count = catalog.nextStreamId() - 1 - catalog.streams().size();
    if (count > droppedCount || catalog.getErasureProgress().batchId() != erasureId) {
      droppedCount = count;
      erasureId = catalog.getErasureProgress().batchId();
      startNanos = nowNanos;
      purgeOffset = Long.MAX_VALUE;
      isPending = true;
    }
    // A replica that was behind has the last such record once it has a later proof.
    if (isPending && log.getMark().watermark().proofNanos() > startNanos) {
      purgeOffset = Math.min(purgeOffset, log.getLastOffset());
    }
    if (isPending && log.getSnapshotWatermark().getOffset() >= purgeOffset) {
      isPending = false;
      host.getReplication().getWal().requestPurge();
    }
  }

  /** Returns an upper bound on the offsets of the records to remove. */
  long getPurgeOffset() {
    return purgeOffset;
  }

  boolean isSealDue() {
    return purgeOffset != Long.MAX_VALUE
        && log.getSealedMark().getOffset() < purgeOffset
        && host.getCatalog().getErasureProgress().isBatchRunning();
  }

  public boolean hasPurgedErasure(long id) {
    return erasureId >= id && !isPending && !host.getReplication().getWal().isPurging();
  }
}
