package io.freshpipe.core.rowstore;

import io.freshpipe.core.feature.RowState;
import io.freshpipe.core.feature.RowWorkspace;
import io.freshpipe.core.feature.UpdateBatch;
import io.freshpipe.core.feature.ViewProgram;
import io.freshpipe.core.runtime.SlicedTask;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One program's rows in one partition: an immutable base, the chains that a merge is folding into
 * the next base, and the newest chains. An update touches only the last. Used by one thread at a
 * time. See journal/base-files.md.
 */
public final class LayeredRows implements RowStore, AutoCloseable {
  /** Positions in chains have 31 bits, and a merge lists their keys on the heap. */
  public static final long MAX_CHAIN_BYTES = 256 << 20;

  /** Decoding more would stall the event loop for over about 200 µs. */
  private static final int MAX_INLINE_BYTES = 32 << 10;

  // A read caches the row if its chains or its base row are larger than these.
  private static final int MAX_UNCACHED_CHAIN_BYTES = 1 << 10;
  private static final int MAX_UNCACHED_BASE_BYTES = 4 << 10;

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

  /**
   * Returns a sink that appends to the chains. It bypasses the cache, so no row may have been read.
   */
  public RowSink createChainSink() {
    flushBuffer();
    return new ChainSink(chains);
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
        && blockBytes + countChainBytes(hash, key) <= MAX_INLINE_BYTES;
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
    for (UpdateChains layer : layers) {
      layer.foldChain(hash, key, UpdateChains.NO_NODE, row, workspace);
    }
    // A short encoding can hold many equal buckets, so only the decoded size shows a large row.
    row.decodeAllSections();
    if ((row.wasEverLarge()
            || countChainBytes(hash, key) > MAX_UNCACHED_CHAIN_BYTES
            || cursor.dataLength > MAX_UNCACHED_BASE_BYTES)
        && memory.getHeapFraction() < 1) {

      cache.addRow(hash, key, layers, row, workspace);
    }
    return row;
  }

  /** Returns a task that assembles a row in the background, for {@link #cacheLoadedRow}. */
  LoadRowTask createLoadTask(byte[] key) {
    int hash = RowTable.hashKey(key, 0, key.length);
    List<LoadRowTask.ChainHead> heads = new ArrayList<>();
    for (UpdateChains layer : listChainLayers()) {
      heads.add(
          new LoadRowTask.ChainHead(layer.retain(), layer.getHead(layer.findKeyNode(hash, key))));
    }
    return new LoadRowTask(program, base.duplicate(), key, heads, evictionTime);
  }

  /**
   * Adds the updates after {@code lastHead} to a loaded row, and caches it. It drops the row if a
   * merge has removed some of those updates from memory.
   */
  void cacheLoadedRow(byte[] key, RowState row, LoadRowTask.ChainHead lastHead) {
    int hash = RowTable.hashKey(key, 0, key.length);
    List<UpdateChains> layers = listChainLayers();
    int firstLayer = layers.indexOf(lastHead.chains());
    if (firstLayer < 0 || cache.hasRow(hash, key)) {
      return;
    }
    RowWorkspace workspace = program.acquireWorkspace();
    row.setEvictionTime(evictionTime);
    for (int i = firstLayer; i < layers.size(); i++) {
      int previousHead = i == firstLayer ? lastHead.node() : UpdateChains.NO_NODE;
      layers.get(i).foldChain(hash, key, previousHead, row, workspace);
    }
    cache.addRow(hash, key, layers, row, workspace);
    program.releaseWorkspace(workspace);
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
    int keyStart = batch.getKeyStart(run);
    int keyLength = batch.getKeyLength(run);
    int length = batch.getUpdatesLength(run);
    int chainBytes =
        chains.appendUpdates(
            hash, array, keyStart, keyLength, array, batch.getUpdatesStart(run), length);
    if (chainBytes % MAX_CACHED_ROW_LAG_BYTES < length) {
      refreshCachedRow(hash, Arrays.copyOfRange(array, keyStart, keyStart + keyLength));
    }
  }

  private void refreshCachedRow(int hash, byte[] key) {
    // Rows that grow fast could otherwise fill the heap before the next housekeeping.
    if (memory.getHeapFraction() > 1) {
      cache.evictAllRows();
    }
    RowWorkspace workspace = program.acquireWorkspace();
    cache.tryRefreshRow(hash, key, listChainLayers(), evictionTime, workspace);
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
