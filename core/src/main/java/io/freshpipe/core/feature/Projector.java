package io.freshpipe.core.feature;

import io.freshpipe.protocol.record.FieldValues;
import java.util.Arrays;

/** The processor stage: turns events into row updates. Used by one thread at a time. */
public final class Projector {
  private final ViewProgram program;
  private final StreamProjector[] streams;
  private long evictionTime = Long.MIN_VALUE;
  private long errorCount;

  Projector(ViewProgram program) {
    this.program = program;
    streams = new StreamProjector[program.streams.length];
    Arrays.setAll(streams, i -> new StreamProjector(program.streams[i], 1));
  }

  /**
   * Lets later calls omit what no answer from {@code newEvictionTime} on needs. The rows that
   * receive the updates must have at least this eviction time.
   */
  public void setEvictionTime(long newEvictionTime) {
    evictionTime = newEvictionTime;
  }

  /**
   * Appends the event's update to {@code output}, unless it affects no feature. An expression that
   * fails counts as null.
   *
   * @param offset must ascend for each key and stream. It is not stored, because the order of the
   *     updates already encodes it.
   */
  public void projectEvent(
      int streamId,
      byte[] keyArray,
      int keyStart,
      int keyLength,
      FieldValues event,
      long offset,
      boolean backfill,
      UpdateBatch output) {
    StreamPlan plan = program.findStream(streamId);
    if (plan != null) {
      StreamProjector stream = streams[plan.index];
      errorCount += stream.projectEvent(event, backfill, evictionTime);
      if (stream.updates.hasAnyInput(0)) {
        stream.updates.writeUpdate(0, output.beginUpdate(keyArray, keyStart, keyLength));
      }
    }
  }

  /** Returns the number of failed evaluations. A value that its condition excludes is not one. */
  public long getErrorCount() {
    return errorCount;
  }
}
