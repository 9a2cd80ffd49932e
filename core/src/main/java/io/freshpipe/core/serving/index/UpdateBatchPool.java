package io.freshpipe.core.serving.index;

import io.freshpipe.core.compute.feature.UpdateBatch;
import io.freshpipe.protocol.record.RecordCursor;
import java.util.ArrayDeque;

/** The scratch space that the processors and indexes of one event loop share. */
public final class UpdateBatchPool {
  private static final int MAX_FREE_COUNT = 64;

  private final ArrayDeque<UpdateBatch> freeBatches = new ArrayDeque<>();
  private final RecordCursor cursor = new RecordCursor();

  /** Returns a cursor that is valid until the next call. */
  public RecordCursor getCursor() {
    return cursor;
  }

  public UpdateBatch takeBatch() {
    return freeBatches.isEmpty() ? new UpdateBatch() : freeBatches.removeLast();
  }

  public void returnBatch(UpdateBatch batch) {
    if (freeBatches.size() < MAX_FREE_COUNT && !batch.isFull()) {
      batch.clear();
      freeBatches.addLast(batch);
    }
  }
}
