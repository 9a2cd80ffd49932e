package io.freshpipe.core.storage.history;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.ObjectStorage;
import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.storage.objects.StoredObject;
import io.freshpipe.protocol.record.RecordBatch;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Writes and lists a partition's segments outside a node, on the calling thread. Thread-safe. */
public final class OfflineHistory {
  private OfflineHistory() {}

  /** Stores contiguous {@code batches}, whose offsets no other segment has, as one segment. */
  public static void sealBatches(FileStore files, int partition, List<RecordBatch> batches)
      throws IOException {
    SlicedTask.runToCompletion(
        new SealTask(new SegmentDirectory(files, partition), batches, 1, Coverage.EMPTY));
  }

  /**
   * Stores the offsets of {@code object} above {@code afterOffset}, up to {@code throughOffset}, as
   * one segment. No other segment may have them.
   */
  public static void copyOffsets(
      FileStore files,
      ObjectStore store,
      int partition,
      int partitionCount,
      StoredObject object,
      long afterOffset,
      long throughOffset)
      throws IOException {
    SlicedTask.runToCompletion(
        new ImportTask(
            new SegmentDirectory(
                files, partition, null, new ObjectStorage(store, Long.MAX_VALUE, true)),
            new ImportTask.Plan(
                new OffsetRange(afterOffset, throughOffset),
                object.maxLogAppendTime(),
                partitionCount,
                Map.of(partition, List.of(object))),
            1));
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
