package io.freshpipe.core.storage.rowstore;

import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.compute.feature.RowState;
import io.freshpipe.core.compute.feature.RowWorkspace;
import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.core.storage.rowstore.UpdateChains.Range;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decodes one key's row from a base, and folds its chains as they were when the task was made. */
final class LoadRowTask implements SlicedTask<LoadRowTask.Result> {
  /** A usual ratio of a decoded row to its block and its updates. */
  private static final int HEAP_BYTES_PER_INPUT_BYTE = 8;

  /** A smaller load ends within a few slices, so it need not wait for a reservation. */
  private static final int MAX_UNRESERVED_BYTES = 1 << 20;

  private final ViewProgram program;
  private final RowBase base;
  private final byte[] key;
  private final @Nullable DetachedRow initialRow;
  private final List<Range> ranges;
  private final long evictionTime;
  private final UpdateChains.Reader reader = new UpdateChains.Reader();
  private @Nullable RowWorkspace workspace;
  private @Nullable RowState row;
  private @Nullable BlockTable blocks;
  private long inputBytes;
  private int stateBytes;
  private int rangeIndex;
  private boolean packsAnySize;
  private boolean computesTotals;

  /** A row with all updates up to the end of each range. */
  record Result(DetachedRow row, List<Range> ranges) {
    /** Returns the bytes of {@code chains} in the row: 0 if they are newer than the task. */
    int getFoldedBytes(UpdateChains chains) {
      for (Range range : ranges) {
        if (range.chains().equals(chains)) {
          return range.endByte();
        }
      }
      return 0;
    }
  }

  /**
   * Takes over {@code base}, and a reference to the chains of each range, oldest first.
   *
   * @param initialRow an earlier task's row, which replaces that of {@code base}
   */
  LoadRowTask(
      ViewProgram program,
      RowBase base,
      byte[] key,
      @Nullable DetachedRow initialRow,
      List<Range> ranges,
      long evictionTime) {
    this.program = program;
    this.base = base;
    this.key = key;
    this.initialRow = initialRow;
    this.ranges = ranges;
    this.evictionTime = evictionTime;
    BlockTable leaves = base.getLeaves();
    if (leaves != null) {
      setBlocks(leaves.retain());
    }
    inputBytes += initialRow == null ? 0 : initialRow.state().length;
    for (Range range : ranges) {
      inputBytes += range.getByteCount();
    }
  }

  /** Makes the result a packed row, which later tasks can start from without changing it. */
  LoadRowTask requirePackedRow() {
    packsAnySize = true;
    return this;
  }

  /** Prepares a decoded result for a waiting read. A large total takes tens of milliseconds. */
  LoadRowTask requireTotals() {
    computesTotals = true;
    return this;
  }

  @Override
  public @Nullable Result runSlice() throws IOException {
    if (blocks == null) {
      setBlocks(base.findBlocks(key));
      // The block's heap is reserved between the slices.
      return null;
    }
    if (workspace == null || row == null) {
      workspace = program.acquireWorkspace();
      row = initialRow == null ? readBaseRow(workspace) : openRow(initialRow, workspace);
    }

    while (!reader.foldChunk(row, workspace)) {
      if (rangeIndex == ranges.size()) {
        int maxPackedBytes =
            packsAnySize
                ? Integer.MAX_VALUE
                : CachedRows.computeMaxPackedBytes(program, base.getMemory());
        DetachedRow result = DetachedRow.create(row, stateBytes, maxPackedBytes, workspace);
        if (computesTotals && result.decoded() != null) {
          row.computeValueTotals();
        }
        program.releaseWorkspace(workspace);
        return new Result(result, ranges);
      }
      reader.selectRange(ranges.get(rangeIndex++));
    }
    return null;
  }

  @Override
  public long estimateHeapBytes() {
    long expectedBytes =
        Math.min(HEAP_BYTES_PER_INPUT_BYTE * inputBytes, 2 * base.getMemory().getMaxRowBytes());
    return expectedBytes > MAX_UNRESERVED_BYTES ? expectedBytes : 0;
  }

  @Override
  public void close() {
    base.close();
    if (blocks != null) {
      blocks.close();
    }
    ranges.forEach(range -> range.chains().release());
  }

  private void setBlocks(BlockTable found) {
    blocks = found;
    inputBytes += found.getLength(found.findBlock(key));
  }

  private RowState openRow(DetachedRow source, RowWorkspace scratch) {
    stateBytes = source.decoded() == null ? source.state().length : Integer.MAX_VALUE;
    return source.openRow(evictionTime, base.getMemory(), scratch);
  }

  private RowState readBaseRow(RowWorkspace scratch) throws IOException {
    BlockCursor cursor = new BlockCursor();
    int block = Objects.requireNonNull(blocks).findBlock(key);
    if (block != BlockTable.NO_BLOCK) {
      cursor = base.readBlock(blocks, block);
      cursor.seekRow(key);
    }
    stateBytes = cursor.stateLength;
    return cursor.decodeRow(scratch, evictionTime, base.getMemory());
  }
}
