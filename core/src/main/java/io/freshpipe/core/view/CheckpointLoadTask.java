package io.freshpipe.core.view;

import io.freshpipe.core.feature.ViewProgram;
import io.freshpipe.core.feature.ViewRows;
import io.freshpipe.core.partition.PartitionHost;
import io.freshpipe.core.runtime.RemoteFiles;
import io.freshpipe.core.runtime.SlicedTask;
import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Loads rows from another node's checkpoint. Offset 0 stands for no rows, and has no file. */
public final class CheckpointLoadTask implements SlicedTask<ViewRows> {
  private final RemoteFiles remoteFiles;
  private final int nodeId;
  private final CheckpointFile checkpoint;
  private final ViewRows rows;
  private CheckpointFile.@Nullable Reader reader;
  private boolean isHandedOver;

  public CheckpointLoadTask(
      PartitionHost host, int nodeId, int partition, ViewProgram program, long offset) {
    this.remoteFiles = host.getRuntime().remoteFiles();
    this.nodeId = nodeId;
    checkpoint = new CheckpointFile(partition, program.getDefinition().id(), offset);
    rows = new ViewRows(program, host.getLimits().getRowMemory());
  }

  @Override
  public @Nullable ViewRows runSlice() throws IOException {
    if (checkpoint.offset() > 0) {
      if (reader == null) {
        reader =
            new CheckpointFile.Reader(
                remoteFiles.openFile(nodeId, checkpoint.getName()), checkpoint);
      }
      if (reader.readNextBlock(rows)) {
        return null;
      }
    }
    isHandedOver = true;
    return rows;
  }

  @Override
  public void close() throws IOException {
    try (Closeable _ = reader) {
      if (!isHandedOver) {
        rows.close();
      }
    }
  }

  @Override
  public void discardResult(ViewRows result) {
    result.close();
  }
}
