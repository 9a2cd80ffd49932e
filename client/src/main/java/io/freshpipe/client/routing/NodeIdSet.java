package io.freshpipe.client.routing;

import java.util.Arrays;

/** A few node ids. Each batch and read has several such sets, and a hash set takes 170 bytes. */
final class NodeIdSet {
  private static final int[] NO_IDS = {};

  private int[] nodeIds = NO_IDS;
  private int size;

  void add(int nodeId) {
    if (!contains(nodeId)) {
      if (size == nodeIds.length) {
        nodeIds = Arrays.copyOf(nodeIds, size + 3);
      }
      nodeIds[size++] = nodeId;
    }
  }

  void remove(int nodeId) {
    int index = findIndex(nodeId);
    if (index >= 0) {
      nodeIds[index] = nodeIds[--size];
    }
  }

  boolean contains(int nodeId) {
    return findIndex(nodeId) >= 0;
  }

  int size() {
    return size;
  }

  boolean isEmpty() {
    return size == 0;
  }

  void clear() {
    size = 0;
  }

  private int findIndex(int nodeId) {
    int index = size - 1;
    while (index >= 0 && nodeIds[index] != nodeId) {
      index--;
    }
    return index;
  }
}
