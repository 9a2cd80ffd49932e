package io.freshpipe.core.base.runtime;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/**
 * Immutable files under the node's data directory. Methods block, so they are called at start-up
 * and from background tasks, never on the running event loop. Names are relative, with {@code /} as
 * the separator. The store is thread-safe, and does not checksum: each file format does.
 */
public interface FileStore {
  /** Returns the published files directly in {@code directory}, by name; none if it is absent. */
  List<FileInfo> listFiles(String directory) throws IOException;

  /** Returns the subdirectories of {@code directory} that the store has renamed as damaged. */
  List<String> listDamagedDirectories(String directory) throws IOException;

  /** Deletes the node's directories outside the store that were renamed as damaged. */
  void deleteDamagedNodeDirectories() throws IOException;

  /** Opens a file. It stays readable until it is closed, even if it is deleted or replaced. */
  Reader openFile(String name) throws IOException;

  /** Like {@link #openFile}, for a reader of scattered parts, which readahead would only slow. */
  default Reader openFileForRandomReads(String name) throws IOException {
    return openFile(name);
  }

  /** Starts a file that is invisible until it is published. Parent directories are created. */
  Writer createFile(String name) throws IOException;

  /** Starts a file that replaces larger ones, and so may use a part of the disk's reserve. */
  default Writer createReplacementFile(String name) throws IOException {
    return createFile(name);
  }

  /** Deletes a file, or a directory with its contents, if it exists. */
  void deletePath(String name) throws IOException;

  /** Returns the most recent sample of the disk's free space, without blocking. */
  long getFreeBytes();

  /** Like {@link #getFreeBytes}, for {@link #createReplacementFile}. */
  default long getReplacementBytes() {
    return getFreeBytes();
  }

  /**
   * A published file.
   *
   * @param name the whole relative name, with its directory
   * @param sizeBytes 0 if the file's attributes cannot be read
   */
  record FileInfo(String name, long sizeBytes) {}

  /** Positional reads of one file, by one thread at a time. */
  interface Reader extends Closeable {
    long getSizeBytes();

    /** Reads exactly {@code length} bytes, or throws. */
    void readFully(long position, byte[] destination, int start, int length) throws IOException;
  }

  /** Sequential writes. Closing without publishing discards the file. */
  interface Writer extends Closeable {
    void write(byte[] source, int start, int length) throws IOException;

    /** Makes the file durable and visible in one atomic step, replacing any of the same name. */
    void publish() throws IOException;
  }
}
