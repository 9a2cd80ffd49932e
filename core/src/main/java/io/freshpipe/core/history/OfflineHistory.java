package io.freshpipe.core.history;

import io.freshpipe.core.runtime.FileStore;
import io.freshpipe.core.runtime.SlicedTask;
import io.freshpipe.protocol.record.RecordBatch;
import java.io.IOException;
import java.util.List;

/** Writes and lists a partition's segments outside a node, on the calling thread. Thread-safe. */
public final class OfflineHistory {
  private OfflineHistory() {}

  /** Stores contiguous {@code batches}, whose offsets no other segment has, as one segment. */
  public static void sealBatches(FileStore files, int partition, List<RecordBatch> batches)
      throws IOException {
    SlicedTask.runToCompletion(
        new SealTask(new SegmentDirectory(files, partition), batches, 1, Coverage.EMPTY));
  }

  /** Returns the offsets of the intact segments, in order. */
  public static List<SegmentRange> listRanges(FileStore files, int partition) throws IOException {
    SegmentDirectory directory = new SegmentDirectory(files, partition);
    LoadTask.Result listed = SlicedTask.runToCompletion(new LoadTask(directory));
    listed
        .segments()
        .addAll(SlicedTask.runToCompletion(new FooterReadTask(directory, listed.unreadFiles())));
    return Coverage.EMPTY
        .reassignOffsets(OffsetRange.ALL, listed.segments())
        .findRanges(OffsetRange.ALL);
  }
}
