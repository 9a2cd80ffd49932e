package io.freshpipe.core.freshness;

import io.freshpipe.protocol.record.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * A watermark with the log index that it corresponds to. It travels through the stages in order
 * with the data.
 *
 * @param watermark its offset is that of the last record at or below {@code index}
 */
public record LogMark(long index, Watermark watermark) {
  public long getOffset() {
    return watermark.offset();
  }

  public long getSourceTime() {
    return watermark.sourceTime();
  }

  public LogMark withProof(long proofNanos) {
    return new LogMark(index, new Watermark(getOffset(), getSourceTime(), proofNanos));
  }

  /** Returns the mark after the next entry, whose records are {@code batch}, or null if none. */
  public LogMark advance(@Nullable RecordBatch batch) {
    return new LogMark(
        index + 1,
        batch == null
            ? watermark
            : new Watermark(batch.getLastOffset(), batch.sourceTime(), watermark.proofNanos()));
  }
}
