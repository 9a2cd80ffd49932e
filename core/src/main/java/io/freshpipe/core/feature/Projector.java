package io.freshpipe.core.feature;

import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.record.FieldValues;
import java.util.Arrays;

/** The processor stage: turns events into row updates. Used by one thread at a time. */
public final class Projector {

  private final ViewProgram program;
  private final StreamProjector[] streams;
  private long evictionTime = Long.MIN_VALUE;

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
   * Appends the event's update to {@code output}, unless it affects no feature. An event for which
   * an expression fails is left out of its features, which become incomplete.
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
      stream.projectEvent(event, backfill, evictionTime);
      if (stream.updates.hasAnyInput(0)) {
        if (plan.groupParts.isEmpty()) {
          stream.updates.writeUpdate(0, output.beginUpdate(keyArray, keyStart, keyLength));
        } else {
          ByteWriter rowKey = stream.groups.findRowKey(keyArray, keyStart, keyLength, event);
          if (rowKey != null) {
            stream.updates.writeUpdate(
                0, output.beginUpdate(rowKey.getArray(), 0, rowKey.getSize()));
          }
        }
      }
      stream.releaseStrings();
    }
  }

  /** Returns the number of events that were left out of a feature because an evaluation failed. */
  public long getFailedEventCount() {
    return Arrays.stream(streams).mapToLong(StreamProjector::getFailedEventCount).sum();
  }
}
