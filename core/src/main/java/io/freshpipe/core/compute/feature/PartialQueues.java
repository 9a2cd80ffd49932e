package io.freshpipe.core.compute.feature;

import java.util.Arrays;

/**
 * For each key, a queue of nodes that have the cells of a bucket. Nodes lie in the order of their
 * creation, so a scan in key order reads them sequentially. The fields describe the node that the
 * last call selected.
 */
final class PartialQueues {
  private static final int PAGE_NODE_COUNT = 256;
  private static final int NO_NODE = 0;
  // A key's elements of keyNodes: the ends of its queue, and the two nodes that take updates.
  private static final int FIRST = 0;
  private static final int LAST = 1;
  private static final int NEWEST = 2;
  private static final int LATE = 3;
  private static final int KEY_STRIDE = 4;

  BucketPage page;
  int base;
  // A node's last cell is the number of the next node.
  private final int stride;
  private BucketPage[] pages;
  private int[] keyNodes = new int[0];
  private int nodeCount = NO_NODE + 1;

  PartialQueues(int cellCount) {
    stride = cellCount + 1;
    page = createPage();
    pages = new BucketPage[] {page};
  }

  /** Selects a node of {@code bucket}, which is new unless the key has just used the bucket. */
  void openNode(int keyId, long bucket) {
    int index = reserveKey(keyId);
    int newestNode = keyNodes[index + NEWEST];
    selectNode(newestNode);
    if (newestNode == NO_NODE || page.cells[base] < bucket) {
      keyNodes[index + NEWEST] = appendNode(keyId, bucket);
    } else if (page.cells[base] > bucket) {
      int lateNode = keyNodes[index + LATE];
      selectNode(lateNode);
      if (lateNode == NO_NODE || page.cells[base] != bucket) {
        keyNodes[index + LATE] = appendNode(keyId, bucket);
      }
    }
  }

  /** Selects a new node, whose cells after {@code bucket} are 0, and returns its number. */
  int appendNode(int keyId, long bucket) {
    int node = nodeCount++;
    if (node % PAGE_NODE_COUNT == 0) {
      if (node / PAGE_NODE_COUNT == pages.length) {
        pages = Arrays.copyOf(pages, 2 * pages.length);
      }
      pages[node / PAGE_NODE_COUNT] = createPage();
    }
    int index = reserveKey(keyId);
    if (keyNodes[index + FIRST] == NO_NODE) {
      keyNodes[index + FIRST] = node;
    } else {
      selectNode(keyNodes[index + LAST]);
      page.cells[base + stride - 1] = node;
    }
    keyNodes[index + LAST] = node;
    selectNode(node);
    page.cells[base] = bucket;
    return node;
  }

  /** Selects and removes the key's first node, if it has one. No node may be added afterwards. */
  boolean pollNode(int keyId) {
    int index = reserveKey(keyId);
    if (keyNodes[index + FIRST] == NO_NODE) {
      return false;
    }
    selectNode(keyNodes[index + FIRST]);
    keyNodes[index + FIRST] = (int) page.cells[base + stride - 1];
    return true;
  }

  long getHeapBytes() {
    return (long) nodeCount * stride * Long.BYTES + (long) keyNodes.length * Integer.BYTES;
  }

  private int reserveKey(int keyId) {
    int index = keyId * KEY_STRIDE;
    if (index >= keyNodes.length) {
      keyNodes = Arrays.copyOf(keyNodes, (keyId + keyId / 2 + 1) * KEY_STRIDE);
    }
    return index;
  }

  private void selectNode(int node) {
    page = pages[node / PAGE_NODE_COUNT];
    base = node % PAGE_NODE_COUNT * stride;
  }

  private BucketPage createPage() {
    BucketPage created = new BucketPage(stride, false);
    created.ensureCapacity(PAGE_NODE_COUNT * stride);
    return created;
  }
}
