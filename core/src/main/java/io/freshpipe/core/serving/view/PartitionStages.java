package io.freshpipe.core.serving.view;

import io.freshpipe.core.base.freshness.Watermark;
import io.freshpipe.core.log.partition.PartitionLog;
import io.freshpipe.core.serving.index.Index;
import io.freshpipe.core.serving.index.ReadSource;
import io.freshpipe.core.serving.processor.LiveGroups;
import io.freshpipe.core.serving.processor.Processor;
import org.jspecify.annotations.Nullable;

/** The stages of one replica, which a feature group joins once it is built. */
public record PartitionStages(
    int partition, PartitionLog log, Processor processor, Index index, LiveGroups groups)
    implements ReadSource {
  @Override
  public Watermark getLogWatermark() {
    return log.getMark().watermark();
  }

  @Override
  public Watermark getProcessorWatermark() {
    return processor.getMark().watermark();
  }

  @Override
  public Watermark getGroupWatermark(int groupId) {
    return groups.getWatermark(groupId);
  }

  @Override
  public boolean hasRecordedStart() {
    return log.getStarts().hasRecordedStart();
  }

  @Override
  public void requestProof() {
    log.getGroup().requestProof();
  }

  @Override
  public int getLeaderId() {
    return log.getGroup().getLeaderId();
  }

  @Override
  public @Nullable String getBlockedReason() {
    return log.getGroup().getBlockedReason();
  }

  @Override
  public int getMinPartitionCount() {
    return log.getSplits().getMinPartitionCount();
  }
}
