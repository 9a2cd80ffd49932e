package io.freshpipe.core.storage.history;

import java.util.ArrayList;
import java.util.List;

/**
 * The segments of a partition at one instant. Their files stay until the snapshot is closed, unless
 * the disk runs short of space; reads then fail with an {@link IOException}. Thread-safe.
 */
public final class HistorySnapshot implements AutoCloseable {
  private final Coverage coverage;
  private volatile boolean closed;
  private volatile boolean hasSupersededSegments;

  HistorySnapshot(Coverage coverage) {
    this.coverage = coverage;
  }

  /**
   * Lists the offsets above {@code afterOffset} up to {@code throughOffset}, in order. The caller
   * must have checked {@link PartitionHistory#covers} for them just before pinning the snapshot.
   */
  public List<SegmentRange> getRanges(long afterOffset, long throughOffset) {
    List<SegmentRange> selected = new ArrayList<>();
    long coveredOffset = afterOffset;
    for (SegmentRange range : coverage.findRanges(new OffsetRange(afterOffset, throughOffset))) {
      if (coveredOffset < throughOffset && range.getOffsets().contains(coveredOffset + 1)) {
        long lastOffset = Math.min(throughOffset, range.getLastOffset());
        selected.add(
            new SegmentRange(range.getSegment(), new OffsetRange(coveredOffset, lastOffset)));
        coveredOffset = lastOffset;
      }
    }
    if (coveredOffset < throughOffset) {
      throw new IllegalArgumentException(
          "the snapshot lacks offset "
              + (coveredOffset + 1)
              + "; throughOffset is "
              + throughOffset);
    }
    return selected;
  }

  /** Returns whether the snapshot keeps a file that retention or a merge has replaced. */
  public boolean isDelayingDeletion() {
    return hasSupersededSegments && !closed;
  }

  void markSegmentSuperseded() {
    hasSupersededSegments = true;
  }

  Coverage getCoverage() {
    return coverage;
  }

  boolean isClosed() {
    return closed;
  }

  @Override
  public void close() {
    closed = true;
  }
}
