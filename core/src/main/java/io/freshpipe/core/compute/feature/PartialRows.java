package io.freshpipe.core.compute.feature;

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

  /** A row needs the order of updates that are already combined, so they must be folded again. */
  public static final class OrderRequiredException extends RuntimeException {
    private static final long serialVersionUID = 1;

    OrderRequiredException() {
      super("a top_k has too many values in one bucket for partial aggregates");
    }
  }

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
    Updates updates = projectFrom(start).updates;
    int addedEnd = Math.min(end, projectedEnd);
    for (int i = 0; i < blockCombinerCount; i++) {
      blockCombiners[i].addRun(keyId, updates, start, addedEnd, scratch);
    }
    if (updates.hasExtension(start, addedEnd)) {
      storeExtendedUpdates(keyId, updates, start, addedEnd);
    }
    return addedEnd;
  }

  /**
   * With {@code group_by}, returns the key of a record's row, or null if it affects none. Its
   * entity's key is {@code keyLength} bytes of {@code keyArray}. Call it for ascending records.
   */
  public @Nullable ByteWriter findRowKey(
      RecordBlock block, int record, byte[] keyArray, int keyStart, int keyLength) {
    StreamProjector source = projectFrom(record);
    return source.updates.hasAnyInput(record)
        ? source.groups.findRowKey(keyArray, keyStart, keyLength, block.selectRecord(record))
        : null;
  }

  private StreamProjector projectFrom(int start) {
    StreamProjector source = Objects.requireNonNull(projector);
    if (start >= projectedEnd) {
      projectedEnd = source.projectRecords(start, blockRecordCount);
      for (int i = 0; i < blockCombinerCount; i++) {
        blockCombiners[i].prepareUpdates(source.updates, start, projectedEnd);
      }
    }
    return source;
  }

  /** Returns whether {@code end} ends the records that were evaluated together. */
  public boolean isEndOfProjection(int end) {
    return end == projectedEnd;
  }

  /**
   * Moves some of a key's aggregates to its row, and returns their cost: 0 if none is left.
   *
   * @throws OrderRequiredException after which the row is invalid
   */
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
        movedCount += combiner.getMoveCost();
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
