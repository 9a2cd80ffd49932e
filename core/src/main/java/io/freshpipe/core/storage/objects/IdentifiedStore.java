package io.freshpipe.core.storage.objects;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.NodeClock;
import io.freshpipe.core.base.runtime.ObjectStore;
import java.io.IOException;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A node's view of the object store, which fails every request unless the store has the identity in
 * the cluster's metadata. An absent mount or a wrong URL is thus an outage, and not an empty store.
 * Thread-safe.
 */
public final class IdentifiedStore implements ObjectStore {
  private static final String DIRECTORY = "identity";
  private static final Pattern KEY_PATTERN = Pattern.compile(DIRECTORY + "/([0-9a-f]{16})");

  private final ObjectStore store;
  private final NodeClock clock;
  private volatile @Nullable Expectation expectation;
  private volatile @Nullable IOException adoptionFailure;
  private volatile long nextCheckNanos = Long.MIN_VALUE;

  /**
   * What the metadata says.
   *
   * @param storeId null until the cluster has adopted a store
   * @param isRequired whether changes wait for that
   */
  private record Expectation(@Nullable Long storeId, boolean isRequired) {}

  public IdentifiedStore(ObjectStore store, NodeClock clock) {
    this.store = store;
    this.clock = clock;
  }

  /** Requests fail until the first call. */
  public void setExpectedId(@Nullable Long storeId, boolean isRequired) {
    expectation = new Expectation(storeId, isRequired);
  }

  /** Returns the store's identity, and gives it {@code newId} if it has none. */
  public long readOrCreateId(long newId) throws IOException {
    boolean hasId;
    try {
      hasId = !listIds().isEmpty();
    } catch (IOException _) {
      // Some servers create the bucket at its first write. A second identity is harmless.
      hasId = false;
    }
    if (!hasId) {
      try {
        store.writeObject(formatKey(newId), new byte[0]);
      } catch (IOException e) {
        adoptionFailure = e;
        throw e;
      }
    }
    adoptionFailure = null;
    // Clusters that adopt a store at the same time may each write one. None is ever deleted.
    return listIds().stream()
        .min(Comparator.naturalOrder())
        .orElseThrow(() -> new MissingObjectException(formatKey(newId)));
  }

  /** Returns why the metadata lacks an identity, unless it throws the store's own failure. */
  public static IOException explainMissingId(ObjectStore store) throws IOException {
    store.listObjects(DIRECTORY);
    return new IOException(
        "the metadata leader has yet to record the object store's identity, for which it must be able to put an object");
  }

  /** Throws the store's own failure unless it accepts an object. */
  public static void checkWriteAccess(ObjectStore store) throws IOException {
    String key = DIRECTORY + "/write-check";
    store.writeObject(key, new byte[0]);
    store.deleteObject(key);
  }

  public static String formatKey(long storeId) {
    return DIRECTORY + "/" + HexFormat.of().toHexDigits(storeId);
  }

  @Override
  public List<FileStore.FileInfo> listObjects(String directory) throws IOException {
    requireIdentity(false);
    List<FileStore.FileInfo> objects = store.listObjects(directory);
    requireIdentity(false);
    return objects;
  }

  /** Every object has checksums, so only an absence needs the identity. */
  @Override
  public byte[] readRange(String key, long position, int maxLength) throws IOException {
    try {
      return store.readRange(key, position, maxLength);
    } catch (MissingObjectException e) {
      nextCheckNanos = Long.MIN_VALUE;
      requireIdentity(false);
      throw e;
    }
  }

  @Override
  public FileStore.Writer createObject(String key) throws IOException {
    requireIdentity(true);
    FileStore.Writer writer = store.createObject(key);
    return new FileStore.Writer() {
      @Override
      public void write(byte[] source, int start, int length) throws IOException {
        writer.write(source, start, length);
      }

      @Override
      public void publish() throws IOException {
        writer.publish();
        requireIdentity(true);
      }

      @Override
      public void close() throws IOException {
        writer.close();
      }
    };
  }

  @Override
  public void deleteObject(String key) throws IOException {
    requireIdentity(true);
    store.deleteObject(key);
    requireIdentity(true);
  }

  @Override
  public List<Version> listNoncurrentVersions(String directory) throws IOException {
    requireIdentity(false);
    return store.listNoncurrentVersions(directory);
  }

  @Override
  public void deleteVersion(Version version) throws IOException {
    requireIdentity(true);
    store.deleteVersion(version);
  }

  private List<Long> listIds() throws IOException {
    return store.listObjects(DIRECTORY).stream()
        .map(object -> KEY_PATTERN.matcher(object.name()))
        .filter(Matcher::matches)
        .map(key -> HexFormat.fromHexDigitsToLong(key.group(1)))
        .toList();
  }

  private void requireIdentity(boolean isChange) throws IOException {
    Expectation expected = expectation;
    if (expected == null) {
      throw new IOException("this node has no metadata yet, which identifies the object store");
    }
    Long storeId = expected.storeId();
    if (storeId == null) {
      if (isChange && expected.isRequired()) {
        IOException failure = adoptionFailure;
        throw failure == null
            ? explainMissingId(store)
            : new IOException(failure.getMessage(), failure);
      }
      return;
    }
    long nowNanos = clock.getMonotonicNanos();
    if (nowNanos >= nextCheckNanos) {
      try {
        store.readRange(formatKey(storeId), 0, 1);
      } catch (MissingObjectException _) {
        throw new IOException(
            "the object store has no object %s, so it is not this cluster's; check object_store.url and its mount. If the store has lost that object, or was emptied for good, create an empty object of that name"
                .formatted(formatKey(storeId)));
      }
      nextCheckNanos = nowNanos + store.getIdentityCheckIntervalNanos();
    }
  }
}
