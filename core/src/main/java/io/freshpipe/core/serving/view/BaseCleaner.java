package io.freshpipe.core.serving.view;

import io.freshpipe.core.base.runtime.TaskExecutor;
import io.freshpipe.core.log.partition.PartitionLog;
import io.freshpipe.core.storage.rowstore.BaseDirectory;

/**
 * Deletes one program's superseded bases in a partition. A restart discards the bases beyond the
 * log's durable commit index, so an older one stays until that index covers its successor.
 */
final class BaseCleaner {
  private final TaskExecutor executor;
  private final PartitionLog log;
  private final BaseDirectory directory;
  private final int programId;
  private long cleanedOffset;
  private boolean isFinished;
  private long pendingOffset;
  private long pendingIndex;

  BaseCleaner(TaskExecutor executor, PartitionLog log, BaseDirectory directory, int programId) {
    this.executor = executor;
    this.log = log;
    this.directory = directory;
    this.programId = programId;
  }

  /** Takes a step toward deleting the files that the base at {@code newestOffset} replaces. */
  void deleteOlderBases(long newestOffset) {
    // A lower offset means that the newer base was lost.
    cleanedOffset = Math.min(cleanedOffset, newestOffset);
    pendingOffset = Math.min(pendingOffset, newestOffset);
    if (pendingOffset == cleanedOffset && newestOffset <= log.getMark().getOffset()) {
      pendingOffset = newestOffset;
      pendingIndex = log.getMark().index();
    }
    if (pendingOffset > cleanedOffset && pendingIndex <= log.getGroup().getDurableCommitIndex()) {
      long offset = pendingOffset;
      cleanedOffset = offset;
      directory.submitDeletion(
          executor,
          file ->
              file.programId() == programId
                  && (file.isCheckpoint() ? file.offset() <= offset : file.offset() < offset));
    }
    isFinished = cleanedOffset == newestOffset;
  }

  /** Returns whether only a further base could give {@link #deleteOlderBases} work. */
  boolean isFinished() {
    return isFinished;
  }
}
