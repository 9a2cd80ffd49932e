package io.freshpipe.core.rowstore;

import io.freshpipe.core.feature.RowState;
import io.freshpipe.core.feature.RowWorkspace;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The encoded updates that follow a base, in one backward-linked list for each key. An update node
 * never changes, so a task may read a chain from a head that it was given while the owner appends.
 *
 * <pre>
 * key node     int32 newest update node; int32 key length; int32 bytes of all updates;
 *              int32 newest update node in the cached row; key
 * update node  int32 previous update node, or 0; int32 length; updates
 * </pre>
 */
final class UpdateChains {
  static final int NO_NODE = RowIndex.NO_LOCATION;

  private static final long LINK = 0;
  private static final long LENGTH = 4;
  private static final long CHAIN_BYTES = 8;
  private static final long CACHED_HEAD = 12;
  private static final int KEY_HEADER_BYTES = 16;
  private static final int UPDATE_HEADER_BYTES = 8;

  private final RowMemory memory;
  private final PagedBuffer nodes;
  private final RowIndex index = new RowIndex();
  private byte[] keyBuffer = new byte[0];
  private long accountedPageBytes;
  private long accountedIndexBytes;
  private boolean isMerged;

  // Keeps the compiler from removing the loads of prefetchKeys.
  @SuppressWarnings("UnusedVariable")
  private long prefetchChecksum;

  /** A key, with its newest update node. */
  @SuppressWarnings("ArrayRecordComponent")
  record Chain(byte[] key, int head) {}

  /** Reads the updates of a chain in order, a chunk at a time. */
  static final class Reader {
    private static final int CHUNK_BYTES = 32 << 10;

    private @Nullable PagedBuffer source;
    private int[] unreadNodes = new int[0];
    private int unreadCount;
    private byte[] chunk = new byte[0];

    /** Selects the nodes from {@code head} back to, and excluding, {@code previousHead}. */
    void selectNodes(UpdateChains chains, int head, int previousHead) {
      source = chains.nodes;
      unreadCount = 0;
      for (int node = head; node > previousHead; node = chains.nodes.getInt(node + LINK)) {
        if (unreadCount == unreadNodes.length) {
          unreadNodes = Arrays.copyOf(unreadNodes, 2 * unreadCount + 16);
        }
        unreadNodes[unreadCount++] = node;
      }
    }

    /** Copies further updates to the start of {@link #getChunk}, and returns their size, or 0. */
    int readChunk() {
      int size = 0;
      while (source != null && unreadCount > 0 && size < CHUNK_BYTES) {
        long node = unreadNodes[--unreadCount];
        int length = source.getInt(node + LENGTH);
        if (chunk.length < size + length) {
          chunk = Arrays.copyOf(chunk, 2 * size + length + 256);
        }
        source.readBytes(node + UPDATE_HEADER_BYTES, chunk, size, length);
        size += length;
      }
      return size;
    }

    byte[] getChunk() {
      return chunk;
    }

    /** Folds the next chunk into {@code row}, and returns whether more is left. */
    boolean foldChunk(RowState row, RowWorkspace workspace) {
      int size = readChunk();
      workspace.addUpdates(row, chunk, 0, size);
      return unreadCount > 0;
    }
  }

  UpdateChains(RowMemory memory) {
    this.memory = memory;
    nodes = new PagedBuffer(memory);
  }

  /** Loads index slots, then key nodes, in short loops whose cache misses overlap. */
  void prefetchKeys(int[] hashes, int count) {
    long checksum = 0;
    for (int i = 0; i < count; i++) {
      checksum += index.loadFirstSlot(hashes[i]);
    }
    for (int i = 0; i < count; i++) {
      checksum += getHead(index.findLocation(hashes[i], 0));
    }
    prefetchChecksum = checksum;
  }

  /** Appends the first {@code length} bytes of {@code array} to a key's chain. */
  void appendUpdates(byte[] key, int keyLength, byte[] array, int length) {
    appendUpdates(RowTable.hashKey(key, 0, keyLength), key, 0, keyLength, array, 0, length);
  }

  /** Appends to a key's chain, and returns the bytes of all its updates. */
  int appendUpdates(
      int hash, byte[] keyArray, int keyStart, int keyLength, byte[] array, int start, int length) {
    int keyNode = findKeyNode(hash, keyArray, keyStart, keyLength);
    if (keyNode == NO_NODE) {
      keyNode = addNode(NO_NODE, KEY_HEADER_BYTES, keyArray, keyStart, keyLength);
      nodes.setInt(keyNode + CHAIN_BYTES, 0);
      nodes.setInt(keyNode + CACHED_HEAD, NO_NODE);
      index.addLocation(hash, keyNode);
    }
    nodes.setInt(
        keyNode + LINK, addNode(getHead(keyNode), UPDATE_HEADER_BYTES, array, start, length));
    nodes.setInt(keyNode + CHAIN_BYTES, getChainBytes(keyNode) + length);
    if (nodes.getCapacity() != accountedPageBytes) {
      updateAccounting(nodes.getCapacity(), index.getHeapBytes());
    }
    return getChainBytes(keyNode);
  }

  /** Returns the node of {@code key}, or {@link #NO_NODE}, which stands for an empty chain. */
  int findKeyNode(int hash, byte[] key) {
    return findKeyNode(hash, key, 0, key.length);
  }

  int getHead(int keyNode) {
    return keyNode == NO_NODE ? NO_NODE : nodes.getInt(keyNode + LINK);
  }

  int getChainBytes(int keyNode) {
    return keyNode == NO_NODE ? 0 : nodes.getInt(keyNode + CHAIN_BYTES);
  }

  /** Returns the newest node that the key's cached row has, if there is such a row. */
  int getCachedHead(int keyNode) {
    return keyNode == NO_NODE ? NO_NODE : nodes.getInt(keyNode + CACHED_HEAD);
  }

  void setCachedHead(int keyNode, int node) {
    if (keyNode != NO_NODE) {
      nodes.setInt(keyNode + CACHED_HEAD, node);
    }
  }

  /** Stops counting the memory in {@link RowMemory#getChainBytes}. */
  void markMerged() {
    memory.addChainBytes(-getMemoryBytes());
    isMerged = true;
  }

  /** Folds all updates of a chain into {@code row}. */
  void foldChain(int keyNode, RowState row, RowWorkspace workspace) {
    if (keyNode != NO_NODE) {
      Reader reader = new Reader();
      reader.selectNodes(this, getHead(keyNode), NO_NODE);
      boolean hasMore = true;
      while (hasMore) {
        hasMore = reader.foldChunk(row, workspace);
      }
    }
  }

  /** Returns all chains in key order. Any thread may call it once nothing is appended any more. */
  List<Chain> listSortedChains() {
    List<Chain> chains = new ArrayList<>(index.getSize());
    index.forEachLocation(
        keyNode -> {
          byte[] key = new byte[nodes.getInt(keyNode + LENGTH)];
          nodes.readBytes((long) keyNode + KEY_HEADER_BYTES, key, 0, key.length);
          chains.add(new Chain(key, getHead(keyNode)));
        });
    chains.sort((first, second) -> Arrays.compareUnsigned(first.key(), second.key()));
    return chains;
  }

  long getMemoryBytes() {
    return accountedPageBytes + accountedIndexBytes;
  }

  /** Adds a reference, which needs a {@link #release} of its own. */
  UpdateChains retain() {
    nodes.retain();
    return this;
  }

  void release() {
    if (nodes.release()) {
      updateAccounting(0, 0);
    }
  }

  private int findKeyNode(int hash, byte[] array, int keyStart, int keyLength) {
    for (int matchIndex = 0; ; matchIndex++) {
      int keyNode = index.findLocation(hash, matchIndex);
      if (keyNode == NO_NODE || hasKey(keyNode, array, keyStart, keyLength)) {
        return keyNode;
      }
    }
  }

  private boolean hasKey(long keyNode, byte[] array, int keyStart, int keyLength) {
    if (nodes.getInt(keyNode + LENGTH) != keyLength) {
      return false;
    }
    if (keyBuffer.length < keyLength) {
      keyBuffer = new byte[keyLength];
    }
    nodes.readBytes(keyNode + KEY_HEADER_BYTES, keyBuffer, 0, keyLength);
    return Arrays.equals(keyBuffer, 0, keyLength, array, keyStart, keyStart + keyLength);
  }

  private int addNode(int link, int headerBytes, byte[] array, int start, int length) {
    if (nodes.getSize() == NO_NODE) {
      nodes.allocateBytes(Integer.BYTES);
    }
    long node = nodes.allocateBytes((headerBytes + length + Integer.BYTES - 1) & -Integer.BYTES);
    nodes.setInt(node + LINK, link);
    nodes.setInt(node + LENGTH, length);
    nodes.writeBytes(node + headerBytes, array, start, length);
    return Math.toIntExact(node);
  }

  private void updateAccounting(long pageBytes, long indexBytes) {
    memory.addChainBytes(isMerged ? 0 : pageBytes + indexBytes - getMemoryBytes());
    memory.addIndexBytes(indexBytes - accountedIndexBytes);
    accountedPageBytes = pageBytes;
    accountedIndexBytes = indexBytes;
  }
}
