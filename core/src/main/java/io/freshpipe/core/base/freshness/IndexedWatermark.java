package io.freshpipe.core.base.freshness;

import io.freshpipe.protocol.record.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * A watermark with the log index that it corresponds to. It travels through the stages in order
 * with the data.
 *
 * @param watermark its offset is that of the last record at or below {@code index}
 */
public record IndexedWatermark(long index, Watermark watermark) {
  public long getOffset() {
    return watermark.offset();
  }

  public long getLogAppendTime() {
    return watermark.logAppendTime();
  }

  public IndexedWatermark withProof(long proofNanos) {
    return new IndexedWatermark(index, new Watermark(getOffset(), getLogAppendTime(), proofNanos));
  }

  /** Returns the mark after the next entry, whose records are {@code batch}, or null if none. */
  public IndexedWatermark advance(@Nullable RecordBatch batch) {
    return new IndexedWatermark(
        index + 1,
        batch == null
            ? watermark
            : new Watermark(batch.getLastOffset(), batch.logAppendTime(), watermark.proofNanos()));
  }
}
