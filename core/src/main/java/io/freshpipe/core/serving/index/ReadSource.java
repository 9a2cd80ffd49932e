package io.freshpipe.core.serving.index;

import io.freshpipe.core.base.freshness.Watermark;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.Stage;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An index that answers reads, with the stages before it: those of a replica, or of a feeder. */
public interface ReadSource {
  int partition();

  Index index();

  Watermark getLogWatermark();

  Watermark getProcessorWatermark();

  /** Returns the watermark of an attached group, which may be behind the index's. */
  default Watermark getGroupWatermark(int groupId) {
    return index().getMark().watermark();
  }

  /** Returns false if the node's own log lacks the start that the metadata has recorded. */
  default boolean hasRecordedStart() {
    return true;
  }

  /** Returns the partition count of the log's last split, or 0. */
  int getMinPartitionCount();

  /** Starts a quorum round, so that the proof instant soon passes the present. */
  void requestProof();

  int getLeaderId();

  /** Returns why the log takes no part in the partition, or null. */
  @Nullable String getBlockedReason();

  /** Returns the stage that adds most to the index's bound. */
  default Stage findSlowestStage(long nowNanos) {
    long logProofNanos = getLogWatermark().proofNanos();
    long processorProofNanos = getProcessorWatermark().proofNanos();
    long processorDelayNanos = logProofNanos - processorProofNanos;
    long indexDelayNanos = processorProofNanos - index().getMark().watermark().proofNanos();
    if (logProofNanos == Watermark.NO_PROOF
        || nowNanos - logProofNanos >= Math.max(processorDelayNanos, indexDelayNanos)) {
      return Stage.LOG;
    }
    return processorDelayNanos >= indexDelayNanos ? Stage.PROCESSOR : Stage.INDEX;
  }

  /** Returns one watermark for each {@link Stage}, in order. */
  default List<Response.StageWatermark> describeWatermarks(long nowNanos) {
    return Stream.of(getLogWatermark(), getProcessorWatermark(), index().getMark().watermark())
        .map(
            watermark ->
                new Response.StageWatermark(
                    watermark.offset(),
                    watermark.logAppendTime(),
                    watermark.computeAgeMillis(nowNanos)))
        .toList();
  }
}
