package io.freshpipe.server.warmup;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.WalDevice;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The files and the WAL of a {@link ScratchNode}, on the heap. The WAL keeps only the batches that
 * found the cluster. One thread at a time may use it.
 */
final class ScratchStorage implements FileStore, WalDevice {
  private static final long REPORTED_FREE_BYTES = 1L << 40;

  private final NavigableMap<String, byte[]> files = new TreeMap<>();
  private final List<byte[]> foundingBatches = new ArrayList<>();
  private boolean isFounded;

  void finishFounding() {
    isFounded = true;
  }

  @Override
  public void recoverBatches(BatchConsumer consumer) {
    foundingBatches.forEach(batch -> consumer.accept(0, batch));
  }

  /** The node's WAL passes {@code onDurable} on to its event loop. */
  @Override
  public long appendBatch(byte[] batch, Runnable onDurable) {
    if (isFounded) {
      onDurable.run();
    } else {
      foundingBatches.add(batch);
    }
    return 0;
  }

  @Override
  public void releaseFilesBefore(long fileNumber) {}

  @Override
  public int stopRecycling() {
    return 0;
  }

  @Override
  public List<FileInfo> listFiles(String directory) {
    String prefix = directory.isEmpty() ? "" : directory + "/";
    return files.entrySet().stream()
        .map(file -> new FileInfo(file.getKey(), file.getValue().length))
        .filter(
            file -> file.name().startsWith(prefix) && file.name().indexOf('/', prefix.length()) < 0)
        .toList();
  }

  @Override
  public List<String> listDamagedDirectories(String directory) {
    return List.of();
  }

  @Override
  public void deleteDamagedNodeDirectories() {}

  @Override
  public Reader openFile(String name) throws IOException {
    byte[] contents = files.get(name);
    if (contents == null) {
      throw new NoSuchFileException(name);
    }
    return new Reader() {
      @Override
      public long getSizeBytes() {
        return contents.length;
      }

      @Override
      public void readFully(long position, byte[] destination, int start, int length) {
        System.arraycopy(contents, Math.toIntExact(position), destination, start, length);
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public Writer createFile(String name) {
    ByteArrayOutputStream contents = new ByteArrayOutputStream();
    return new Writer() {
      @Override
      public void write(byte[] source, int start, int length) {
        contents.write(source, start, length);
      }

      @Override
      public void publish() {
        files.put(name, contents.toByteArray());
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public void deletePath(String path) {
    files.keySet().removeIf(name -> name.equals(path) || name.startsWith(path + "/"));
  }

  @Override
  public long getFreeBytes() {
    return REPORTED_FREE_BYTES;
  }
}
