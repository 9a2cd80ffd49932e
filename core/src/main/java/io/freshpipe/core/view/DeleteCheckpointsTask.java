package io.freshpipe.core.view;

import io.freshpipe.core.partition.PartitionHost;
import io.freshpipe.core.runtime.FileStore;
import io.freshpipe.core.runtime.SlicedTask;
import io.freshpipe.core.runtime.WorkClass;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletes some of a partition's checkpoints, and returns their number. */
record DeleteCheckpointsTask(FileStore files, int partition, Predicate<CheckpointFile> isObsolete)
    implements SlicedTask<Integer> {
  private static final Logger LOGGER = LoggerFactory.getLogger(DeleteCheckpointsTask.class);

  /** Returns a task that deletes the checkpoints that {@code newest} replaces. */
  static DeleteCheckpointsTask createForOlder(FileStore files, CheckpointFile newest) {
    return new DeleteCheckpointsTask(
        files,
        newest.partition(),
        file -> file.viewId() == newest.viewId() && file.offset() < newest.offset());
  }

  /** Runs the task as maintenance. A failure only leaves files for a later deletion. */
  void submitTo(PartitionHost host) {
    host.getScheduler()
        .submitTask(
            WorkClass.MAINTENANCE,
            0,
            this,
            _ -> {},
            failure ->
                LOGGER.warn(
                    "partition {}: deleting checkpoints failed: {}",
                    partition,
                    failure.toString()));
  }

  @Override
  public Integer runSlice() throws IOException {
    List<CheckpointFile> obsoleteFiles =
        CheckpointFile.parseListing(
                partition, files.listFiles(CheckpointFile.getDirectory(partition)))
            .stream()
            .filter(isObsolete)
            .toList();
    for (CheckpointFile file : obsoleteFiles) {
      files.deletePath(file.getName());
    }
    return obsoleteFiles.size();
  }
}
