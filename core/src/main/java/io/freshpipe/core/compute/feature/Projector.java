package io.freshpipe.core.compute.feature;

import io.freshpipe.core.compute.expression.GroupEvaluator;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.record.FieldValues;
import io.freshpipe.protocol.record.RecordCursor;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The processor stage: turns events into row updates. Used by one thread at a time. */
public final class Projector {

  private final StreamPlan[] plans;
  // By the index of the plan. Each is created at its first use.
  private final @Nullable RecordProjector[] recordProjectors;
  private final @Nullable StreamProjector[] streamProjectors;
  private final GroupEvaluator[] groups;
  private long evictionTime = Long.MIN_VALUE;
  private long failedEventCount;

  /** It must not refer to the program, whose thread-local variable would then never be freed. */
  Projector(StreamPlan[] plans) {
    this.plans = plans;
    recordProjectors = new RecordProjector[plans.length];
    streamProjectors = new StreamProjector[plans.length];
    groups = new GroupEvaluator[plans.length];
    Arrays.setAll(groups, i -> new GroupEvaluator(plans[i].groupParts));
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
    StreamPlan plan = StreamPlan.findPlan(plans, streamId);
    if (plan == null
        || (event instanceof RecordCursor record
            && tryProjectRecord(plan, keyArray, keyStart, keyLength, record, backfill, output))) {
      return;
    }
    StreamProjector stream = streamProjectors[plan.index];
    if (stream == null) {
      stream = new StreamProjector(plan, 1);
      streamProjectors[plan.index] = stream;
    }
    failedEventCount -= stream.getFailedEventCount();
    stream.projectEvent(event, backfill, evictionTime);
    failedEventCount += stream.getFailedEventCount();
    ByteWriter update =
        stream.updates.hasAnyInput(0)
            ? beginUpdate(plan, keyArray, keyStart, keyLength, event, output)
            : null;
    if (update != null) {
      stream.updates.writeUpdate(0, update);
    }
    stream.releaseStrings();
  }

  private boolean tryProjectRecord(
      StreamPlan plan,
      byte[] keyArray,
      int keyStart,
      int keyLength,
      RecordCursor record,
      boolean backfill,
      UpdateBatch output) {
    RecordProjector projector = recordProjectors[plan.index];
    if (projector == null) {
      if (!RecordProjector.canProject(plan)) {
        return false;
      }
      projector = new RecordProjector(plan);
      recordProjectors[plan.index] = projector;
    }
    boolean isProjected = projector.tryProjectRecord(record, backfill, evictionTime);
    ByteWriter update =
        isProjected && projector.hasAnyInput()
            ? beginUpdate(plan, keyArray, keyStart, keyLength, record, output)
            : null;
    if (update != null) {
      projector.writeUpdate(record, update);
    }
    projector.releaseStrings();
    return isProjected;
  }

  /** Returns the writer of the event's update, or null if the event has no group. */
  private @Nullable ByteWriter beginUpdate(
      StreamPlan plan,
      byte[] keyArray,
      int keyStart,
      int keyLength,
      FieldValues event,
      UpdateBatch output) {
    if (plan.groupParts.isEmpty()) {
      return output.beginUpdate(keyArray, keyStart, keyLength);
    }
    GroupEvaluator evaluator = groups[plan.index];
    failedEventCount -= evaluator.getFailedEventCount();
    ByteWriter rowKey = evaluator.findRowKey(keyArray, keyStart, keyLength, event);
    failedEventCount += evaluator.getFailedEventCount();
    return rowKey == null ? null : output.beginUpdate(rowKey.getArray(), 0, rowKey.getSize());
  }

  /** Returns the number of events that were left out of a feature because an evaluation failed. */
  public long getFailedEventCount() {
    return failedEventCount;
  }
}
