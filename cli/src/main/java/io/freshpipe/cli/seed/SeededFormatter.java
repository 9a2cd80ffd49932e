package io.freshpipe.cli.seed;

import io.freshpipe.cli.cluster.LocalCluster;
import io.freshpipe.core.freshness.Watermark;
import io.freshpipe.server.StorageFormatter;
import io.freshpipe.server.config.NodeConfig;
import io.freshpipe.server.disk.DataDirectory;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** Formats nodes so that each of their partitions has a template's history and rows. */
public record SeededFormatter(SeedTemplate template) implements LocalCluster.Formatter {
  @Override
  public void formatNodes(List<NodeConfig> configs, int partitionCount) throws IOException {
    StorageFormatter formatter =
        new StorageFormatter(
            configs.getFirst(),
            partitionCount,
            template.compileCatalog(),
            new Watermark(
                template.recordCount(), template.history().endMillis(), Watermark.NO_PROOF));
    for (NodeConfig config : configs) {
      formatter.formatStorage(config);
      List<Integer> partitions =
          IntStream.range(0, partitionCount)
              .filter(
                  partition ->
                      formatter
                          .getMetadata()
                          .getPlacement(partition)
                          .target()
                          .contains(config.getNodeId()))
              .boxed()
              .toList();
      try (DataDirectory source = template.openData();
          DataDirectory target =
              DataDirectory.openDirectory(
                  config.dataDirectory(), config.clusterId(), config.getNodeId())) {
        ParallelTasks.runAll(partitions, partition -> linkSegments(source, target, partition));
      }
    }
  }

  private static void linkSegments(DataDirectory source, DataDirectory target, int partition)
      throws IOException {
    Path targetDirectory =
        Files.createDirectories(SeedTemplate.getHistoryDirectory(target, partition));
    try (DirectoryStream<Path> segments =
        Files.newDirectoryStream(
            SeedTemplate.getHistoryDirectory(source, SeedTemplate.PARTITION))) {
      for (Path segment : segments) {
        Files.createLink(targetDirectory.resolve(segment.getFileName()), segment);
      }
    }
  }
}
