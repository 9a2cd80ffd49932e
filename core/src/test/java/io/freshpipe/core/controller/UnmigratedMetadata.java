package io.freshpipe.core.controller;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.protocol.catalog.Catalog;
import java.io.IOException;
import java.util.List;
import java.util.function.UnaryOperator;

/** Gives a stopped node the catalog of an earlier release. */
public final class UnmigratedMetadata {
  private UnmigratedMetadata() {}

  /** Keeps the version, so the node has this catalog until the cluster commits another. */
  public static void removeLegacyOrders(FileStore files) throws IOException {
    rewriteMetadata(
        files,
        MetadataCache.readFile(files).featureLevel(),
        catalog ->
            catalog.withStreams(
                catalog.streams().stream().map(stream -> stream.withLegacyOrder(null)).toList()));
  }

  /** Keeps the version. */
  public static void rewriteMetadata(
      FileStore files, int featureLevel, UnaryOperator<Catalog> catalogChange) throws IOException {
    ClusterMetadata metadata = MetadataCache.readFile(files);
    MetadataCache.writeFile(
        files,
        new ClusterMetadata(
            metadata.version(),
            metadata.clusterId(),
            metadata.nodes(),
            metadata.metadataPlacement(),
            metadata.partitions(),
            catalogChange.apply(metadata.catalog()),
            metadata.replayedEventCounts(),
            metadata.recentCommands(),
            featureLevel,
            metadata.history(),
            metadata.recordedStarts(),
            metadata.secondLevelTimeMillis(),
            metadata.split(),
            null,
            List.of()));
  }
}
