package io.freshpipe.core.storage.history;

import io.freshpipe.core.base.erasure.RecordEraser;
import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.ObjectStorage;
import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.protocol.PartitionKeys;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The files of one partition's history. Thread-safe. */
final class SegmentDirectory {
  private final FileStore files;
  private final String partitionPath;
  private final int partition;
  private final Supplier<PartitionKeys> keysSource;
  private final @Nullable ObjectStorage storage;
  private final DamagedObjects damagedObjects;
  private final @Nullable LookupCache cache;
  private final AtomicBoolean healthChanged = new AtomicBoolean();
  // Keeps the last slice of a cancelled task from recreating a deleted partition.
  private final ReadWriteLock deletionLock = new ReentrantReadWriteLock();
  // The files whose publication failed. They may exist, but no SegmentSet has them.
  private final Set<String> abandonedPaths = new ConcurrentSkipListSet<>();
  private boolean deleted;
  private volatile RecordEraser eraser = RecordEraser.NONE;

  SegmentDirectory(FileStore files, int partition) {
    this(files, partition, null, null);
  }

  SegmentDirectory(
      FileStore files,
      int partition,
      @Nullable LookupCache cache,
      @Nullable ObjectStorage storage) {
    this(files, partition, cache, storage, () -> PartitionKeys.ALL);
  }

  SegmentDirectory(
      FileStore files,
      int partition,
      @Nullable LookupCache cache,
      @Nullable ObjectStorage storage,
      Supplier<PartitionKeys> keysSource) {
    this.keysSource = keysSource;
    this.partition = partition;
    this.storage = storage;
    damagedObjects = new DamagedObjects(partition);
    this.cache = cache;
    this.files = files;
    partitionPath = PartitionHistory.getPartitionPath(partition);
  }

  FileStore getFiles() {
    return files;
  }

  int getPartition() {
    return partition;
  }

  /** Returns the keys that a new segment must keep. */
  PartitionKeys getKeys() {
    return keysSource.get();
  }

  /** Returns another partition's directory, for reading. */
  SegmentDirectory openSibling(int otherPartition) {
    return new SegmentDirectory(files, otherPartition, null, storage);
  }

  ObjectStore getStore() throws IOException {
    if (storage == null) {
      throw new IOException(
          "records of "
              + partitionPath
              + " are in an object store, but this node's configuration has no object_store");
    }
    return storage.store();
  }

  /** Returns the erasures that every new segment applies. */
  RecordEraser getEraser() {
    return eraser;
  }

  void setEraser(RecordEraser newEraser) {
    eraser = newEraser;
  }

  DamagedObjects getDamagedObjects() {
    return damagedObjects;
  }

  @Nullable LookupCache findCache() {
    return cache;
  }

  String getPath() {
    return partitionPath + "/history";
  }

  String getPath(SegmentName name) {
    return getPath() + "/" + name.formatFileName();
  }

  String getManifestPath() {
    return partitionPath + "/history.manifest";
  }

  FileStore.Writer createFile(SegmentName name) throws IOException {
    return createFile(getPath(name));
  }

  FileStore.Writer createFile(String path) throws IOException {
    return createFile(path, /* isReplacement= */ false);
  }

  /** See {@link FileStore#createReplacementFile}. */
  FileStore.Writer createFile(String path, boolean isReplacement) throws IOException {
    deletionLock.readLock().lock();
    try {
      requireNotDeleted();
      if (abandonedPaths.contains(path)) {
        throw new IOException(path + " awaits its deletion after a failed publication");
      }
      return isReplacement ? files.createReplacementFile(path) : files.createFile(path);
    } finally {
      deletionLock.readLock().unlock();
    }
  }

  /** A publication can fail after the rename, in the directory's sync. */
  void publishSegment(SegmentName name, FileStore.Writer file) throws IOException {
    try {
      publishFile(file);
    } catch (IOException e) {
      abandonedPaths.add(getPath(name));
      throw e;
    }
  }

  boolean hasAbandonedFiles() {
    return !abandonedPaths.isEmpty();
  }

  /** Deletes the files of failed publications. Only one thread at a time may call it. */
  void deleteAbandonedFiles() throws IOException {
    for (String path : List.copyOf(abandonedPaths)) {
      files.deletePath(path);
      abandonedPaths.remove(path);
    }
  }

  void publishFile(FileStore.Writer file) throws IOException {
    deletionLock.readLock().lock();
    try {
      requireNotDeleted();
      file.publish();
    } finally {
      deletionLock.readLock().unlock();
    }
  }

  void deletePartition() throws IOException {
    deletionLock.writeLock().lock();
    try {
      deleted = true;
    } finally {
      deletionLock.writeLock().unlock();
    }
    files.deletePath(partitionPath);
  }

  void signalHealthChange() {
    healthChanged.set(true);
  }

  /** Returns true if a segment was found damaged, or intact again, since the last call. */
  boolean consumeHealthChange() {
    return healthChanged.get() && healthChanged.getAndSet(false);
  }

  private void requireNotDeleted() throws IOException {
    if (deleted) {
      throw new IOException(partitionPath + " has been deleted");
    }
  }
}
