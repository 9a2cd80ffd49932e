package io.freshpipe.core.replay;

import io.freshpipe.core.runtime.FileStore;
import io.freshpipe.core.runtime.SlicedTask;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;

/** Deletes some of a partition's checkpoints, and returns their number. */
record DeleteCheckpointsTask(FileStore files, int partition, Predicate<CheckpointFile> isObsolete)
    implements SlicedTask<Integer> {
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
