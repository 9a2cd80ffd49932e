package io.freshpipe.core.operations.rejected;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.freshpipe.protocol.rejected.RejectedRecord;
import java.util.List;

/** An idempotent operation on the {@link RejectedStore}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
public sealed interface RejectedCommand {
  /** The invalid records of one Kafka batch. */
  record Batch(int streamId, List<RejectedRecord> records) {}

  /** Stores each batch that fits whole. Only logs from before 0.3.0 have it. */
  record AddBatches(List<Batch> batches) implements RejectedCommand {}

  /** Reads a page of a stream's entries, oldest first. */
  record ListEntries(int streamId, long afterId) implements RejectedCommand {}

  /** Removes a stream's entries up to and including {@code throughId}. */
  record ClearEntries(int streamId, long throughId) implements RejectedCommand {}
}
