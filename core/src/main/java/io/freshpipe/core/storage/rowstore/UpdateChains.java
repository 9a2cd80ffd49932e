package io.freshpipe.core.storage.rowstore;

import io.freshpipe.core.compute.feature.RowState;
import io.freshpipe.core.compute.feature.RowWorkspace;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The encoded updates that follow a base, in one backward-linked list for each key. A node has
 * space for further updates, so a long chain takes few cache misses. Written bytes never change, so
 * a task may read a {@link Range} while the owner appends.
 *
 * <pre>
 * key node     int32 newest update node; int32 key length; int32 bytes of all updates;
 *              int32 bytes that the cached row has; int32 start and end of the free space; key
 * update node  int32 previous update node, or 0; int32 bytes of the previous nodes; updates
 * </pre>
 */
final class UpdateChains {
  /** A {@link Chain} with the longest key of an event. */
  private static final int MAX_LISTED_CHAIN_BYTES = 1024 + 96;

  static final int NO_NODE = RowIndex.NO_LOCATION;

  private static final long HEAD = 0;
  private static final long KEY_LENGTH = 4;
  private static final long CHAIN_BYTES = 8;
  private static final long CACHED_BYTES = 12;
  private static final long FREE_START = 16;
  private static final long FREE_END = 20;
  private static final int KEY_HEADER_BYTES = 24;

  private static final long PREVIOUS_NODE = 0;
  private static final long PREVIOUS_BYTES = 4;
  private static final int UPDATE_HEADER_BYTES = 8;

  /** A new node's free space is its chain's size, up to this. */
  private static final int MAX_FREE_BYTES = 1 << 10;

  private static final int PREFETCHED_NODE_COUNT = 5;

  private final RowMemory memory;
  private final PagedBuffer nodes;
  private final RowIndex index = new RowIndex();

  private long accountedPageBytes;
  private long accountedIndexBytes;
  private boolean isMerged;

  // Keeps the compiler from removing the loads of prefetchChains.
  @SuppressWarnings("UnusedVariable")
  private long prefetchChecksum;

  /**
   * The bytes of one chain from {@code startByte} to {@code endByte - 1}, which are whole updates.
   *
   * @param head the node that has the last byte, or a later one
   */
  record Range(UpdateChains chains, int head, int startByte, int endByte) {
    int getByteCount() {
      return endByte - startByte;
    }

    /** Copies all bytes to {@code array}, from {@code start} on. */
    void copyTo(byte[] array, int start) {
      PagedBuffer nodes = chains.nodes;
      int node = head;
      for (int nodeEnd = endByte; nodeEnd > startByte; ) {
        long header = nodes.getAddress(node);
        int previousBytes = nodes.getIntAt(header + PREVIOUS_BYTES);
        int nodeStart = Math.clamp(previousBytes, startByte, nodeEnd);
        long position = (long) node + UPDATE_HEADER_BYTES + nodeStart - previousBytes;
        nodes.readBytes(position, array, start + nodeStart - startByte, nodeEnd - nodeStart);
        nodeEnd = nodeStart;
        node = nodes.getIntAt(header + PREVIOUS_NODE);
      }
    }

    void foldInto(RowState row, RowWorkspace workspace) {
      if (getByteCount() > 0) {
        Reader reader = new Reader();
        reader.selectRange(this);
        boolean hasMore = true;
        while (hasMore) {
          hasMore = reader.foldChunk(row, workspace);
        }
      }
    }
  }

  /** The first {@code endByte} bytes of a key's chain, which are whole updates. */
  record Prefix(UpdateChains chains, int keyNode, int endByte) {
    Range getRange(int startByte) {
      return new Range(chains, chains.getHead(keyNode), startByte, endByte);
    }

    int getCachedBytes() {
      return chains.getCachedBytes(keyNode);
    }

    void markCached() {
      chains.setCachedBytes(keyNode, endByte);
    }
  }

  /** A key, with all of its updates. */
  @SuppressWarnings("ArrayRecordComponent")
  record Chain(byte[] key, Range updates) {}

  /** Reads the updates of a chain in order, a chunk at a time. */
  static final class Reader {
    private static final int CHUNK_BYTES = 16 << 10;

    private @Nullable PagedBuffer source;
    // The position and the length of each node's unread bytes, newest first.
    private int[] extents = new int[8];
    private int extentLimit;
    private int unreadBytes;
    private byte[] chunk = new byte[0];

    void selectRange(Range range) {
      PagedBuffer nodes = range.chains().nodes;
      source = nodes;
      extentLimit = 0;
      unreadBytes = range.getByteCount();
      int node = range.head();
      for (int endByte = range.endByte(); endByte > range.startByte(); ) {
        if (extentLimit == extents.length) {
          extents = Arrays.copyOf(extents, 2 * extentLimit);
        }
        long header = nodes.getAddress(node);
        int previousBytes = nodes.getIntAt(header + PREVIOUS_BYTES);
        int startByte = Math.max(previousBytes, range.startByte());
        if (startByte < endByte) {
          extents[extentLimit++] = node + UPDATE_HEADER_BYTES + startByte - previousBytes;
          extents[extentLimit++] = endByte - startByte;
          endByte = startByte;
        }
        node = nodes.getIntAt(header + PREVIOUS_NODE);
      }
    }

    /** Copies further updates to the start of {@link #getChunk}, and returns their size, or 0. */
    int readChunk() {
      int size = 0;
      while (source != null && extentLimit > 0 && size < CHUNK_BYTES) {
        int length = extents[--extentLimit];
        if (chunk.length < size + length) {
          chunk =
              Arrays.copyOf(chunk, Math.max(size + length, Math.min(unreadBytes, 2 * CHUNK_BYTES)));
        }
        source.readBytes(extents[--extentLimit], chunk, size, length);
        size += length;
      }
      unreadBytes -= size;
      return size;
    }

    byte[] getChunk() {
      return chunk;
    }

    /** Folds the next chunk into {@code row}, and returns whether more is left. */
    boolean foldChunk(RowState row, RowWorkspace workspace) {
      int size = readChunk();
      workspace.addUpdates(row, chunk, 0, size);
      return unreadBytes > 0;
    }
  }

  UpdateChains(RowMemory memory) {
    this.memory = memory;
    nodes = new PagedBuffer(memory);
  }

  /** Returns a value whose load brings a key's index slot into the CPU's cache. */
  long prefetchSlot(int hash) {
    return index.loadFirstSlot(hash);
  }

  /** Returns the address of the node that a key with {@code hash} probably has, or 0. */
  long findKeyAddress(int hash) {
    int keyNode = index.findLocation(hash, 0);
    return keyNode == NO_NODE ? 0 : nodes.getAddress(keyNode);
  }

  /** Returns a value whose load brings the node that a key probably has into the CPU's cache. */
  long prefetchKeyNode(int hash) {
    long address = findKeyAddress(hash);
    return address == 0 ? 0 : nodes.getIntAt(address);
  }

  /** Returns the address of a chain's last byte, given a result of {@link #findKeyAddress}. */
  long findEndAddress(long keyAddress) {
    return nodes.getAddress(nodes.getIntAt(keyAddress + FREE_START) - 1);
  }

  /** Appends the first {@code length} bytes of {@code array} to a key's chain. */
  void appendUpdates(byte[] key, int keyLength, byte[] array, int length) {
    appendUpdates(
        openKeyNode(RowTable.hashKey(key, 0, keyLength), key, 0, keyLength), array, 0, length);
  }

  /** Returns the node of a key, which it adds if there is none. */
  int openKeyNode(int hash, byte[] keyArray, int keyStart, int keyLength) {
    int keyNode = findKeyNode(hash, keyArray, keyStart, keyLength);
    if (keyNode == NO_NODE) {
      keyNode = addKeyNode(keyArray, keyStart, keyLength);
      index.addLocation(hash, keyNode);
    }

    return keyNode;
  }

  /** Appends to a key's chain, and returns the bytes of all its updates. */
  int appendUpdates(int keyNode, byte[] array, int start, int length) {
    long header = nodes.getAddress(keyNode);
    int position = nodes.getIntAt(header + FREE_START);
    if (length > nodes.getIntAt(header + FREE_END) - position) {
      position = addUpdateNode(header, length) + UPDATE_HEADER_BYTES;
    }
    nodes.writeBytes(position, array, start, length);
    int chainBytes = nodes.getIntAt(header + CHAIN_BYTES) + length;
    nodes.setIntAt(header + FREE_START, position + length);
    nodes.setIntAt(header + CHAIN_BYTES, chainBytes);
    if (nodes.getCapacity() != accountedPageBytes) {
      updateAccounting(nodes.getCapacity(), index.getHeapBytes());
    }
    return chainBytes;
  }

  /** Returns the node of {@code key}, or {@link #NO_NODE}, which stands for an empty chain. */
  int findKeyNode(int hash, byte[] key) {
    return findKeyNode(hash, key, 0, key.length);
  }

  /** Returns a chain's updates from {@code startByte} on. */
  Range getRange(int keyNode, int startByte) {
    return new Range(this, getHead(keyNode), startByte, getChainBytes(keyNode));
  }

  private int getHead(int keyNode) {
    return keyNode == NO_NODE ? NO_NODE : nodes.getInt(keyNode + HEAD);
  }

  int getChainBytes(int keyNode) {
    return keyNode == NO_NODE ? 0 : nodes.getInt(keyNode + CHAIN_BYTES);
  }

  /** Returns the bytes that the key's cached row has, if there is such a row. */
  int getCachedBytes(int keyNode) {
    return keyNode == NO_NODE ? 0 : nodes.getInt(keyNode + CACHED_BYTES);
  }

  void setCachedBytes(int keyNode, int byteCount) {
    if (keyNode != NO_NODE) {
      nodes.setInt(keyNode + CACHED_BYTES, byteCount);
    }
  }

  /** Stops counting the memory in {@link RowMemory#getChainBytes}. */
  void markMerged() {
    memory.addChainBytes(-getMemoryBytes());
    isMerged = true;
  }

  /** Returns all chains in key order. Any thread may call it once nothing is appended any more. */
  List<Chain> listSortedChains() {
    IntStream.Builder keyNodes = IntStream.builder();
    index.forEachLocation(keyNodes);
    List<Chain> chains = new ArrayList<>(index.getSize());
    // In the order of their positions, the nodes are read sequentially.
    for (int keyNode : keyNodes.build().sorted().toArray()) {
      byte[] key = new byte[nodes.getInt(keyNode + KEY_LENGTH)];
      nodes.readBytes((long) keyNode + KEY_HEADER_BYTES, key, 0, key.length);
      chains.add(new Chain(key, getRange(keyNode, 0)));
    }
    return KeyBytes.sortByKey(chains, Chain::key);
  }

  /**
   * Loads the newest nodes of {@code chains} into the CPU's cache, so that their misses overlap.
   */
  void prefetchChains(List<Chain> chains) {
    long[] addresses = new long[chains.size()];
    int count = addresses.length;
    Arrays.setAll(addresses, i -> nodes.getAddress(chains.get(i).updates().head()));
    for (int depth = 0; depth < PREFETCHED_NODE_COUNT && count > 0; depth++) {
      prefetchChecksum =
          memory.getPool().prefetchAddresses(addresses, count, PagePool.CACHE_LINE_BYTES);
      int previousCount = count;
      count = 0;
      for (int i = 0; i < previousCount; i++) {
        int node = nodes.getIntAt(addresses[i] + PREVIOUS_NODE);
        addresses[count] = nodes.getAddress(node);
        count += node == NO_NODE ? 0 : 1;
      }
    }
  }

  /** Estimates the heap of {@link #listSortedChains}. */
  long estimateListBytes() {
    return Math.min(2 * getMemoryBytes(), (long) index.getSize() * MAX_LISTED_CHAIN_BYTES);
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
    return nodes.getInt(keyNode + KEY_LENGTH) == keyLength
        && nodes.compareBytes(keyNode + KEY_HEADER_BYTES, array, keyStart, keyLength) == 0;
  }

  private int addKeyNode(byte[] array, int keyStart, int keyLength) {
    int keyNode = allocateNode(KEY_HEADER_BYTES + keyLength);
    long header = nodes.getAddress(keyNode);
    for (int field = 0; field < KEY_HEADER_BYTES; field += Integer.BYTES) {
      nodes.setIntAt(header + field, field == KEY_LENGTH ? keyLength : 0);
    }
    nodes.writeBytes((long) keyNode + KEY_HEADER_BYTES, array, keyStart, keyLength);
    return keyNode;
  }

  private int addUpdateNode(long keyHeader, int length) {
    int chainBytes = nodes.getIntAt(keyHeader + CHAIN_BYTES);
    int freeBytes = Math.min(chainBytes, MAX_FREE_BYTES);
    int nodeBytes = UPDATE_HEADER_BYTES + length + (freeBytes < length ? 0 : freeBytes);
    int node = allocateNode(nodeBytes);
    long header = nodes.getAddress(node);
    nodes.setIntAt(header + PREVIOUS_NODE, nodes.getIntAt(keyHeader + HEAD));
    nodes.setIntAt(header + PREVIOUS_BYTES, chainBytes);
    nodes.setIntAt(keyHeader + HEAD, node);
    nodes.setIntAt(keyHeader + FREE_END, node + nodeBytes);
    return node;
  }

  /** Allocates a node whose header lies in one page, and so has consecutive addresses. */
  private int allocateNode(int byteCount) {
    if (nodes.getSize() == NO_NODE) {
      nodes.allocateBytes(Integer.BYTES);
    }
    int remainingBytes = PagedBuffer.countBytesToPageEnd(nodes.getSize());
    if (remainingBytes < KEY_HEADER_BYTES) {
      nodes.allocateBytes(remainingBytes);
    }
    return Math.toIntExact(nodes.allocateBytes((byteCount + Integer.BYTES - 1) & -Integer.BYTES));
  }

  private void updateAccounting(long pageBytes, long indexBytes) {
    memory.addChainBytes(isMerged ? 0 : pageBytes + indexBytes - getMemoryBytes());
    memory.addChainIndexBytes(indexBytes - accountedIndexBytes);
    accountedPageBytes = pageBytes;
    accountedIndexBytes = indexBytes;
  }
}
