package io.freshpipe.cli.seed;

import io.freshpipe.bench.workload.KeySpace;
import io.freshpipe.bench.workload.SeededKeys;
import io.freshpipe.bench.workload.SeededReplays;
import io.freshpipe.bench.workload.Workload;
import io.freshpipe.cli.cluster.LocalCluster;
import io.freshpipe.core.base.freshness.Watermark;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.NodeRole;
import io.freshpipe.core.serving.view.OfflineBases;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewState;
import io.freshpipe.server.StorageFormatter;
import io.freshpipe.server.config.NodeConfig;
import io.freshpipe.server.disk.DataDirectory;
import io.freshpipe.server.disk.DiskFileStore;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Formats nodes so that each of their partitions has a template's history and rows. */
public record SeededFormatter(SeedTemplate template, SeededReplays replays)
    implements LocalCluster.Formatter {

  @Override
  public void formatNodes(List<NodeConfig> configs, int partitionCount) throws IOException {
    Workload workload =
        template.createWorkload(
            (int)
                configs.getFirst().foundingNodes().stream()
                    .filter(node -> node.role() == NodeRole.REPLICA)
                    .count());
    int[] weights =
        SeededWeights.estimateWeights(workload, template.compileCatalog(), partitionCount);
    StorageFormatter formatter =
        new StorageFormatter(
            configs.getFirst(),
            partitionCount,
            createCatalog(),
            new Watermark(
                template.recordCount(), template.history().endMillis(), Watermark.NO_PROOF),
            partition -> weights[partition]);
    ClusterMetadata metadata = formatter.getMetadata();
    Set<Integer> partitions =
        configs.stream()
            .flatMap(config -> listPartitions(metadata, config).stream())
            .collect(Collectors.toSet());
    Map<String, KeyMapping> mappings = new HashMap<>();
    for (KeySpace keySpace : workload.getKeySpaces()) {
      mappings.put(
          keySpace.getEntity(),
          new KeyMapping(template, keySpace, metadata.catalog(), partitionCount, partitions));
    }
    for (NodeConfig config : configs) {
      formatter.formatStorage(config);
      copyTemplate(config, metadata, mappings);
    }
  }

  /** The seeded versions are READY, so that the nodes start as they would after a full stop. */
  private Catalog createCatalog() {
    Catalog catalog =
        replays.percents().isEmpty()
            ? template.compileCatalog()
            : template.compileCatalogWithReplays();
    return catalog.withViews(
        catalog.views().stream()
            .map(view -> view.active() ? view.withState(ViewState.READY, null) : view)
            .toList());
  }

  private static List<Integer> listPartitions(ClusterMetadata metadata, NodeConfig config) {
    return IntStream.range(0, metadata.getPartitionCount())
        .filter(partition -> metadata.getPlacement(partition).target().contains(config.getNodeId()))
        .boxed()
        .toList();
  }

  private void copyTemplate(
      NodeConfig config, ClusterMetadata metadata, Map<String, KeyMapping> mappings)
      throws IOException {
    try (DataDirectory source = template.openData();
        DataDirectory target =
            DataDirectory.openDirectory(
                config.dataDirectory(), config.clusterId(), config.getNodeId())) {
      DiskFileStore sourceFiles = new DiskFileStore(source, 0);
      DiskFileStore targetFiles = new DiskFileStore(target, 0);
      ParallelTasks.runAll(
          listPartitions(metadata, config),
          partition -> {
            linkSegments(source, target, partition);
            for (ViewEntry view : metadata.catalog().views()) {
              if (!replays.hasLiveKeys(
                  template.file(),
                  view.definition().name(),
                  view.definition().version(),
                  partition,
                  metadata.getPartitionCount())) {
                continue;
              }
              ViewEntry seeded =
                  Objects.requireNonNull(
                      metadata
                          .catalog()
                          .findView(view.definition().name(), SeededKeys.SEEDED_VERSION));
              KeyMapping mapping = Objects.requireNonNull(mappings.get(view.definition().entity()));
              OfflineBases.copyBase(
                  sourceFiles,
                  SeedTemplate.PARTITION,
                  seeded.definition().id(),
                  targetFiles,
                  partition,
                  view.definition().id(),
                  key -> mapping.mapKey(partition, key));
            }
          });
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
