package io.freshpipe.core.rowstore;

import io.freshpipe.core.feature.RowState;
import io.freshpipe.core.feature.RowWorkspace;
import io.freshpipe.core.feature.UpdateBatch;
import io.freshpipe.core.feature.ViewProgram;
import io.freshpipe.core.runtime.SlicedTask;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One program's rows in one partition: an immutable base, the chains that a merge is folding into
 * the next base, and the newest chains. An update touches only the last. Used by one thread at a
 * time. See journal/base-files.md.
 */
public final class LayeredRows implements RowStore, AutoCloseable {
  /** Positions in chains have 31 bits, and a merge lists their keys on the heap. */
  public static final long MAX_CHAIN_BYTES = 256 << 20;

  // Folding a longer chain, or decoding a larger row, can take the event loop over 200 µs.
  static final int MAX_INLINE_CHAIN_BYTES = 8 << 10;
  static final int MAX_INLINE_ROW_BYTES = 32 << 10;

  /** A key with this much in its chains is busy, and is preloaded before a read would wait. */
  private static final int BUSY_CHAIN_BYTES = 6 << 10;

  /** A key with fewer updates is read too rarely to repay the cost of caching its row. */
  private static final int MAX_UNCACHED_UPDATE_BYTES = 1 << 10;

  /** A cached row takes its updates whenever its chain passes a multiple of this size. */
  private static final int MAX_CACHED_ROW_LAG_BYTES = 2 << 10;

  /** A live batch has about two updates, which alone cannot overlap their cache misses. */
  private static final int MAX_BUFFER_BYTES = 2 << 10;

  private final ViewProgram program;
  private final RowMemory memory;
  private final RowCache cache;
  // The newest updates, which enter the chains before any use of those.
  private final UpdateBatch buffer = new UpdateBatch();
  private final int[] keyHashes = new int[32];
  // Busy keys that have no cached row.
  private final Set<ByteBuffer> busyKeys = new LinkedHashSet<>();
  private RowBase base;
  private @Nullable Frozen frozen;
  private UpdateChains chains;
  private long evictionTime;
  private long foldedCount;

  /** Chains that no longer grow, and the base that they lead to. */
  private record Frozen(UpdateChains chains, long offset, long foldedCount) {}

  /** Takes over {@code base}. */
  public LayeredRows(ViewProgram program, RowBase base) {
    this.program = program;
    this.base = base;
    memory = base.getMemory();
    cache = new RowCache(program, memory);
    chains = new UpdateChains(memory);
    evictionTime = base.getSummary().evictionTime();
    foldedCount = base.getSummary().foldedCount();
  }

  @Override
  public ViewProgram getProgram() {
    return program;
  }

  public RowMemory getMemory() {
    return memory;
  }

  public RowBase getBase() {
    return base;
  }

  @Override
  public long getEvictionTime() {
    return evictionTime;
  }

  /** Lets the rows discard what no answer from {@code newEvictionTime} on needs. */
  public void raiseEvictionTime(long newEvictionTime) {
    evictionTime = Math.max(evictionTime, newEvictionTime);
  }

  /** Returns the number of input records, to which each applied update adds one. */
  public long getFoldedCount() {
    return foldedCount;
  }

  public void addFoldedCount(long recordCount) {
    foldedCount += recordCount;
  }

  /** Returns the memory of the updates that are not in the base. */
  public long getChainBytes() {
    return buffer.getByteCount()
        + chains.getMemoryBytes()
        + (frozen == null ? 0 : frozen.chains().getMemoryBytes());
  }

  @Override
  public void applyUpdates(UpdateBatch batch, long newEvictionTime) {
    raiseEvictionTime(newEvictionTime);
    foldedCount += batch.getUpdateCount();
    if (buffer.getByteCount() + batch.getByteCount() > MAX_BUFFER_BYTES) {
      flushBuffer();
    }
    if (batch.getByteCount() > MAX_BUFFER_BYTES) {
      appendToChains(batch);
    } else {
      buffer.addBatch(batch);
    }
  }

  /** Returns a sink that appends to the chains. */
  public RowSink createChainSink() {
    flushBuffer();
    return new ChainSink(this);
  }

  /**
   * Starts the base at {@code offset}, for {@link #replaceBase}. There must be no chains.
   *
   * @param isDurable false if the base need not be written to disk while it fits in memory
   */
  public BaseRewriter startRewrite(long offset, boolean isDurable) {
    return createRewriter(offset, isDurable, /* compactsAllRows= */ false);
  }

  /**
   * Returns a task that merges the chains into a new base, for {@link #replaceBase}. The rows stay
   * usable. If the previous merge did not finish, the task repeats that one.
   *
   * @param offset the log offset through which updates have been applied
   * @param compactsAllRows whether to remove what has expired from rows without updates too
   */
  public SlicedTask<RowBase> startMerge(long offset, boolean compactsAllRows) {
    if (frozen == null) {
      flushBuffer();
      frozen = new Frozen(chains, offset, foldedCount);
      chains = new UpdateChains(memory);
    }
    return new MergeTask(
        createRewriter(frozen.offset(), /* isDurable= */ true, compactsAllRows),
        frozen.chains().retain(),
        frozen.foldedCount());
  }

  /** Takes over the result of the last merge or rewrite. */
  public void replaceBase(RowBase newBase) {
    base.close();
    base = newBase;
    if (frozen != null) {
      cache.retireChains(frozen.chains());
      busyKeys.clear();
      frozen = null;
    }
  }

  /** Returns to the base's offset. */
  public void discardUpdates() {
    buffer.clear();
    if (frozen != null) {
      frozen.chains().release();
      frozen = null;
    }
    chains.release();
    chains = new UpdateChains(memory);
    cache.evictAllRows();
    busyKeys.clear();
    foldedCount = base.getSummary().foldedCount();
  }

  @Override
  public void close() {
    discardUpdates();
    base.close();
  }

  RowCache getCache() {
    return cache;
  }

  /** Returns whether {@link #openRow} needs no I/O and little time, and loads nothing. */
  @Override
  public boolean prepareRow(byte[] key, Runnable onLoaded) {
    flushBuffer();
    int hash = RowTable.hashKey(key, 0, key.length);
    if (cache.hasRow(hash, key)) {
      return true;
    }
    int block = base.getIndex().findBlock(key);
    long blockBytes = block == BaseIndex.NO_BLOCK ? 0 : base.getIndex().getLength(block);
    return (blockBytes == 0 || base.isResident())
        && blockBytes <= MAX_INLINE_ROW_BYTES
        && countChainBytes(hash, key) <= MAX_INLINE_CHAIN_BYTES;
  }

  @Override
  public RowState openRow(byte[] key, RowWorkspace workspace) {
    flushBuffer();
    int hash = RowTable.hashKey(key, 0, key.length);
    List<UpdateChains> layers = listChainLayers();
    RowState row = cache.findRow(hash, key, layers, evictionTime, workspace);
    if (row != null) {
      return row;
    }
    BlockCursor cursor = new BlockCursor();
    int block = base.getIndex().findBlock(key);
    if (block != BaseIndex.NO_BLOCK) {
      int length = base.getIndex().getLength(block);
      cursor.reset(workspace.getBuffer(length), length);
      base.copyBlock(block, cursor.array);
      cursor.seekRow(key);
    }
    row = cursor.decodeRow(workspace, evictionTime, memory);
    int updateBytes = cursor.dataLength - cursor.stateLength;
    for (UpdateChains layer : layers) {
      int keyNode = layer.findKeyNode(hash, key);
      layer.foldChain(keyNode, row, workspace);
      updateBytes += layer.getChainBytes(keyNode);
    }

    // A short encoding can hold many equal buckets, so only the decoded size shows a large row.
    row.decodeAllSections();
    boolean isFoldDue =
        updateBytes > MAX_UNCACHED_UPDATE_BYTES
            && CachedRows.isFoldDue(cursor.stateLength, cursor.stateLength + updateBytes);
    if ((isFoldDue || row.wasEverLarge()) && memory.getHeapFraction() < 1) {
      int maxPackedBytes = CachedRows.computeMaxPackedBytes(program, memory);
      cache.addRow(
          hash, key, DetachedRow.create(row, cursor.stateLength, maxPackedBytes, workspace));
      for (UpdateChains layer : layers) {
        int keyNode = layer.findKeyNode(hash, key);
        layer.setCachedBytes(keyNode, layer.getChainBytes(keyNode));
      }
    }
    return row;
  }

  boolean isCached(byte[] key) {
    return cache.hasRow(RowTable.hashKey(key, 0, key.length), key);
  }

  boolean hasBusyKeys() {
    return !busyKeys.isEmpty();
  }

  /** Returns the keys that were found busy and not cached since the previous call. */
  List<ByteBuffer> takeBusyKeys() {
    List<ByteBuffer> keys = List.copyOf(busyKeys);
    busyKeys.clear();
    return keys;
  }

  /** Returns the base's blocks whose row a read would wait for, as many as the heap could cache. */
  List<Integer> listLargeBlocks() {
    BaseIndex index = base.getIndex();
    List<Integer> blocks = new ArrayList<>();
    long freeBytes = memory.getHeapLimitBytes();
    for (int block = 0; block < index.getBlockCount() && freeBytes > 0; block++) {
      if (index.getLength(block) > MAX_INLINE_ROW_BYTES) {
        blocks.add(block);
        freeBytes -= index.getLength(block);
      }
    }
    return blocks;
  }

  /**
   * Returns a task that assembles a row in the background, for {@link #cacheLoadedRow}.
   *
   * @param previous a result to continue from, for which {@link #canUpdate} must be true
   */
  LoadRowTask createLoadTask(byte[] key, LoadRowTask.@Nullable Result previous) {
    int hash = RowTable.hashKey(key, 0, key.length);
    List<UpdateChains.Range> ranges = new ArrayList<>();
    for (UpdateChains layer : listChainLayers()) {
      int startByte = previous == null ? 0 : previous.getFoldedBytes(layer);
      ranges.add(layer.retain().getRange(layer.findKeyNode(hash, key), startByte));
    }
    DetachedRow initialRow = previous == null ? null : previous.row();
    return new LoadRowTask(program, base.duplicate(), key, initialRow, ranges, evictionTime);
  }

  /** Returns false if a merge has removed updates from memory that a loaded row may lack. */
  boolean canUpdate(LoadRowTask.Result loaded) {
    return listChainLayers().contains(loaded.ranges().getLast().chains());
  }

  /** Returns the size of the chains' updates that a loaded row lacks. */
  long countMissingBytes(byte[] key, LoadRowTask.Result loaded) {
    long byteCount = countChainBytes(RowTable.hashKey(key, 0, key.length), key);
    for (UpdateChains layer : listChainLayers()) {
      byteCount -= loaded.getFoldedBytes(layer);
    }
    return byteCount;
  }

  /** Caches a row that is not cached, and for which {@link #canUpdate} is true. */
  void cacheLoadedRow(byte[] key, LoadRowTask.Result loaded) {
    int hash = RowTable.hashKey(key, 0, key.length);
    cache.addRow(hash, key, loaded.row());
    for (UpdateChains layer : listChainLayers()) {
      layer.setCachedBytes(layer.findKeyNode(hash, key), loaded.getFoldedBytes(layer));
    }
  }

  /** Appends to a key's chain. It bypasses the buffer, which must hold no earlier updates. */
  void appendUpdates(
      int hash, byte[] keyArray, int keyStart, int keyLength, byte[] array, int start, int length) {
    int chainBytes =
        chains.appendUpdates(hash, keyArray, keyStart, keyLength, array, start, length);
    if (chainBytes % MAX_CACHED_ROW_LAG_BYTES < length) {
      refreshCachedRow(hash, Arrays.copyOfRange(keyArray, keyStart, keyStart + keyLength));
    }
  }

  private void flushBuffer() {
    if (!buffer.isEmpty()) {
      appendToChains(buffer);
      buffer.clear();
    }
  }

  private void appendToChains(UpdateBatch batch) {
    for (int firstRun = 0; firstRun < batch.getRunCount(); firstRun += keyHashes.length) {
      int runCount = Math.min(keyHashes.length, batch.getRunCount() - firstRun);
      for (int i = 0; i < runCount; i++) {
        int run = firstRun + i;
        keyHashes[i] =
            RowTable.hashKey(batch.getArray(), batch.getKeyStart(run), batch.getKeyLength(run));
      }
      chains.prefetchKeys(keyHashes, runCount);
      for (int i = 0; i < runCount; i++) {
        appendRun(keyHashes[i], batch, firstRun + i);
      }
    }
  }

  private void appendRun(int hash, UpdateBatch batch, int run) {
    byte[] array = batch.getArray();
    appendUpdates(
        hash,
        array,
        batch.getKeyStart(run),
        batch.getKeyLength(run),
        array,
        batch.getUpdatesStart(run),
        batch.getUpdatesLength(run));
  }

  private void refreshCachedRow(int hash, byte[] key) {
    // Rows that grow fast could otherwise fill the heap before the next housekeeping.
    if (memory.getHeapFraction() > 1) {
      cache.evictAllRows();
    }
    RowWorkspace workspace = program.acquireWorkspace();
    if (!cache.tryRefreshRow(hash, key, listChainLayers(), evictionTime, workspace)
        && countChainBytes(hash, key) >= BUSY_CHAIN_BYTES) {
      busyKeys.add(ByteBuffer.wrap(key));
    }
    program.releaseWorkspace(workspace);
  }

  private List<UpdateChains> listChainLayers() {
    return frozen == null ? List.of(chains) : List.of(frozen.chains(), chains);
  }

  private long countChainBytes(int hash, byte[] key) {
    long byteCount = 0;
    for (UpdateChains layer : listChainLayers()) {
      byteCount += layer.getChainBytes(layer.findKeyNode(hash, key));
    }
    return byteCount;
  }

  private BaseRewriter createRewriter(long offset, boolean isDurable, boolean compactsAllRows) {
    BaseWriter.Target durableTarget =
        base.isResident() ? BaseWriter.Target.FILE_AND_IMAGE : BaseWriter.Target.FILE;
    return new BaseRewriter(
        program,
        base.duplicate(),
        offset,
        evictionTime,
        isDurable ? durableTarget : BaseWriter.Target.IMAGE,
        compactsAllRows);
  }
}
