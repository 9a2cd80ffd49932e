package io.freshpipe.core.compute.feature;

import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.record.RecordBlock;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;

/** Evaluates blocks of history, and passes runs of their records to rows or to encoded updates. */
public final class BlockProjector {
  private static final int TARGET_GROUPED_BYTES = 16 << 10;

  private final ByteWriter update = new ByteWriter(0);
  private final ViewProgram program;
  private final long evictionTime;
  private final List<StreamProjector> sources = new ArrayList<>();

  /** Creates a projector that may omit what no answer from {@code evictionTime} on needs. */
  public BlockProjector(ViewProgram program, long evictionTime) {
    this.program = program;
    this.evictionTime = evictionTime;
  }

  /** Adds a source of one stream's blocks. Sources are numbered from 0 in this order. */
  public void addSource(int streamId, int maxBlockRecordCount) {
    StreamPlan stream = Objects.requireNonNull(program.findStream(streamId));
    sources.add(new StreamProjector(stream, maxBlockRecordCount));
  }

  /** Evaluates a source's next block, which must not change while its runs are used. */
  public void projectBlock(int sourceIndex, RecordBlock block) {
    sources.get(sourceIndex).projectBlock(block, evictionTime);
  }

  /**
   * Folds records from {@code start} on into {@code row}, and returns their end. That is below
   * {@code end} if their strings are large.
   */
  public int foldRecords(
      int sourceIndex, int start, int end, RowState row, RowWorkspace workspace) {
    StreamProjector source = sources.get(sourceIndex);
    int projectedEnd = source.projectRecords(start, end);
    row.addUpdates(source.updates, start, projectedEnd, workspace.scratch);
    return projectedEnd;
  }

  /** Like {@link #foldRecords}, but appends the encoded updates to {@code output}. */
  public int encodeRecords(int sourceIndex, int start, int end, ByteWriter output) {
    StreamProjector source = sources.get(sourceIndex);
    int projectedEnd = source.projectRecords(start, end);
    for (int i = start; i < projectedEnd; i++) {
      if (source.updates.hasAnyInput(i)) {
        source.updates.writeUpdate(i, output);
      }
    }
    return projectedEnd;
  }

  /**
   * Like {@link #encodeRecords}, with {@code group_by}. {@code output} takes each row key and
   * update, and must copy them.
   */
  public int encodeGroupedRecords(
      int sourceIndex,
      RecordBlock block,
      int start,
      int end,
      ByteWriter key,
      BiConsumer<ByteWriter, ByteWriter> output) {
    StreamProjector source = sources.get(sourceIndex);
    int projectedEnd = source.projectRecords(start, end);
    int next = start;
    for (int byteCount = 0; next < projectedEnd && byteCount < TARGET_GROUPED_BYTES; next++) {
      ByteWriter rowKey =
          source.updates.hasAnyInput(next)
              ? source.groups.findRowKey(key.getArray(), 0, key.getSize(), block.selectRecord(next))
              : null;
      if (rowKey != null) {
        update.truncate(0);
        source.updates.writeUpdate(next, update);
        output.accept(rowKey, update);
        byteCount += rowKey.getSize() + update.getSize();
      }
    }
    return next;
  }

  /** See {@link Projector#getFailedEventCount}. */
  public long getFailedEventCount() {
    return sources.stream().mapToLong(StreamProjector::getFailedEventCount).sum();
  }
}
