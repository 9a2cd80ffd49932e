package io.freshpipe.bench.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/** Controls the node processes of a local cluster. Node ids start at 1. */
public interface NodeControl {
  int getNodeCount() throws IOException;

  /** Returns the node's process if it is running or paused. */
  Optional<ProcessHandle> findProcess(int nodeId) throws IOException;

  String getHttpUrl(int nodeId) throws IOException;

  Path getDataDirectory(int nodeId) throws IOException;

  /** Starts a sidecar that ends with the cluster, and returns its URL. */
  String startSidecar();

  void killNode(int nodeId) throws IOException;

  /** Starts a node, and returns when {@code /readyz} succeeds. */
  void startNode(int nodeId) throws IOException;

  void pauseNode(int nodeId) throws IOException;

  void resumeNode(int nodeId) throws IOException;
}
