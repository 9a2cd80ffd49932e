package io.freshpipe.server.security;

import io.freshpipe.core.base.runtime.FileStore;
import java.io.IOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Every node that a tokens file has ever revoked. Each is stored as the name of an empty file. */
public final class RevokedNodes {
  private static final String DIRECTORY = "revoked-nodes";
  private static final String RESTORE_DIRECTORY = "revoked-at-restore";

  private final FileStore files;
  private final Set<Integer> nodeIds = ConcurrentHashMap.newKeySet();
  private final Set<Integer> storedNodeIds = new HashSet<>();

  RevokedNodes(FileStore files) throws IOException {
    this.files = files;
    storedNodeIds.addAll(readNodeIds(files, DIRECTORY));
    nodeIds.addAll(storedNodeIds);
  }

  /** Revokes the nodes of {@code tokens} in a restored cold copy, before the node's first start. */
  public static void storeAtRestore(FileStore files, TokenFile tokens) throws IOException {
    RevokedNodes revoked = new RevokedNodes(files);
    revoked.addNodes(tokens.revokedNodeIds());
    revoked.storeNodes();
    for (int nodeId : revoked.nodeIds) {
      createMarker(files, RESTORE_DIRECTORY, nodeId);
    }
  }

  /** Returns the nodes that {@link #storeAtRestore} has revoked. */
  public static Set<Integer> readRevokedAtRestore(FileStore files) throws IOException {
    return readNodeIds(files, RESTORE_DIRECTORY);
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
        createMarker(files, DIRECTORY, nodeId);
        storedNodeIds.add(nodeId);
      }
    }
  }

  private static Set<Integer> readNodeIds(FileStore files, String directory) throws IOException {
    return files.listFiles(directory).stream()
        .map(file -> file.name().substring(directory.length() + 1))
        .filter(name -> name.matches("\\d{1,10}"))
        .map(Integer::parseInt)
        .collect(Collectors.toUnmodifiableSet());
  }

  private static void createMarker(FileStore files, String directory, int nodeId)
      throws IOException {
    try (FileStore.Writer marker = files.createFile(directory + "/" + nodeId)) {
      marker.publish();
    }
  }
}
