package io.freshpipe.core.base.runtime;

import java.io.IOException;

/**
 * The node's write-ahead log: a sequence of checksummed batches in numbered files. A batch is
 * stored whole or not at all. The event loop calls every method. A failed write or fsync stops the
 * node.
 */
public interface WalDevice {
  /**
   * Reads the stored batches in order, once, before the first append. It stops at the first torn or
   * damaged batch and discards everything after it, which leaves the state of an older disk.
   */
  void recoverBatches(BatchConsumer consumer) throws IOException;

  /**
   * Queues a batch without blocking. Callbacks run on the event loop, in order, after fsync.
   *
   * @return the number of the file that will hold the batch; it never decreases
   */
  long appendBatch(byte[] batch, Runnable onDurable);

  /** Allows the files below {@code fileNumber} to be recycled. They are never recovered again. */
  void releaseFilesBefore(long fileNumber);

  /** Returns whether the device cannot grow, and will stall once its allocated space is used. */
  default boolean isLowOnSpace() {
    return false;
  }

  /**
   * Has the existing files deleted after their release, since a recycled one keeps old bytes.
   * Returns the size of the batches that fill all of them.
   */
  int stopRecycling();

  /** Receives a recovered batch. */
  interface BatchConsumer {
    void accept(long fileNumber, byte[] batch);
  }
}
