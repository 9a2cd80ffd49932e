package io.freshpipe.core.view;

import io.freshpipe.core.runtime.FileStore;
import io.freshpipe.core.runtime.NodeRuntime;
import io.freshpipe.core.runtime.SlicedTask;
import io.freshpipe.protocol.MalformedDataException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds a view's newest checkpoint in a partition, and returns its offset; 0 if there is none. If
 * peers are given and one has a checkpoint more than {@code minPeerGain} offsets newer, that one is
 * copied first.
 */
final class LocateCheckpointTask implements SlicedTask<Long> {
  private static final Logger LOGGER = LoggerFactory.getLogger(LocateCheckpointTask.class);

  private final NodeRuntime runtime;
  private final int partition;
  private final int viewId;
  private final long minPeerGain;
  private final ArrayDeque<Integer> unaskedPeerIds;
  private long localOffset = -1;
  private @Nullable CopyCheckpointTask copy;

  LocateCheckpointTask(
      NodeRuntime runtime, int partition, int viewId, List<Integer> peerIds, long minPeerGain) {
    this.minPeerGain = minPeerGain;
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
      if (copy != null) {
        return copy.runSlice();
      }
      if (unaskedPeerIds.isEmpty()) {
        return localOffset;
      }
      askPeer(unaskedPeerIds.removeFirst());
    } catch (IOException | MalformedDataException e) {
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
    try (CopyCheckpointTask _ = copy) {
      copy = null;
    }
  }

  private void askPeer(int peerId) throws IOException {
    long offset =
        findNewestOffset(
            runtime.remoteFiles().listFiles(peerId, CheckpointFile.getDirectory(partition)));
    if (offset - localOffset > minPeerGain) {
      copy =
          new CopyCheckpointTask(
              runtime,
              peerId,
              new CheckpointFile(partition, viewId, offset),
              /* isTransient= */ false);
    }
  }

  private long findNewestOffset(List<FileStore.FileInfo> files) {
    return CheckpointFile.parseListing(partition, files).stream()
        .filter(file -> file.viewId() == viewId)
        .mapToLong(CheckpointFile::offset)
        .max()
        .orElse(0);
  }
}
