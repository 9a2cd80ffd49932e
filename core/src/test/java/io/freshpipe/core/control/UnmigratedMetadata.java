package io.freshpipe.core.control;

import io.freshpipe.core.runtime.FileStore;
import io.freshpipe.protocol.catalog.Catalog;
import java.io.IOException;

/** Gives a stopped node the catalog with which it first starts after an upgrade to 0.3.0. */
public final class UnmigratedMetadata {
  private UnmigratedMetadata() {}

  /** Keeps the version, so the node has this catalog until the cluster commits another. */
  public static void removeLegacyOrders(FileStore files) throws IOException {
    ClusterMetadata metadata = MetadataCache.readFile(files);
    Catalog catalog = metadata.catalog();
    MetadataCache.writeFile(
        files,
        new ClusterMetadata(
            metadata.version(),
            metadata.clusterId(),
            metadata.nodes(),
            metadata.metadataPlacement(),
            metadata.partitions(),
            catalog.withStreams(
                catalog.streams().stream().map(stream -> stream.withLegacyOrder(null)).toList()),
            metadata.replayedEventCounts(),
            metadata.recentCommands(),
            metadata.featureLevel(),
            metadata.history(),
            metadata.recordedStarts(),
            metadata.secondLevelTimeMillis(),
            metadata.split(),
            null));
  }
}
