package io.freshpipe.core.base.admission;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.ForwardingReader;
import io.freshpipe.core.base.runtime.NodeRuntime;
import io.freshpipe.core.base.runtime.ObjectStorage;
import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.core.base.runtime.RemoteFiles;
import java.io.IOException;
import java.util.List;

/** Counts the bytes that each thread reads and writes, so that a slice can be charged for them. */
public final class IoMeter {
  private static final ThreadLocal<long[]> BYTE_COUNT = ThreadLocal.withInitial(() -> new long[1]);

  private IoMeter() {}

  /** Returns {@code runtime} with its local and remote files metered. */
  public static NodeRuntime meterRuntime(NodeRuntime runtime) {
    ObjectStorage storage = runtime.objectStorage();
    return new NodeRuntime(
        runtime.clock(),
        runtime.random(),
        runtime.eventLoop(),
        runtime.transport(),
        runtime.wal(),
        new MeteredStore(runtime.files()),
        new MeteredRemoteFiles(runtime.remoteFiles()),
        runtime.workerWakeup(),
        storage == null ? null : storage.withStore(new MeteredObjectStore(storage.store())));
  }

  /** Returns the calling thread's total. */
  static long getByteCount() {
    return BYTE_COUNT.get()[0];
  }

  static void addBytes(long byteCount) {
    BYTE_COUNT.get()[0] += byteCount;
  }

  private static FileStore.Reader meterReader(FileStore.Reader reader) {
    return new ForwardingReader(reader, IoMeter::addBytes);
  }

  private record MeteredStore(FileStore files) implements FileStore {
    @Override
    public void deleteDamagedNodeDirectories() throws IOException {
      files.deleteDamagedNodeDirectories();
    }

    @Override
    public List<String> listDamagedDirectories(String directory) throws IOException {
      return files.listDamagedDirectories(directory);
    }

    @Override
    public List<FileInfo> listFiles(String directory) throws IOException {
      return files.listFiles(directory);
    }

    @Override
    public Reader openFile(String name) throws IOException {
      return meterReader(files.openFile(name));
    }

    @Override
    public Reader openFileForRandomReads(String name) throws IOException {
      return meterReader(files.openFileForRandomReads(name));
    }

    @Override
    public Writer createFile(String name) throws IOException {
      return new MeteredWriter(files.createFile(name));
    }

    @Override
    public void deletePath(String name) throws IOException {
      files.deletePath(name);
    }

    @Override
    public long getFreeBytes() {
      return files.getFreeBytes();
    }

    @Override
    public Writer createReplacementFile(String name) throws IOException {
      return new MeteredWriter(files.createReplacementFile(name));
    }

    @Override
    public long getReplacementBytes() {
      return files.getReplacementBytes();
    }
  }

  private record MeteredRemoteFiles(RemoteFiles files) implements RemoteFiles {
    @Override
    public List<FileStore.FileInfo> listFiles(int nodeId, String directory) throws IOException {
      return files.listFiles(nodeId, directory);
    }

    @Override
    public FileStore.Reader openFile(int nodeId, String name) throws IOException {
      return meterReader(files.openFile(nodeId, name));
    }
  }

  private record MeteredObjectStore(ObjectStore store) implements ObjectStore {
    @Override
    public List<FileStore.FileInfo> listObjects(String directory) throws IOException {
      return store.listObjects(directory);
    }

    @Override
    public byte[] readRange(String key, long position, int maxLength) throws IOException {
      byte[] contents = store.readRange(key, position, maxLength);
      addBytes(contents.length);
      return contents;
    }

    @Override
    public FileStore.Writer createObject(String key) throws IOException {
      return new MeteredWriter(store.createObject(key));
    }

    @Override
    public void deleteObject(String key) throws IOException {
      store.deleteObject(key);
    }

    @Override
    public List<Version> listNoncurrentVersions(String directory) throws IOException {
      return store.listNoncurrentVersions(directory);
    }

    @Override
    public void deleteVersion(Version version) throws IOException {
      store.deleteVersion(version);
    }
  }

  private record MeteredWriter(FileStore.Writer writer) implements FileStore.Writer {
    @Override
    public void write(byte[] source, int start, int length) throws IOException {
      addBytes(length);
      writer.write(source, start, length);
    }

    @Override
    public void publish() throws IOException {
      writer.publish();
    }

    @Override
    public void close() throws IOException {
      writer.close();
    }
  }
}
