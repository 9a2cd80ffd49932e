package io.freshpipe.core.storage.history;

import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.storage.objects.StoredObject;
import io.freshpipe.protocol.PartitionKeys;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes a local segment with some offsets of another history's objects. */
final class ImportTask implements SlicedTask<Segment> {
  private final SegmentDirectory directory;
  private final Plan plan;
  private final long sequence;
  private final Deque<Input> unreadInputs = new ArrayDeque<>();
  private final List<SegmentRange> ranges = new ArrayList<>();
  private @Nullable RewriteTask rewrite;

  /**
   * What to import.
   *
   * @param maxLogAppendTime that of the last of {@code offsets}
   * @param partitionCount that of the other history
   * @param objectsByPartition each list holds all of {@code offsets}
   */
  record Plan(
      OffsetRange offsets,
      long maxLogAppendTime,
      int partitionCount,
      Map<Integer, List<StoredObject>> objectsByPartition) {}

  private record Input(SegmentDirectory directory, StoredObject object, OffsetRange offsets) {}

  ImportTask(SegmentDirectory directory, Plan plan, long sequence) {
    this.directory = directory;
    this.plan = plan;
    this.sequence = sequence;
    plan.objectsByPartition().forEach(this::addInputs);
  }

  private void addInputs(int partition, List<StoredObject> objects) {
    SegmentDirectory source = directory.openSibling(partition);
    long afterOffset = plan.offsets().afterOffset();
    for (StoredObject object : objects) {
      long throughOffset = Math.min(object.lastOffset(), plan.offsets().throughOffset());
      unreadInputs.add(new Input(source, object, new OffsetRange(afterOffset, throughOffset)));
      afterOffset = throughOffset;
    }
  }

  @Override
  public @Nullable Segment runSlice() throws IOException {
    if (rewrite != null) {
      return rewrite.runSlice();
    }
    Input input = unreadInputs.poll();
    if (input == null) {
      rewrite =
          new RewriteTask(
              directory,
              ranges,
              sequence,
              plan.maxLogAppendTime(),
              range ->
                  new PartitionKeys(
                      range.getSegment().getDirectory().getPartition(), plan.partitionCount()));
    } else {
      ranges.add(
          new SegmentRange(Segment.openObject(input.directory(), input.object()), input.offsets()));
    }
    return null;
  }

  @Override
  public long estimateHeapBytes() {
    return rewrite == null ? 0 : rewrite.estimateHeapBytes();
  }

  @Override
  public void close() throws IOException {
    if (rewrite != null) {
      rewrite.close();
    }
  }
}
