package io.freshpipe.core.base.runtime;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;

/** An {@link ObjectStore} on the heap, with no faults. */
public class MemoryObjectStore implements ObjectStore {
  public final MemoryFileStore files = new MemoryFileStore();

  @Override
  public List<FileStore.FileInfo> listObjects(String directory) {
    return files.listAllFiles().stream()
        .filter(file -> file.name().startsWith(directory + "/"))
        .toList();
  }

  @Override
  public byte[] readRange(String key, long position, int maxLength) throws IOException {
    try (FileStore.Reader reader = files.openFile(key)) {
      byte[] contents = new byte[Math.clamp(reader.getSizeBytes() - position, 0, maxLength)];
      reader.readFully(Math.min(position, reader.getSizeBytes()), contents, 0, contents.length);
      return contents;
    } catch (NoSuchFileException _) {
      throw new MissingObjectException(key);
    }
  }

  @Override
  public FileStore.Writer createObject(String key) {
    return files.createFile(key);
  }

  @Override
  public void deleteObject(String key) {
    files.deletePath(key);
  }
}
