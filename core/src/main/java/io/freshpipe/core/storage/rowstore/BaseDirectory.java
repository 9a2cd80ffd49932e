package io.freshpipe.core.storage.rowstore;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.base.runtime.TaskExecutor;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.protocol.PartitionKeys;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The base files of one partition. The methods that use {@code files} block.
 *
 * @param keysSource returns the keys that a new base must keep, on any thread
 */
public record BaseDirectory(
    FileStore files, String path, int partition, Supplier<PartitionKeys> keysSource) {
  public static final String NO_SPACE_REASON = "free disk space is down to the reserve for history";

  /** Bases can be recomputed, so they leave this much free space to the log's history. */
  private static final long DISK_RESERVE_BYTES = 256 << 20;

  public static final long REPLAY_DISK_RESERVE_BYTES = 2L << 30;
  private static final String BASE_SUFFIX = ".base";
  private static final Pattern NAME_PATTERN =
      Pattern.compile(".*/(\\d{1,9})-(\\d{1,18})\\.(base|checkpoint)");

  /** A file with the rows of one program at an offset. */
  public record Entry(String name, int programId, long offset) {
    /** Returns whether the file is from release 0.1.0; see {@link ConvertCheckpointTask}. */
    public boolean isCheckpoint() {
      return !name.endsWith(BASE_SUFFIX);
    }
  }

  public static BaseDirectory forReplica(FileStore files, int partition) {
    return new BaseDirectory(files, "partitions/" + partition, partition, () -> PartitionKeys.ALL);
  }

  public BaseDirectory withKeys(Supplier<PartitionKeys> newSource) {
    return new BaseDirectory(files, path, partition, newSource);
  }

  public String getBasesPath() {
    return path + "/bases";
  }

  public String getFileName(int programId, long offset) {
    return getBasesPath() + "/" + programId + "-" + offset + BASE_SUFFIX;
  }

  /** Returns whether the disk has space for new bases. It does not block. */
  public boolean hasFreeSpace() {
    return files.getFreeBytes() >= DISK_RESERVE_BYTES;
  }

  /** Returns whether a base that no read waits for may be started. It does not block. */
  public static boolean hasSpaceForReplay(FileStore files) {
    return files.getFreeBytes() >= REPLAY_DISK_RESERVE_BYTES;
  }

  /** Returns the file with the highest offset of a program, and of two the first listed. */
  public static @Nullable Entry findNewest(List<FileStore.FileInfo> listing, int programId) {
    return parseListing(listing.stream().filter(file -> file.sizeBytes() > 0).toList()).stream()
        .filter(entry -> entry.programId() == programId)
        .max(Comparator.comparingLong(Entry::offset))
        .orElse(null);
  }

  /** Returns the bases, and then the checkpoints. */
  public List<FileStore.FileInfo> listFiles() throws IOException {
    List<FileStore.FileInfo> listing = new ArrayList<>(files.listFiles(getBasesPath()));
    listing.addAll(files.listFiles(path + "/checkpoints"));
    return listing;
  }

  /** Returns a repeatable task that deletes the selected files. */
  public SlicedTask<Boolean> createDeletion(Predicate<Entry> isObsolete) {
    return () -> {
      for (Entry entry : parseListing(listFiles())) {
        if (isObsolete.test(entry)) {
          files.deletePath(entry.name());
        }
      }
      return true;
    };
  }

  /** Deletes the selected files in the background. A failure leaves them for a later deletion. */
  public void submitDeletion(TaskExecutor executor, Predicate<Entry> isObsolete) {
    executor.submitTask(
        WorkClass.SEALING,
        0,
        createDeletion(isObsolete),
        _ -> {},
        failure ->
            LoggerFactory.getLogger(BaseDirectory.class)
                .warn("deleting files of {} failed: {}", getBasesPath(), failure.toString()));
  }

  private static List<Entry> parseListing(List<FileStore.FileInfo> listing) {
    return listing.stream()
        .map(file -> NAME_PATTERN.matcher(file.name()))
        .filter(Matcher::matches)
        .map(
            name ->
                new Entry(
                    name.group(), Integer.parseInt(name.group(1)), Long.parseLong(name.group(2))))
        .toList();
  }
}
