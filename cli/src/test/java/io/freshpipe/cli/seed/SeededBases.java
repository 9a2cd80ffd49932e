package io.freshpipe.cli.seed;

import io.freshpipe.bench.workload.KeySpace;
import io.freshpipe.bench.workload.Workload;
import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.serving.view.OfflineBases;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.server.disk.DataDirectory;
import io.freshpipe.server.disk.DiskFileStore;
import java.io.IOException;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Gives a benchmark the day-35 rows that {@link SeededFormatter} gives a node. */
public final class SeededBases {
  private SeededBases() {}

  /** Writes each view's base of each partition to {@code files}, under the workload's keys. */
  public static void copyBases(
      SeedTemplate template, Workload workload, FileStore files, int partitionCount)
      throws IOException {
    Catalog catalog = template.compileCatalog();
    Set<Integer> partitions =
        IntStream.range(0, partitionCount).boxed().collect(Collectors.toSet());
    try (DataDirectory source = template.openData()) {
      FileStore sourceFiles = new DiskFileStore(source, 0);
      for (KeySpace keys : workload.getKeySpaces()) {
        KeyMapping mapping = new KeyMapping(template, keys, catalog, partitionCount, partitions);
        for (ViewEntry view : catalog.views()) {
          int id = view.definition().id();
          for (int partition : partitions) {
            if (view.definition().entity().equals(keys.getEntity())) {
              OfflineBases.copyBase(
                  sourceFiles,
                  SeedTemplate.PARTITION,
                  id,
                  files,
                  partition,
                  id,
                  key -> mapping.mapKey(partition, key));
            }
          }
        }
      }
    }
  }
}
