package io.freshpipe.core.simulation;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.ForwardingReader;
import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Fails operations with I/O errors. A publication or a deletion may fail after it has taken effect.
 */
final class FaultyFileStore implements FileStore {
  private final FileStore files;
  private final BooleanSupplier shouldFail;

  FaultyFileStore(FileStore files, BooleanSupplier shouldFail) {
    this.files = files;
    this.shouldFail = shouldFail;
  }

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
    injectError(directory);
    return files.listFiles(directory);
  }

  @Override
  public Reader openFile(String name) throws IOException {
    injectError(name);
    return new ForwardingReader(files.openFile(name), _ -> injectError(name));
  }

  @Override
  public Writer createFile(String name) throws IOException {
    injectError(name);
    return wrapWriter(name, files.createFile(name));
  }

  @Override
  public Writer createReplacementFile(String name) throws IOException {
    injectError(name);
    return wrapWriter(name, files.createReplacementFile(name));
  }

  @Override
  public void deletePath(String name) throws IOException {
    injectError(name);
    files.deletePath(name);
    injectError(name);
  }

  @Override
  public long getFreeBytes() {
    return files.getFreeBytes();
  }

  private Writer wrapWriter(String name, Writer writer) {
    return new Writer() {
      @Override
      public void write(byte[] source, int start, int length) throws IOException {
        injectError(name);
        writer.write(source, start, length);
      }

      @Override
      public void publish() throws IOException {
        injectError(name);
        writer.publish();
        injectError(name);
      }

      @Override
      public void close() throws IOException {
        writer.close();
      }
    };
  }

  private void injectError(String name) throws IOException {
    if (shouldFail.getAsBoolean()) {
      throw new IOException("injected I/O error in " + name);
    }
  }
}
