package io.freshpipe.core.base.runtime;

import java.io.IOException;
import java.util.List;

/**
 * Immutable objects that all nodes share. Keys are relative, with {@code /} as the separator.
 * Methods block, with a timeout, so only background tasks call them. A call that fails may still
 * take effect. Reads and listings reflect every completed change. Thread-safe.
 */
public interface ObjectStore {
  /** Returns the objects under {@code directory}, at any depth, in no particular order. */
  List<FileStore.FileInfo> listObjects(String directory) throws IOException;

  /**
   * Returns the bytes from {@code position} on: {@code maxLength} of them, or fewer if the object
   * ends before.
   *
   * @throws MissingObjectException if there is no such object
   */
  byte[] readRange(String key, long position, int maxLength) throws IOException;

  /** Starts an object that is unreadable until it is published. */
  FileStore.Writer createObject(String key) throws IOException;

  /** Deletes an object, if it exists. */
  void deleteObject(String key) throws IOException;

  /** What a bucket with versioning keeps of a deleted or overwritten object. */
  record Version(String key, String id) {}

  /**
   * Returns the versions under {@code directory} that are no current object, oldest first. Deleting
   * them in that order makes no deleted object current again.
   */
  default List<Version> listNoncurrentVersions(String directory) throws IOException {
    return List.of();
  }

  /** Deletes a version for good, if it exists. */
  default void deleteVersion(Version version) throws IOException {}

  /**
   * Returns for how long one check of the store's identity holds. A mount can vanish at any time.
   */
  default long getIdentityCheckIntervalNanos() {
    return 0;
  }

  default byte[] readObject(String key) throws IOException {
    return readRange(key, 0, Integer.MAX_VALUE);
  }

  default void writeObject(String key, byte[] contents) throws IOException {
    try (FileStore.Writer writer = createObject(key)) {
      writer.write(contents, 0, contents.length);
      writer.publish();
    }
  }

  /** The store has answered, and lacks the object. */
  final class MissingObjectException extends IOException {
    private static final long serialVersionUID = 1;

    public MissingObjectException(String key) {
      super("the object store has no object " + key);
    }
  }
}
