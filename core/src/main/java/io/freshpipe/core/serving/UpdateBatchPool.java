package io.freshpipe.core.serving;

import io.freshpipe.core.feature.UpdateBatch;
import java.util.ArrayDeque;

/** Reuses update buffers between the processor and the index. Thread-safe. */
public final class UpdateBatchPool {
  private static final int MAX_FREE_COUNT = 64;

  private final ArrayDeque<UpdateBatch> freeBatches = new ArrayDeque<>();

  public synchronized UpdateBatch takeBatch() {
    return freeBatches.isEmpty() ? new UpdateBatch() : freeBatches.removeLast();
  }

  public synchronized void returnBatch(UpdateBatch batch) {
    if (freeBatches.size() < MAX_FREE_COUNT && !batch.isFull()) {
      batch.clear();
      freeBatches.addLast(batch);
    }
  }
}
