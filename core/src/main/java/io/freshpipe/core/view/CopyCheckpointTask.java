package io.freshpipe.core.view;

import io.freshpipe.core.runtime.FileStore;
import io.freshpipe.core.runtime.NodeRuntime;
import io.freshpipe.core.runtime.SlicedTask;
import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Copies a peer's checkpoint, and returns its offset. The copy is published only if its identity
 * and every block's checksum are right.
 */
final class CopyCheckpointTask implements SlicedTask<Long> {
  private final NodeRuntime runtime;
  private final int peerId;
  private final CheckpointFile checkpoint;
  private final boolean isTransient;
  private CheckpointFile.@Nullable Reader source;
  private FileStore.@Nullable Writer destination;

  CopyCheckpointTask(
      NodeRuntime runtime, int peerId, CheckpointFile checkpoint, boolean isTransient) {
    this.isTransient = isTransient;
    this.runtime = runtime;
    this.peerId = peerId;
    this.checkpoint = checkpoint;
  }

  @Override
  public @Nullable Long runSlice() throws IOException {
    if (source == null || destination == null) {
      source =
          new CheckpointFile.Reader(
              runtime.remoteFiles().openFile(peerId, checkpoint.getName()), checkpoint);
      destination = checkpoint.createFile(runtime.files(), isTransient);
    }
    if (source.copyNextBlock(destination)) {
      return null;
    }
    destination.publish();
    return checkpoint.offset();
  }

  @Override
  public void close() throws IOException {
    try (Closeable _ = source;
        Closeable _ = destination) {
      source = null;
      destination = null;
    }
  }
}
