package io.freshpipe.core.feature;

import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.record.RecordBlock;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Evaluates blocks of history, and passes runs of their records to rows or to encoded updates. */
public final class BlockProjector {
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

  /** Folds the records from {@code start} to {@code end - 1} into {@code row}. */
  public void foldRun(int sourceIndex, int start, int end, RowState row, RowWorkspace workspace) {
    StreamProjector source = sources.get(sourceIndex);
    for (int rangeStart = start; rangeStart < end; ) {
      int rangeEnd = source.projectRecords(rangeStart, end);
      row.addUpdates(source.updates, rangeStart, rangeEnd, workspace.scratch);
      rangeStart = rangeEnd;
    }
  }

  /** Appends the updates of the records from {@code start} to {@code end - 1}. */
  public void encodeRun(int sourceIndex, int start, int end, ByteWriter output) {
    StreamProjector source = sources.get(sourceIndex);
    Updates updates = source.updates;
    for (int i = start; i < end; i++) {
      source.projectRecords(i, end);
      if (updates.hasAnyInput(i)) {
        updates.writeUpdate(i, output);
      }
    }
  }

  /** See {@link Projector#getFailedEventCount}. */
  public long getFailedEventCount() {
    return sources.stream().mapToLong(StreamProjector::getFailedEventCount).sum();
  }
}
