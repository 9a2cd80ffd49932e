package io.freshpipe.core.operations.backup;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.ObjectStore;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** A store that lists each directory only once. Thread-safe. */
final class ListingCache implements ObjectStore {
  private final ObjectStore store;
  private final Map<String, FutureTask<List<FileStore.FileInfo>>> listings =
      new ConcurrentHashMap<>();

  ListingCache(ObjectStore store) {
    this.store = store;
  }

  @Override
  public List<FileStore.FileInfo> listObjects(String directory) throws IOException {
    FutureTask<List<FileStore.FileInfo>> listing =
        listings.computeIfAbsent(
            directory, _ -> new FutureTask<>(() -> store.listObjects(directory)));
    listing.run();
    try {
      return listing.get();
    } catch (ExecutionException e) {
      throw new IOException(Objects.requireNonNullElse(e.getCause(), e).getMessage(), e);
    } catch (InterruptedException _) {
      throw new InterruptedIOException("interrupted while listing " + directory);
    }
  }

  @Override
  public byte[] readRange(String key, long position, int maxLength) throws IOException {
    return store.readRange(key, position, maxLength);
  }

  @Override
  public FileStore.Writer createObject(String key) throws IOException {
    return store.createObject(key);
  }

  @Override
  public void deleteObject(String key) throws IOException {
    store.deleteObject(key);
  }
}
