package io.freshpipe.server;

import io.freshpipe.server.config.ConfigException;
import io.freshpipe.server.config.NodeConfig;
import java.io.IOException;

/** Creates a founding node's storage. This is the only way in which a cluster comes to exist. */
public final class StorageFormatter {
  private static final int MAX_PARTITION_COUNT = 65_536;

  private StorageFormatter() {}

  public static void checkPartitionCount(int partitionCount) {
    if (partitionCount < 1 || partitionCount > MAX_PARTITION_COUNT) {
      throw new ConfigException(
          "--partitions must be from 1 to " + MAX_PARTITION_COUNT + ", but is " + partitionCount);
    }
  }

  /** Formats the data directory of {@code config}, which must be empty or absent. */
  public static void formatStorage(NodeConfig config, int partitionCount) throws IOException {
    checkPartitionCount(partitionCount);
    throw new IOException(
        "cannot format " + config.dataDirectory() + ": the node is not wired yet");
  }
}
