package io.freshpipe.core.control;

import com.dynatrace.hash4j.hashing.Hashing;
import io.freshpipe.core.rejected.RejectedStore;
import io.freshpipe.core.runtime.FileStore;
import io.freshpipe.core.runtime.SlicedTask;
import io.freshpipe.core.runtime.TaskExecutor;
import io.freshpipe.core.runtime.WorkClass;
import io.freshpipe.protocol.MalformedDataException;
import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's files of invalid records that are not yet in the {@link RejectedStore}. Each is named by
 * the hash of its contents. Exactly one callback of each operation runs, on the event loop.
 */
final class SpoolFiles {
  private static final Logger LOG = LoggerFactory.getLogger(SpoolFiles.class);
  private static final String DIRECTORY = "rejected";
  private static final long MIN_COUNTED_BYTES = 4096;

  private final FileStore files;
  private final TaskExecutor executor;
  private final Map<String, Long> sizesByName = new LinkedHashMap<>();
  private final Set<String> busyNames = new HashSet<>();

  /** Lists the existing files, blocking. */
  SpoolFiles(FileStore files, TaskExecutor executor) {
    this.files = files;
    this.executor = executor;
    try {
      files.listFiles(DIRECTORY).forEach(file -> sizesByName.put(file.name(), file.sizeBytes()));
    } catch (IOException e) {
      throw new IllegalStateException(
          "cannot list " + DIRECTORY + " (" + e + "); make data_dir readable for the node's user",
          e);
    }
  }

  List<String> listIdleNames() {
    return sizesByName.keySet().stream().filter(name -> !busyNames.contains(name)).toList();
  }

  /** Returns whether {@code contents} are stored, or fit within the node's limit. */
  boolean hasRoomFor(byte[] contents) {
    long usedBytes =
        sizesByName.values().stream().mapToLong(size -> Math.max(size, MIN_COUNTED_BYTES)).sum();
    return usedBytes + contents.length <= RejectedStore.MAX_TOTAL_BYTES
        || sizesByName.containsKey(computeName(contents));
  }

  /** Makes {@code contents} durable. An existing file is only verified. */
  void writeFile(byte[] contents, Runnable onSuccess, Runnable onFailure) {
    String name = computeName(contents);
    if (sizesByName.putIfAbsent(name, (long) contents.length) != null) {
      readFile(name, _ -> onSuccess.run(), onFailure);
      return;
    }
    runTask(
        name,
        () -> {
          try (FileStore.Writer writer = files.createFile(name)) {
            writer.write(contents, 0, contents.length);
            writer.publish();
          }
          return name;
        },
        _ -> onSuccess.run(),
        () -> {
          sizesByName.remove(name);
          onFailure.run();
        });
  }

  void readFile(String name, Consumer<byte[]> onSuccess, Runnable onFailure) {
    runTask(name, () -> readContents(name), onSuccess, onFailure);
  }

  void deleteFile(String name, Runnable onSuccess, Runnable onFailure) {
    runTask(
        name,
        () -> {
          files.deletePath(name);
          return name;
        },
        _ -> {
          sizesByName.remove(name);
          onSuccess.run();
        },
        onFailure);
  }

  private byte[] readContents(String name) throws IOException {
    try (FileStore.Reader reader = files.openFile(name)) {
      byte[] contents =
          new byte[(int) Math.min(reader.getSizeBytes(), RejectedStore.MAX_TOTAL_BYTES)];
      reader.readFully(0, contents, 0, contents.length);
      if (!computeName(contents).equals(name)) {
        throw new MalformedDataException("checksum mismatch");
      }
      return contents;
    }
  }

  private <T> void runTask(
      String name, SlicedTask<T> task, Consumer<T> onSuccess, Runnable onFailure) {
    if (!sizesByName.containsKey(name) || !busyNames.add(name)) {
      onFailure.run();
      return;
    }
    executor.submitTask(
        WorkClass.RECOVERY,
        ClusterMetadata.METADATA_GROUP,
        task,
        result -> {
          busyNames.remove(name);
          onSuccess.accept(result);
        },
        failure -> {
          busyNames.remove(name);
          LOG.warn("Cannot use {}: {}", name, failure.toString());
          if (failure instanceof MalformedDataException) {
            // Another node's copy can then replace it.
            sizesByName.remove(name);
          }
          onFailure.run();
        });
  }

  private static String computeName(byte[] contents) {
    return DIRECTORY + "/" + Long.toHexString(Hashing.komihash5_0().hashBytesToLong(contents));
  }
}
