package io.freshpipe.core.processor;

import io.freshpipe.core.feature.Projector;
import io.freshpipe.core.feature.UpdateBatch;
import io.freshpipe.core.feature.ViewProgram;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordCursor;
import java.util.Arrays;
import java.util.BitSet;

/** Turns the log's records into one view version's row updates. One thread at a time uses it. */
public final class ViewProjection {
  private final ViewProgram program;
  private final Projector projector;
  private final int entityId;
  private final BitSet streamIds = new BitSet();
  private long replayFailureCount;

  public ViewProjection(ViewProgram program) {
    this.program = program;
    projector = program.createProjector();
    entityId = program.getDefinition().entityId();
    Arrays.stream(program.getStreamIds()).forEach(streamIds::set);
  }

  public int getViewId() {
    return program.getDefinition().id();
  }

  /** Returns {@link Projector#getFailedEventCount}, with the events of folded history. */
  public long getFailedEventCount() {
    return replayFailureCount + projector.getFailedEventCount();
  }

  public void addFailedEvents(long eventCount) {
    replayFailureCount += eventCount;
  }

  public Projector getProjector() {
    return projector;
  }

  /** Returns whether the record at the cursor is an input of the view. */
  public boolean isInput(RecordCursor record) {
    return record.getEntityId() == entityId && streamIds.get(record.getStreamId());
  }

  public void projectRecord(
      RecordCursor record, long offset, boolean backfill, UpdateBatch output) {
    projector.projectEvent(
        record.getStreamId(),
        record.getArray(),
        record.getKeyStart(),
        record.getKeyLength(),
        record,
        offset,
        backfill,
        output);
  }

  /** Projects the view's inputs in a batch, and returns their number. */
  public int projectBatch(RecordBatch batch, RecordCursor cursor, UpdateBatch output) {
    int inputCount = 0;
    batch.resetCursor(cursor);
    for (long offset = batch.firstOffset(); cursor.next(); offset++) {
      if (isInput(cursor)) {
        projectRecord(cursor, offset, batch.backfill(), output);
        inputCount++;
      }
    }
    return inputCount;
  }
}
