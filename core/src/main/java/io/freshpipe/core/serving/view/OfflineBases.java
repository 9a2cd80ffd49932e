package io.freshpipe.core.serving.view;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.NodeClock;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.core.storage.history.OfflineHistory;
import io.freshpipe.core.storage.history.SegmentRange;
import io.freshpipe.core.storage.rowstore.BaseDirectory;
import io.freshpipe.core.storage.rowstore.BaseRelabeler;
import io.freshpipe.core.storage.rowstore.LayeredRows;
import io.freshpipe.core.storage.rowstore.RowBase;
import io.freshpipe.core.storage.rowstore.RowMemory;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ViewDefinition;
import java.io.IOException;
import java.util.List;
import java.util.function.UnaryOperator;

/** Writes a partition's bases outside a node, on the calling thread. Thread-safe. */
public final class OfflineBases {
  private static final long MEMORY_LIMIT_BYTES = 256 << 20;

  /** No base is written before the last one, since no time passes. */
  static final NodeClock STOPPED_CLOCK =
      new NodeClock() {
        @Override
        public long getMonotonicNanos() {
          return 1;
        }

        @Override
        public long getWallMillis() {
          return 0;
        }
      };

  private OfflineBases() {}

  /** Folds all of a partition's segments as a replay does, into a base at their last offset. */
  public static void foldHistory(
      FileStore files, int partition, Catalog catalog, ViewDefinition definition, long evictionTime)
      throws IOException {
    ViewProgram program = ViewProgram.compile(definition, catalog);
    BaseDirectory directory = BaseDirectory.forReplica(files, partition);
    List<SegmentRange> ranges = OfflineHistory.listRanges(files, partition);
    BuildTask.Plan plan =
        new BuildTask.Plan(
            () -> {}, ranges, List.of(), evictionTime, 0, 0, /* endsWithBase= */ true);
    try (RowMemory memory = createMemory()) {
      RowBase empty = RowBase.createEmpty(directory, definition.id(), memory);
      ViewBuild build = new ViewBuild(new LayeredRows(program, empty), 0);
      SlicedTask.runToCompletion(
          new BuildTask(STOPPED_CLOCK, new ReplayJob(definition.id()), build, plan));
      SlicedTask.runToCompletion(
          directory.createDeletion(
              file -> file.programId() == definition.id() && file.offset() < build.getOffset()));
    }
  }

  /**
   * Copies a program's newest base, if there is one, to another partition.
   *
   * @param mapKey see {@link BaseRelabeler#writeCopy}
   */
  public static void copyBase(
      FileStore sourceFiles,
      int sourcePartition,
      int sourceProgramId,
      FileStore targetFiles,
      int targetPartition,
      int targetProgramId,
      UnaryOperator<byte[]> mapKey)
      throws IOException {
    BaseDirectory source = BaseDirectory.forReplica(sourceFiles, sourcePartition);
    BaseDirectory.Entry newest = BaseDirectory.findNewest(source.listFiles(), sourceProgramId);
    if (newest != null) {
      try (RowMemory memory = createMemory();
          RowBase base = RowBase.openFile(source, sourceProgramId, newest.offset(), memory)) {
        BaseRelabeler.writeCopy(
            base, BaseDirectory.forReplica(targetFiles, targetPartition), targetProgramId, mapKey);
      }
    }
  }

  private static RowMemory createMemory() {
    return new RowMemory(MEMORY_LIMIT_BYTES, Runtime.getRuntime().maxMemory());
  }
}
