package io.freshpipe.core.feature;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.record.RecordBlock;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Partial aggregates of many keys, which have consecutive ids. It takes blocks of history in log
 * order, and then moves each key's aggregates to its row.
 */
public final class PartialRows {
  /** A row's size is checked after this many partial aggregates. */
  private static final int MAX_MOVED_COUNT = 1024;

  private final ViewProgram program;
  private final long evictionTime;
  private final SectionScratch scratch;
  // By section index. Null for a section that needs each update.
  private final @Nullable SectionCombiner[] combiners;
  // For each key, the positions of its updates that the extension sections need.
  private final PartialQueues extensionPositions = new PartialQueues(1);
  private final ByteWriter extendedUpdates = new ByteWriter();
  // The combiners that the current block affects.
  private final SectionCombiner[] blockCombiners;
  private int blockCombinerCount;
  private @Nullable StreamProjector projector;
  private int blockRecordCount;
  private int projectedEnd;
  private long failedEventCount;

  /** Creates aggregates that may omit what no answer from {@code evictionTime} on needs. */
  public PartialRows(ViewProgram program, long evictionTime) {
    this.program = program;
    this.evictionTime = evictionTime;
    scratch = program.createRewriteWorkspace().scratch;
    combiners = new SectionCombiner[program.sections.size()];
    for (int i = 0; i < combiners.length; i++) {
      combiners[i] = program.sections.get(i).factory().get().createCombiner(evictionTime);
    }
    blockCombiners = new SectionCombiner[combiners.length];
  }

  /** Returns whether it can take a stream's events up to {@code maxEventTime}. */
  public boolean canCombine(int streamId, long maxEventTime) {
    return Arrays.stream(Objects.requireNonNull(program.findStream(streamId)).sectionIndexes)
        .noneMatch(index -> combiners[index] == null && isAffected(index, maxEventTime));
  }

  /** Starts a block, which must not change while its runs are added. */
  public void startBlock(int streamId, RecordBlock block) {
    if (projector == null
        || projector.updates.stream.streamId != streamId
        || projector.updates.ranks.length < block.getRecordCount()) {
      failedEventCount = getFailedEventCount();
      StreamPlan stream = Objects.requireNonNull(program.findStream(streamId));
      projector = new StreamProjector(stream, block.getRecordCount());
    }
    projector.projectBlock(block, evictionTime);
    blockRecordCount = block.getRecordCount();
    projectedEnd = 0;
    blockCombinerCount = 0;
    for (int index : projector.updates.stream.sectionIndexes) {
      if (isAffected(index, block.getMaxEventTime())) {
        blockCombiners[blockCombinerCount++] = Objects.requireNonNull(combiners[index]);
      }
    }
  }

  /**
   * Adds one key's records of the block from {@code start} on, and returns their end. That is below
   * {@code end} if their strings are large.
   */
  public int addRun(int keyId, int start, int end) {
    StreamProjector source = Objects.requireNonNull(projector);
    Updates updates = source.updates;
    if (start >= projectedEnd) {
      projectedEnd = source.projectRecords(start, blockRecordCount);
      for (int i = 0; i < blockCombinerCount; i++) {
        blockCombiners[i].prepareUpdates(updates, start, projectedEnd);
      }
    }
    int addedEnd = Math.min(end, projectedEnd);
    for (int i = 0; i < blockCombinerCount; i++) {
      blockCombiners[i].addRun(keyId, updates, start, addedEnd, scratch);
    }
    if (updates.hasExtension(start, addedEnd)) {
      storeExtendedUpdates(keyId, updates, start, addedEnd);
    }
    return addedEnd;
  }

  /** Returns whether {@code end} ends the records that were evaluated together. */
  public boolean isEndOfProjection(int end) {
    return end == projectedEnd;
  }

  /** Moves some of a key's aggregates to its row, and returns their number: 0 if none is left. */
  public int moveToRow(int keyId, RowState row) {
    int movedCount = 0;
    // Capped values come first, since the combined values may supersede them.
    for (; movedCount < MAX_MOVED_COUNT && extensionPositions.pollNode(keyId); movedCount++) {
      ByteReader reader = new ByteReader(extendedUpdates.getArray());
      reader.skipBytes((int) extensionPositions.page.cells[extensionPositions.base]);
      Updates update = new Updates(program.streams[reader.readVarInt()], 1);
      update.readUpdate(0, reader);
      row.addExtensions(update, 0, 1, scratch);
    }
    for (int i = 0; i < combiners.length; i++) {
      int index = i;
      SectionCombiner combiner = combiners[i];
      while (combiner != null
          && movedCount < MAX_MOVED_COUNT
          && combiner.movePartial(keyId, () -> row.openSection(index), scratch)) {
        row.supersedeCappedValues(index);
        movedCount++;
      }
    }
    if (movedCount > 0) {
      row.enforceSizeLimit(scratch);
    }
    return movedCount;
  }

  public long getHeapBytes() {
    long byteCount = extensionPositions.getHeapBytes() + extendedUpdates.getSize();
    for (SectionCombiner combiner : combiners) {
      byteCount += combiner == null ? 0 : combiner.getHeapBytes();
    }
    return byteCount;
  }

  /** See {@link Projector#getFailedEventCount}. */
  public long getFailedEventCount() {
    return failedEventCount + (projector == null ? 0 : projector.getFailedEventCount());
  }

  private boolean isAffected(int sectionIndex, long maxEventTime) {
    return Window.computeAge(maxEventTime, evictionTime)
        <= program.sections.get(sectionIndex).maxAge();
  }

  private void storeExtendedUpdates(int keyId, Updates updates, int start, int end) {
    for (int i = start; i < end; i++) {
      UpdateExtension extension = updates.extensions[i];
      if (extension != null
          && (extension.isOrderTimeCapped
              || extension.droppedValueMaxAge > 0
              || !extension.failedInputs.isEmpty())) {
        extensionPositions.appendNode(keyId, extendedUpdates.getSize());
        updates.writeUpdate(i, extendedUpdates);
      }
    }
  }
}
