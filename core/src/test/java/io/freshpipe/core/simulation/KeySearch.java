package io.freshpipe.core.simulation;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.MemoryFileStore;
import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.core.storage.history.SegmentInspector;
import io.freshpipe.core.storage.objects.LogTail;
import io.freshpipe.core.storage.objects.ObjectKey;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Searches disks and the object store for a key. */
final class KeySearch {
  private KeySearch() {}

  /**
   * Returns the WALs, files and objects whose decoded contents have {@code key}.
   *
   * @throws IOException if a file is unreadable and no other has {@code key}
   */
  static List<String> findCopies(
      SimulatedCluster cluster, List<SimulatedMachine> machines, String key) throws IOException {
    List<String> copies = findStoreCopies(cluster, key);
    IOException readFailure = null;
    for (SimulatedMachine machine : machines) {
      if (machine.getDisk().hasTextInWal(key)) {
        copies.add("WAL of node " + machine.getId());
      }
      MemoryFileStore files = machine.getDisk().getFiles();
      for (FileStore.FileInfo file : files.listAllFiles()) {
        try {
          if (decodeFile(files, file).contains(key)) {
            copies.add(file.name() + " of node " + machine.getId());
          }
        } catch (IOException e) {
          readFailure = e;
        }
      }
    }
    if (readFailure != null && copies.isEmpty()) {
      throw readFailure;
    }
    return copies;
  }

  private static List<String> findStoreCopies(SimulatedCluster cluster, String key)
      throws IOException {
    List<String> copies = new ArrayList<>();
    if (cluster.getObjectStorage() == null) {
      return copies;
    }
    ObjectStore store = cluster.getStore().objects;
    for (ObjectKey tail : ObjectKey.listKeys(store, ObjectKey.Kind.TAILS)) {
      for (LogTail.Chunk chunk : LogTail.readIndex(store, tail)) {
        if (chunk.length() > 0
            && chunk.readBatches(store).stream()
                .anyMatch(
                    batch ->
                        new String(batch.payload(), StandardCharsets.ISO_8859_1).contains(key))) {
          copies.add(tail.format());
        }
      }
    }
    for (ObjectKey segment : ObjectKey.listKeys(store, ObjectKey.Kind.SEGMENTS)) {
      if (SegmentInspector.collectStrings(store.readObject(segment.format())).contains(key)) {
        copies.add(segment.format());
      }
    }
    return copies;
  }

  private static String decodeFile(MemoryFileStore files, FileStore.FileInfo file)
      throws IOException {
    byte[] contents = new byte[(int) file.sizeBytes()];
    try (FileStore.Reader reader = files.openFile(file.name())) {
      reader.readFully(0, contents, 0, contents.length);
    }
    return file.name().endsWith(".segment")
        ? SegmentInspector.collectStrings(contents).toString()
        : new String(contents, StandardCharsets.ISO_8859_1);
  }
}
