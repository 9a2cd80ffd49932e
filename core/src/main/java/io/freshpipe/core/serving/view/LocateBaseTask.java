package io.freshpipe.core.serving.view;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.RemoteFiles;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.storage.rowstore.BaseDirectory;
import io.freshpipe.core.storage.rowstore.ConvertCheckpointTask;
import io.freshpipe.core.storage.rowstore.CopyBaseTask;
import io.freshpipe.core.storage.rowstore.RowBase;
import io.freshpipe.core.storage.rowstore.RowMemory;
import io.freshpipe.protocol.MalformedDataException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens a program's newest base in a partition, or the empty one. If peers are given and one has a
 * base more than {@code minPeerGain} offsets newer, the newest is copied instead.
 *
 * <p>A {@code minPeerGain} of 0 means that history cannot soon supply the records after the local
 * base. Its result then decides how much history is copied before the replica serves, so the task
 * fails if an I/O error has hidden all peers, or a newer base.
 */
final class LocateBaseTask implements SlicedTask<RowBase> {
  private static final Logger LOGGER = LoggerFactory.getLogger(LocateBaseTask.class);

  private final RemoteFiles remoteFiles;
  private final RowMemory memory;
  private final BaseDirectory directory;
  private final int programId;
  private final long minPeerGain;
  private final ArrayDeque<Integer> unaskedPeerIds;
  private final PriorityQueue<Offer> offers =
      new PriorityQueue<>(Comparator.comparingLong(Offer::offset).reversed());
  private @Nullable LongFunction<CopyBaseTask> parentCopies;
  private int parent;
  private boolean hasListing;
  private boolean hasFailedCopy;
  private @Nullable IOException peerFailure;
  private @Nullable CopyBaseTask copy;
  private @Nullable ConvertCheckpointTask conversion;

  private record Offer(int peerId, long offset) {}

  LocateBaseTask(
      ViewHost host,
      BaseDirectory directory,
      int programId,
      List<Integer> peerIds,
      long minPeerGain) {
    remoteFiles = host.getRuntime().remoteFiles();
    memory = host.getRowStores().getMemory();
    this.directory = directory;
    this.programId = programId;
    this.minPeerGain = minPeerGain;
    unaskedPeerIds = new ArrayDeque<>(peerIds);
  }

  /** Makes the task first try the newest base of a split's {@code newParent} on this node. */
  void setParentCopy(LongFunction<CopyBaseTask> copiesByOffset, int newParent) {
    parentCopies = copiesByOffset;
    parent = newParent;
  }

  @Override
  public @Nullable RowBase runSlice() throws IOException {
    if (conversion != null) {
      return conversion.runSlice();
    }
    if (parentCopies != null) {
      long offset =
          findNewestOffset(BaseDirectory.forReplica(directory.files(), parent).listFiles());
      copy = offset > findNewestOffset(directory.listFiles()) ? parentCopies.apply(offset) : null;
      parentCopies = null;
    }
    if (copy != null || !unaskedPeerIds.isEmpty() || !offers.isEmpty()) {
      return runPeerSlice();
    }
    if (peerFailure != null && minPeerGain == 0 && (hasFailedCopy || !hasListing)) {
      throw peerFailure;
    }
    BaseDirectory.Entry newest = BaseDirectory.findNewest(directory.listFiles(), programId);
    if (newest == null) {
      return RowBase.createEmpty(directory, programId, memory);
    }
    if (newest.isCheckpoint()) {
      conversion = new ConvertCheckpointTask(directory, newest, memory);
      return null;
    }
    return RowBase.openFile(directory, programId, newest.offset(), memory);
  }

  @Override
  public void close() throws IOException {
    try (CopyBaseTask _ = copy;
        ConvertCheckpointTask _ = conversion) {
      copy = null;
      conversion = null;
    }
  }

  @Override
  public void discardResult(RowBase result) {
    result.close();
  }

  private @Nullable RowBase runPeerSlice() throws IOException {
    try {
      if (copy != null) {
        return copy.runSlice();
      }
      if (unaskedPeerIds.isEmpty()) {
        Offer newest = offers.remove();
        copy =
            CopyBaseTask.createFileCopy(
                remoteFiles, newest.peerId(), directory, programId, newest.offset(), memory);
        return null;
      }
      int peerId = unaskedPeerIds.removeFirst();
      long offset = findNewestOffset(remoteFiles.listFiles(peerId, directory.getBasesPath()));
      hasListing = true;
      if (offset - findNewestOffset(directory.listFiles()) > minPeerGain) {
        offers.add(new Offer(peerId, offset));
      }
    } catch (IOException | MalformedDataException e) {
      if (e instanceof IOException failure) {
        peerFailure = failure;
        hasFailedCopy |= copy != null;
      }
      LOGGER.debug(
          "partition {}: could not copy a base of program {}: {}",
          directory.partition(),
          programId,
          e.toString());
      close();
    }
    return null;
  }

  private long findNewestOffset(List<FileStore.FileInfo> listing) {
    BaseDirectory.Entry newest = BaseDirectory.findNewest(listing, programId);
    return newest == null ? 0 : newest.offset();
  }
}
