package io.freshpipe.server.security;

import io.freshpipe.core.runtime.FileStore;
import java.io.IOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Every node that a tokens file has ever revoked. Each is stored as the name of an empty file. */
final class RevokedNodes {
  private static final String DIRECTORY = "revoked-nodes";

  private final FileStore files;
  private final Set<Integer> nodeIds = ConcurrentHashMap.newKeySet();
  private final Set<Integer> storedNodeIds = new HashSet<>();

  RevokedNodes(FileStore files) throws IOException {
    this.files = files;
    files.listFiles(DIRECTORY).stream()
        .map(file -> file.name().substring(DIRECTORY.length() + 1))
        .filter(name -> name.matches("\\d{1,10}"))
        .map(Integer::parseInt)
        .forEach(storedNodeIds::add);
    nodeIds.addAll(storedNodeIds);
  }

  boolean containsNode(int nodeId) {
    return nodeIds.contains(nodeId);
  }

  void addNodes(Collection<Integer> addedIds) {
    nodeIds.addAll(addedIds);
  }

  /** Stores the nodes that are only in memory. One thread calls this. */
  void storeNodes() throws IOException {
    for (int nodeId : nodeIds) {
      if (!storedNodeIds.contains(nodeId)) {
        try (FileStore.Writer marker = files.createFile(DIRECTORY + "/" + nodeId)) {
          marker.publish();
        }
        storedNodeIds.add(nodeId);
      }
    }
  }
}
