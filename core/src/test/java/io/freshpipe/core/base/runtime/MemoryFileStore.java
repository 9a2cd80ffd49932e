package io.freshpipe.core.base.runtime;

import io.freshpipe.protocol.ByteWriter;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/** A {@link FileStore} on the heap. Published files are durable; unpublished ones are not kept. */
public final class MemoryFileStore implements FileStore {
  private final NavigableMap<String, byte[]> files = new TreeMap<>();

  private final IdentityHashMap<byte[], IOException> openFailures = new IdentityHashMap<>();

  private long capacityBytes = 1L << 40;
  private boolean failsAfterPublishing;
  private long usedBytes;
  private long reserveBytes;
  private long readCount;
  private long writerCount;
  private long readBytes;
  private long writtenBytes;
  private int openHandleCount;

  /** Returns an independent store with the same durable files and capacity. */
  public synchronized MemoryFileStore copy() {
    MemoryFileStore copy = new MemoryFileStore();
    copy.capacityBytes = capacityBytes;
    files.forEach(copy::putFile);

    return copy;
  }

  /** Inverts one byte of a file. Readers that are already open keep the earlier contents. */
  public synchronized void corruptByte(String name, long position) {
    flipBits(name, position, 0xFF);
  }

  /** Makes opening the current contents of a file fail, or with null succeed again. */
  public synchronized void setOpenFailure(String name, IOException failure) {
    openFailures.put(files.get(name), failure);
  }

  public synchronized void flipBits(String name, long position, int mask) {
    byte[] contents = files.get(name).clone();
    contents[Math.toIntExact(position)] ^= (byte) mask;
    files.put(name, contents);
  }

  public synchronized void setFailsAfterPublishing(boolean fails) {
    failsAfterPublishing = fails;
  }

  /** Sets the size beyond which writes fail. */
  public synchronized void setCapacityBytes(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Returns the files of all directories, by name. */
  public synchronized List<FileInfo> listAllFiles() {
    return files.entrySet().stream()
        .map(file -> new FileInfo(file.getKey(), file.getValue().length))
        .toList();
  }

  public synchronized long getUsedBytes() {
    return usedBytes;
  }

  public synchronized long getReadCount() {
    return readCount;
  }

  /** Returns how many files were begun, published or not. */
  public synchronized long getWriterCount() {
    return writerCount;
  }

  public synchronized long getReadBytes() {
    return readBytes;
  }

  public synchronized long getWrittenBytes() {
    return writtenBytes;
  }

  /** Returns the number of readers and writers that are not closed. */
  public synchronized int getOpenHandleCount() {
    return openHandleCount;
  }

  @Override
  public synchronized void deleteDamagedNodeDirectories() {
    files.keySet().stream()
        .filter(name -> name.startsWith("wal.damaged-"))
        .toList()
        .forEach(this::removeFile);
  }

  @Override
  public synchronized List<String> listDamagedDirectories(String directory) {
    return getDescendants(directory).keySet().stream()
        .filter(name -> name.contains(".damaged-"))
        .map(name -> name.substring(0, name.lastIndexOf('/')))
        .distinct()
        .toList();
  }

  @Override
  public synchronized List<FileInfo> listFiles(String directory) {
    return getDescendants(directory).entrySet().stream()
        .filter(file -> file.getKey().indexOf('/', directory.length() + 1) < 0)
        .map(file -> new FileInfo(file.getKey(), file.getValue().length))
        .toList();
  }

  @Override
  public synchronized Reader openFile(String name) throws IOException {
    byte[] contents = files.get(name);
    if (contents == null) {
      throw new NoSuchFileException(name);
    }
    if (openFailures.get(contents) != null) {
      throw openFailures.get(contents);
    }
    return new MemoryReader(contents);
  }

  @Override
  public synchronized Writer createFile(String name) {
    return new MemoryWriter(name, this::getFreeBytes);
  }

  /** Sets the part of the capacity that only replacement files may use. */
  public synchronized void setReserveBytes(long reserveBytes) {
    this.reserveBytes = reserveBytes;
  }

  @Override
  public synchronized Writer createReplacementFile(String name) {
    return new MemoryWriter(name, this::getReplacementBytes);
  }

  @Override
  public synchronized long getReplacementBytes() {
    return Math.max(0, capacityBytes - usedBytes);
  }

  @Override
  public synchronized void deletePath(String name) {
    removeFile(name);
    List.copyOf(getDescendants(name).keySet()).forEach(this::removeFile);
  }

  @Override
  public synchronized long getFreeBytes() {
    return Math.max(0, capacityBytes - usedBytes - reserveBytes);
  }

  private Map<String, byte[]> getDescendants(String directory) {
    return directory.isEmpty()
        ? files
        : files.subMap(directory + '/', directory + (char) ('/' + 1));
  }

  private void putFile(String name, byte[] contents) {
    removeFile(name);
    files.put(name, contents);
    usedBytes += contents.length;
  }

  private void removeFile(String name) {

    byte[] contents = files.remove(name);
    usedBytes -= contents == null ? 0 : contents.length;
  }

  private abstract class Handle implements Closeable {
    private boolean closed;

    Handle() {
      openHandleCount++;
    }

    void requireOpen() throws IOException {
      if (closed) {
        throw new IOException("the file is closed");
      }
    }

    @Override
    public void close() {
      synchronized (MemoryFileStore.this) {
        openHandleCount -= closed ? 0 : 1;
        closed = true;
      }
    }
  }

  private final class MemoryReader extends Handle implements Reader {
    private final byte[] contents;

    MemoryReader(byte[] contents) {
      this.contents = contents;
    }

    @Override
    public long getSizeBytes() {
      return contents.length;
    }

    @Override
    public void readFully(long position, byte[] destination, int start, int length)
        throws IOException {
      synchronized (MemoryFileStore.this) {
        requireOpen();
        if (position < 0 || position + length > contents.length) {
          throw new IOException(
              "cannot read " + length + " bytes at " + position + " of " + contents.length);
        }
        readCount++;
        readBytes += length;
        System.arraycopy(contents, (int) position, destination, start, length);
      }
    }
  }

  private final class MemoryWriter extends Handle implements Writer {
    private final String name;
    private final LongSupplier freeBytes;
    private final ByteWriter contents = new ByteWriter();

    MemoryWriter(String name, LongSupplier freeBytes) {
      writerCount++;
      this.freeBytes = freeBytes;
      this.name = name;
    }

    @Override
    public void write(byte[] source, int start, int length) throws IOException {
      synchronized (MemoryFileStore.this) {
        requireSpace(length);
        writtenBytes += length;
        contents.writeRaw(source, start, length);
      }
    }

    @Override
    public void publish() throws IOException {
      synchronized (MemoryFileStore.this) {
        requireSpace(0);
        putFile(name, contents.toByteArray());
        if (failsAfterPublishing) {
          throw new IOException("cannot sync the directory of " + name);
        }
      }
    }

    private void requireSpace(int additionalBytes) throws IOException {
      requireOpen();
      if ((long) contents.getSize() + additionalBytes > freeBytes.getAsLong()) {
        throw new IOException("no space left for " + name);
      }
    }
  }
}
