package io.freshpipe.core.replay;

import io.freshpipe.core.runtime.FileStore;
import io.freshpipe.core.runtime.NodeRuntime;
import io.freshpipe.core.runtime.SlicedTask;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds a view's newest checkpoint in a partition, and returns its offset; 0 if there is none. If
 * peers are given and one has a newer checkpoint, that one is copied first.
 */
final class LocateCheckpointTask implements SlicedTask<Long> {
  private static final Logger LOGGER = LoggerFactory.getLogger(LocateCheckpointTask.class);
  private static final int COPY_BYTES = 1 << 20;

  private final NodeRuntime runtime;
  private final int partition;
  private final int viewId;
  private final ArrayDeque<Integer> unaskedPeerIds;
  private long localOffset = -1;
  private long copiedOffset;
  private FileStore.@Nullable Reader source;
  private FileStore.@Nullable Writer destination;
  private long copiedBytes;

  LocateCheckpointTask(NodeRuntime runtime, int partition, int viewId, List<Integer> peerIds) {
    this.runtime = runtime;
    this.partition = partition;
    this.viewId = viewId;
    unaskedPeerIds = new ArrayDeque<>(peerIds);
  }

  @Override
  public @Nullable Long runSlice() throws IOException {
    if (localOffset < 0) {
      localOffset =
          findNewestOffset(runtime.files().listFiles(CheckpointFile.getDirectory(partition)));
    }
    try {
      if (source != null && destination != null) {
        return copyChunk(source, destination) ? null : Long.valueOf(copiedOffset);
      }
      if (unaskedPeerIds.isEmpty()) {
        return localOffset;
      }
      askPeer(unaskedPeerIds.removeFirst());
    } catch (IOException e) {
      // A checkpoint can be recomputed from history, so no peer is waited for.
      LOGGER.debug(
          "partition {}: could not copy a checkpoint of view {}: {}",
          partition,
          viewId,
          e.toString());
      close();
    }
    return null;
  }

  @Override
  public void close() throws IOException {
    try (FileStore.Reader _ = source;
        FileStore.Writer _ = destination) {
      source = null;
      destination = null;
    }
  }

  private void askPeer(int peerId) throws IOException {
    copiedOffset =
        findNewestOffset(
            runtime.remoteFiles().listFiles(peerId, CheckpointFile.getDirectory(partition)));
    if (copiedOffset > localOffset) {
      String name = new CheckpointFile(partition, viewId, copiedOffset).getName();
      copiedBytes = 0;
      source = runtime.remoteFiles().openFile(peerId, name);
      destination = runtime.files().createFile(name);
    }
  }

  /** Returns false once the copy is published. */
  private boolean copyChunk(FileStore.Reader reader, FileStore.Writer writer) throws IOException {
    byte[] chunk = new byte[(int) Math.min(COPY_BYTES, reader.getSizeBytes() - copiedBytes)];
    if (chunk.length == 0) {
      writer.publish();
      return false;
    }
    reader.readFully(copiedBytes, chunk, 0, chunk.length);
    writer.write(chunk, 0, chunk.length);
    copiedBytes += chunk.length;
    return true;
  }

  private long findNewestOffset(List<FileStore.FileInfo> files) {
    return CheckpointFile.parseListing(partition, files).stream()
        .filter(file -> file.viewId() == viewId)
        .mapToLong(CheckpointFile::offset)
        .max()
        .orElse(0);
  }
}
