package io.freshpipe.core.rowstore;

import io.freshpipe.core.feature.RowState;
import io.freshpipe.core.feature.RowWorkspace;
import io.freshpipe.core.feature.ViewProgram;
import io.freshpipe.core.runtime.SlicedTask;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes one key's row from a base, and folds its chains as they were when the task was made. */
final class LoadRowTask implements SlicedTask<RowState> {
  private final ViewProgram program;
  private final RowBase base;
  private final byte[] key;
  private final List<ChainHead> heads;
  private final long evictionTime;
  private final UpdateChains.Reader reader = new UpdateChains.Reader();
  private @Nullable RowWorkspace workspace;
  private @Nullable RowState row;
  private int headIndex;

  /** The key's newest node in {@code chains}. */
  record ChainHead(UpdateChains chains, int node) {}

  /** Takes over {@code base}, and a reference to the chains of each head, oldest first. */
  LoadRowTask(
      ViewProgram program, RowBase base, byte[] key, List<ChainHead> heads, long evictionTime) {
    this.program = program;
    this.base = base;
    this.key = key;
    this.heads = heads;
    this.evictionTime = evictionTime;
  }

  /** Returns the last update that the row will hold. */
  ChainHead getLastHead() {
    return heads.getLast();
  }

  @Override
  public @Nullable RowState runSlice() throws IOException {
    if (workspace == null || row == null) {
      BlockCursor cursor = readBaseRow();
      workspace = program.acquireWorkspace();
      row = cursor.decodeRow(workspace, evictionTime, base.getMemory());
    }
    while (!reader.foldChunk(row, workspace)) {
      if (headIndex == heads.size()) {
        workspace.detachRow(row);
        program.releaseWorkspace(workspace);
        return row;
      }
      ChainHead head = heads.get(headIndex++);
      reader.selectNodes(head.chains(), head.node(), UpdateChains.NO_NODE);
    }
    return null;
  }

  @Override
  public void close() {
    base.close();
    heads.forEach(head -> head.chains().release());
  }

  private BlockCursor readBaseRow() throws IOException {
    BlockCursor cursor = new BlockCursor();
    int block = base.getIndex().findBlock(key);
    if (block != BaseIndex.NO_BLOCK) {
      byte[] bytes = new byte[base.getIndex().getLength(block)];
      try (BlockSource source = base.openBlocks()) {
        source.readBlocks(base.getIndex(), block, block + 1, bytes);
      }
      cursor.reset(bytes, bytes.length);
      cursor.seekRow(key);
    }
    return cursor;
  }
}
