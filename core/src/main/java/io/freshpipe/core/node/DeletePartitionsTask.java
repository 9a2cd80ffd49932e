package io.freshpipe.core.node;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.storage.history.PartitionHistory;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Deletes all files of some partitions, one partition in each slice. */
final class DeletePartitionsTask implements SlicedTask<Boolean> {
  private final FileStore files;
  private final ArrayDeque<Integer> partitions;

  DeletePartitionsTask(FileStore files, List<Integer> partitions) {
    this.files = files;
    this.partitions = new ArrayDeque<>(partitions);
  }

  @Override
  public @Nullable Boolean runSlice() throws IOException {
    if (partitions.isEmpty()) {
      return true;
    }
    files.deletePath(PartitionHistory.getPartitionPath(partitions.removeFirst()));
    return null;
  }
}
