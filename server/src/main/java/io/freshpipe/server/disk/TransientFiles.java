package io.freshpipe.server.disk;

import io.freshpipe.core.runtime.FileStore;
import io.freshpipe.protocol.ByteWriter;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The transient files that a store keeps on the heap. That spares the disk a creation, three syncs
 * and a deletion for each, which would delay the WAL. See journal/fold-once.md. Thread-safe.
 */
final class TransientFiles {
  /** A file may take this share of the capacity, which also bounds each unpublished one. */
  private static final int MAX_FILE_DIVISOR = 16;

  private final long capacityBytes;
  // Guarded by this.
  private final NavigableMap<String, byte[]> contentsByName = new TreeMap<>();
  private long usedBytes;

  TransientFiles(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Returns null if the file is not on the heap. */
  synchronized FileStore.@Nullable Reader findReader(String name) {
    byte[] contents = contentsByName.get(name);
    return contents == null ? null : new HeapReader(name, contents);
  }

  synchronized List<FileStore.FileInfo> listFiles(String directory) {
    return selectDescendants(directory).entrySet().stream()
        .filter(file -> file.getKey().indexOf('/', directory.length() + 1) < 0)
        .map(file -> new FileStore.FileInfo(file.getKey(), file.getValue().length))
        .toList();
  }

  /** Starts a file on the heap, which continues in {@code overflowStore} if it does not fit. */
  FileStore.Writer createFile(String name, FileStore overflowStore) {
    return new HeapWriter(name, overflowStore);
  }

  synchronized void deletePath(String name) {
    deleteFile(name);
    List.copyOf(selectDescendants(name).keySet()).forEach(this::deleteFile);
  }

  private Map<String, byte[]> selectDescendants(String directory) {
    return directory.isEmpty()
        ? contentsByName
        : contentsByName.subMap(directory + '/', directory + (char) ('/' + 1));
  }

  private synchronized boolean tryPublish(String name, byte[] contents) {
    if (usedBytes + contents.length > capacityBytes) {
      return false;
    }
    deleteFile(name);
    contentsByName.put(name, contents);
    usedBytes += contents.length;
    return true;
  }

  private void deleteFile(String name) {
    byte[] contents = contentsByName.remove(name);
    usedBytes -= contents == null ? 0 : contents.length;
  }

  @SuppressWarnings("ArrayRecordComponent") // Readers are never compared.
  private record HeapReader(String name, byte[] contents) implements FileStore.Reader {
    @Override
    public long getSizeBytes() {
      return contents.length;
    }

    @Override
    public void readFully(long position, byte[] destination, int start, int length)
        throws IOException {
      if (position < 0 || position > contents.length - length) {
        throw new EOFException(
            "cannot read %d bytes at position %d of %s, which has %d"
                .formatted(length, position, name, contents.length));
      }
      System.arraycopy(contents, (int) position, destination, start, length);
    }

    @Override
    public void close() {}
  }

  private final class HeapWriter implements FileStore.Writer {
    private final String name;
    private final FileStore overflowStore;
    private ByteWriter contents = new ByteWriter(0);
    private FileStore.@Nullable Writer overflow;

    HeapWriter(String name, FileStore overflowStore) {
      this.name = name;
      this.overflowStore = overflowStore;
    }

    @Override
    public void write(byte[] source, int start, int length) throws IOException {
      if (overflow == null
          && (long) contents.getSize() + length <= capacityBytes / MAX_FILE_DIVISOR) {
        contents.writeRaw(source, start, length);
      } else {
        openOverflow().write(source, start, length);
      }
    }

    @Override
    public void publish() throws IOException {
      if (overflow != null || !tryPublish(name, contents.toByteArray())) {
        openOverflow().publish();
      }
    }

    @Override
    public void close() throws IOException {
      try (Closeable _ = overflow) {
        contents = new ByteWriter(0);
      }
    }

    private FileStore.Writer openOverflow() throws IOException {
      if (overflow == null) {
        overflow = overflowStore.createFile(name);
        overflow.write(contents.getArray(), 0, contents.getSize());
        contents = new ByteWriter(0);
      }
      return overflow;
    }
  }
}
