package io.freshpipe.core.serving.view;

import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.core.storage.history.SectionQuery;
import io.freshpipe.core.storage.history.SegmentRange;

/** One stream's records in a segment range, as the input of a program. */
record SectionInput(ViewProgram program, SegmentRange range, int streamId, long evictionTime) {
  long getRecordCount() {
    return range.getRecordCount(streamId, program.getDefinition().entityId());
  }

  long getMaxEventTime() {
    return range.getMaxEventTime(streamId, program.getDefinition().entityId());
  }

  /** Returns whether the records need only be counted, since no window reaches them. */
  boolean isExpired() {
    return range.coversWholeSegment()
        && getMaxEventTime() < program.computeMinEventTime(streamId, evictionTime);
  }

  SectionQuery createQuery() {
    return new SectionQuery(
        range,
        streamId,
        program.getDefinition().entityId(),
        program.getFieldIndexes(streamId, getMaxEventTime(), evictionTime),
        program.computeMinEventTime(streamId, evictionTime),
        (minTime, maxTime) -> program.areTimesEquivalent(streamId, minTime, maxTime, evictionTime),
        program.isTable() || mayHaveExpiredRecords());
  }

  /** Returns whether a feature selects some of the records by their log append times. */
  private boolean mayHaveExpiredRecords() {
    long minTime = range.getMinEventTime(streamId, program.getDefinition().entityId());
    return program.getDefinition().features().stream()
        .anyMatch(
            feature ->
                feature.streamId() == streamId
                    && minTime < feature.getExpiredRecords().computeEndTime());
  }

  /** Returns the heap that reading and projecting the section takes. */
  long estimateHeapBytes() {
    return isExpired()
        ? 0
        : createQuery().estimateHeapBytes(program.estimateUpdateBytes(streamId))
            + program.estimateStringBytes(streamId, getRecordCount());
  }

  /** Returns the work of decoding a record, and of folding it; see {@link HistoryFold}. */
  int estimateRecordWork() {
    return 2 + program.estimateFoldCost(streamId, getMaxEventTime(), evictionTime);
  }
}
