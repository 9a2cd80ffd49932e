package io.freshpipe.core.storage.rowstore;

import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.compute.feature.RowState;
import io.freshpipe.core.compute.feature.RowWorkspace;
import io.freshpipe.core.compute.feature.UpdateBatch;
import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.core.storage.rowstore.UpdateChains.Prefix;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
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

  private final ViewProgram program;
  private final RowMemory memory;
  private final RowCache cache;
  private final UpdateJournal journal;

  // Busy keys that have no cached row.
  private final Set<ByteBuffer> busyKeys = new LinkedHashSet<>();
  // Holds the newest updates, which enter the chains before any use of those. Null if there is
  // none.
  private @Nullable UpdateBuffer buffer;
  private int bufferedBytes;
  private int bufferedRecordCount;
  private RowBase base;
  private @Nullable Frozen frozen;
  private UpdateChains chains;
  private long evictionTime;
  private long maxRefreshOffset = NEWEST_OFFSET;
  private long foldedCount;
  private boolean isJournalStarted;

  // Keeps the compiler from removing the loads whose cache misses should overlap.
  @SuppressWarnings("UnusedVariable")
  private long prefetchChecksum;

  /** Chains that no longer grow, and the base that they lead to. */
  private record Frozen(UpdateChains chains, long offset, long foldedCount) {}

  /** Takes over {@code base}. */
  public LayeredRows(ViewProgram program, RowBase base) {
    this.program = program;
    this.base = base;
    memory = base.getMemory();
    cache = new RowCache(program, memory);
    journal = new UpdateJournal(memory);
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

  @Override
  public long getMinOffset() {
    flushBuffer();
    return journal.getMinOffset();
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
    return bufferedBytes
        + chains.getMemoryBytes()
        + (frozen == null ? 0 : frozen.chains().getMemoryBytes());
  }

  @Override
  public void applyUpdates(UpdateBatch batch, long newEvictionTime) {
    raiseEvictionTime(newEvictionTime);
    foldedCount += batch.getUpdateCount();
    bufferedBytes += batch.getByteCount();
    bufferedRecordCount += batch.getRecordCount();
    if (buffer == null) {
      buffer = new UpdateBuffer();
    }
    buffer.addBatch(this, batch);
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
    // Those entries name key nodes of the merged chains, whose positions the newer chains reuse.
    journal.discardThrough(base.getOffset());
    if (frozen != null) {
      cache.retireChains(frozen.chains());
      busyKeys.clear();
      frozen = null;
    }
  }

  /** Returns to the base's offset. */
  public void discardUpdates() {
    flushBuffer();
    if (frozen != null) {
      frozen.chains().release();
      frozen = null;
    }
    chains.release();
    chains = new UpdateChains(memory);
    cache.evictAllRows();
    busyKeys.clear();
    journal.resetTo(0);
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

  /**
   * Makes the offsets from {@code offset} on readable. The rows must be at that offset.
   *
   * @param sharedBuffer that of the only thread that uses the rows from now on
   */
  void startServing(long offset, UpdateBuffer sharedBuffer) {
    flushBuffer();
    buffer = sharedBuffer;
    journal.resetTo(offset);
    isJournalStarted = true;
  }

  void discardExpiredOffsets(long nowNanos) {
    journal.discardExpired(nowNanos);
  }

  boolean hasRecentUpdates() {
    return bufferedRecordCount > 0 || !journal.isEmpty();
  }

  /** Keeps updates from advancing a cached row beyond {@code offset}. Reads still do. */
  void setMaxRefreshOffset(long offset) {
    maxRefreshOffset = offset;
  }

  /** Returns whether a prepared key has an update after {@code offset}. */
  boolean hasUpdateAfter(byte[] key, long offset) {
    int hash = RowTable.hashKey(key, 0, key.length);
    return countBytes(listPrefixes(hash, key, offset))
        < countBytes(listPrefixes(hash, key, NEWEST_OFFSET));
  }

  /** Returns whether {@link #openRow} needs no I/O and little time, and loads nothing. */
  @Override
  public boolean prepareRow(byte[] key, long offset, Runnable onLoaded) {
    int hash = RowTable.hashKey(key, 0, key.length);
    prefetchChecksum =
        chains.prefetchSlot(hash) + cache.prefetchSlots(hash) + base.prefetchSlot(hash);
    prefetchChecksum +=
        chains.prefetchKeyNode(hash) + (cache.mayHaveRow(hash) ? 0 : base.prefetchRow(hash));
    flushKey(hash);
    List<Prefix> prefixes = listPrefixes(hash, key, offset);
    if (cache.hasRowWithin(hash, key, prefixes)) {
      return true;
    }
    long blockBytes =
        base.getLeaves() == null ? base.getSizeBytes() : base.findRows(hash, key).length();
    return (blockBytes == 0 || base.isResident())
        && blockBytes <= MAX_INLINE_ROW_BYTES
        && countBytes(prefixes) <= MAX_INLINE_CHAIN_BYTES;
  }

  /** A row that is only on the disk counts with its whole block. */
  @Override
  public long estimateRowBytes(byte[] key, long offset) {
    int hash = RowTable.hashKey(key, 0, key.length);
    flushKey(hash);
    long chainBytes = countBytes(listPrefixes(hash, key, offset));
    if (cache.hasRow(hash, key)) {
      return chainBytes + cache.getRowBytes(hash, key);
    }
    if (base.getLeaves() == null) {
      return chainBytes + base.getSizeBytes();
    }
    RowBase.Extent extent = base.findRows(hash, key);
    if (!base.isResident() || extent.length() > MAX_INLINE_ROW_BYTES) {
      return chainBytes + extent.length();
    }
    BlockCursor cursor = new BlockCursor();
    cursor.reset(new byte[extent.length()], extent.length());
    base.copyRows(extent, cursor.array);
    cursor.seekRow(key);
    return chainBytes + cursor.dataLength;
  }

  @Override
  public RowState openRow(byte[] key, long offset, RowWorkspace workspace) {
    return openRowForAnswer(key, offset, CachedRows.ANY_TIME, workspace);
  }

  @Override
  public RowState openRowForAnswer(
      byte[] key, long offset, long evaluatedAt, RowWorkspace workspace) {
    int hash = RowTable.hashKey(key, 0, key.length);
    flushKey(hash);
    List<Prefix> prefixes = listPrefixes(hash, key, offset);
    RowState row = cache.findRow(hash, key, prefixes, evictionTime, evaluatedAt, workspace);
    if (row != null) {
      return row;
    }
    BlockCursor cursor = new BlockCursor();
    // Without its leaves, only an empty base passes prepareRow.
    RowBase.Extent extent =
        base.getSizeBytes() == 0 ? RowBase.Extent.EMPTY : base.findRows(hash, key);
    cursor.reset(
        workspace.getBuffer(Math.toIntExact(extent.length() + countBytes(prefixes))),
        extent.length());
    base.copyRows(extent, cursor.array);
    cursor.seekRow(key);
    // The chains replace the block's later rows, so that all updates are folded together.
    for (Prefix prefix : prefixes) {
      prefix.getRange(0).copyTo(cursor.array, cursor.dataStart + cursor.dataLength);
      cursor.dataLength += prefix.endByte();
    }

    int updateBytes = cursor.dataLength - cursor.stateLength;
    boolean isFoldDue =
        updateBytes > MAX_UNCACHED_UPDATE_BYTES
            && CachedRows.isFoldDue(cursor.stateLength, cursor.stateLength + updateBytes);
    boolean isHot = updateBytes > MAX_UNCACHED_UPDATE_BYTES && cache.recordFold(hash, evictionTime);
    if (!isFoldDue && !isHot && evaluatedAt != CachedRows.ANY_TIME) {
      row =
          workspace.tryDecodeForAnswer(
              cursor.array,
              cursor.dataStart,
              cursor.stateLength,
              cursor.dataLength,
              evaluatedAt,
              memory.getMaxRowBytes());
      if (row != null) {
        return row;
      }
    }

    row = cursor.decodeRow(workspace, evictionTime, memory);
    // A short encoding can hold many equal buckets, so only the decoded size shows a large row.
    row.decodeAllSections();
    if ((isFoldDue || isHot || row.wasEverLarge())
        && memory.getHeapFraction() < 1
        && !cache.hasRow(hash, key)) {
      int maxPackedBytes = CachedRows.computeMaxPackedBytes(program, memory);
      cache.addRow(
          hash,
          key,
          isHot
              ? DetachedRow.createDecoded(row, workspace)
              : DetachedRow.create(row, cursor.stateLength, maxPackedBytes, workspace));
      prefixes.forEach(Prefix::markCached);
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
    BlockTable index = base.getLeaves();
    List<Integer> blocks = new ArrayList<>();
    long freeBytes = memory.getHeapLimitBytes();
    for (int block = 0; index != null && block < index.getBlockCount() && freeBytes > 0; block++) {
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
  LoadRowTask createLoadTask(byte[] key, LoadRowTask.@Nullable Result previous, long offset) {
    List<UpdateChains.Range> ranges = listMissingRanges(key, previous, offset);
    ranges.forEach(range -> range.chains().retain());
    DetachedRow initialRow = previous == null ? null : previous.row();
    return new LoadRowTask(program, base.duplicate(), key, initialRow, ranges, evictionTime);
  }

  /** Returns false if a merge has removed updates from memory that a loaded row may lack. */
  boolean canUpdate(LoadRowTask.Result loaded) {
    return listChainLayers().contains(loaded.ranges().getLast().chains());
  }

  /** Returns the size of the chains' updates through {@code offset} that a loaded row lacks. */
  long countMissingBytes(byte[] key, LoadRowTask.@Nullable Result loaded, long offset) {
    return listMissingRanges(key, loaded, offset).stream()
        .mapToLong(UpdateChains.Range::getByteCount)
        .sum();
  }

  /** Returns {@code loaded} with a decoded row, for {@link #advanceRow}. */
  LoadRowTask.Result decodeLoadedRow(LoadRowTask.Result loaded) {
    RowWorkspace workspace = program.acquireWorkspace();
    RowState row = loaded.row().openRow(evictionTime, memory, workspace);
    DetachedRow decoded = DetachedRow.createDecoded(row, workspace);
    program.releaseWorkspace(workspace);
    return new LoadRowTask.Result(decoded, loaded.ranges());
  }

  /** Folds the updates through {@code offset} into a decoded row, if {@link #canUpdate} is true. */
  LoadRowTask.Result advanceRow(
      byte[] key, LoadRowTask.Result loaded, long offset, RowWorkspace workspace) {
    RowState row = Objects.requireNonNull(loaded.row().decoded());
    row.setEvictionTime(evictionTime);
    List<UpdateChains.Range> ranges = listMissingRanges(key, loaded, offset);
    ranges.forEach(range -> range.foldInto(row, workspace));
    return new LoadRowTask.Result(loaded.row(), ranges);
  }

  private List<UpdateChains.Range> listMissingRanges(
      byte[] key, LoadRowTask.@Nullable Result loaded, long offset) {
    return listPrefixes(RowTable.hashKey(key, 0, key.length), key, offset).stream()
        .map(prefix -> prefix.getRange(loaded == null ? 0 : loaded.getFoldedBytes(prefix.chains())))
        .toList();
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
    int keyNode = chains.openKeyNode(hash, keyArray, keyStart, keyLength);
    appendUpdates(keyNode, hash, keyArray, keyStart, keyLength, array, start, length);
  }

  private void appendUpdates(
      int keyNode,
      int hash,
      byte[] keyArray,
      int keyStart,
      int keyLength,
      byte[] array,
      int start,
      int length) {
    int chainBytes = chains.appendUpdates(keyNode, array, start, length);
    if (chainBytes % MAX_CACHED_ROW_LAG_BYTES < length) {
      refreshCachedRow(hash, Arrays.copyOfRange(keyArray, keyStart, keyStart + keyLength));
    }
  }

  private void flushBuffer() {
    if (buffer != null && bufferedBytes > 0) {
      buffer.flush();
    }
  }

  /**
   * It also flushes for the key's updates in other rows. So only the first group of a read can
   * flush, and no later one changes what an earlier one has prepared.
   */
  private void flushKey(int hash) {
    if (buffer != null) {
      buffer.flushKey(hash);
    }
  }

  UpdateChains getNewestChains() {
    return chains;
  }

  long prefetchJournal() {
    return journal.prefetchEnd();
  }

  /** Appends a run that starts with the record {@code firstRecord}, and returns the next record. */
  int appendRun(int hash, UpdateBatch batch, int run, int firstRecord) {
    byte[] array = batch.getArray();
    int keyStart = batch.getKeyStart(run);
    int keyLength = batch.getKeyLength(run);
    int start = batch.getUpdatesStart(run);
    int length = batch.getUpdatesLength(run);
    int keyNode = chains.openKeyNode(hash, array, keyStart, keyLength);
    int record = firstRecord;
    for (int recordStart = start;
        record < batch.getRecordCount() && batch.getRecordEnd(record) <= start + length;
        recordStart = batch.getRecordEnd(record++)) {
      if (isJournalStarted) {
        journal.addUpdate(
            batch.getRecordOffset(record),
            keyNode,
            chains.getChainBytes(keyNode) + recordStart - start);
      }
    }
    bufferedBytes -= keyLength + length;
    bufferedRecordCount -= record - firstRecord;
    appendUpdates(keyNode, hash, array, keyStart, keyLength, array, start, length);
    return record;
  }

  private void refreshCachedRow(int hash, byte[] key) {
    // Rows that grow fast could otherwise fill the heap before the next housekeeping.
    if (memory.getHeapFraction() > 1) {
      cache.evictAllRows();
    }
    RowWorkspace workspace = program.acquireWorkspace();
    long offset = Math.max(maxRefreshOffset, journal.getMinOffset());
    if (!cache.tryRefreshRow(hash, key, listPrefixes(hash, key, offset), evictionTime, workspace)
        && countBytes(listPrefixes(hash, key, NEWEST_OFFSET)) >= BUSY_CHAIN_BYTES) {
      busyKeys.add(ByteBuffer.wrap(key));
    }
    program.releaseWorkspace(workspace);
  }

  private List<UpdateChains> listChainLayers() {
    return frozen == null ? List.of(chains) : List.of(frozen.chains(), chains);
  }

  /** Returns a key's updates through {@code offset} in each layer of chains. */
  private List<Prefix> listPrefixes(int hash, byte[] key, long offset) {
    return frozen == null
        ? List.of(findPrefix(chains, hash, key, offset, NEWEST_OFFSET))
        : List.of(
            findPrefix(frozen.chains(), hash, key, offset, frozen.offset()),
            findPrefix(chains, hash, key, Math.max(offset, frozen.offset()), NEWEST_OFFSET));
  }

  private Prefix findPrefix(
      UpdateChains layer, int hash, byte[] key, long offset, long layerEndOffset) {
    int keyNode = layer.findKeyNode(hash, key);
    int endByte = journal.findChainBytes(keyNode, offset, layerEndOffset);
    return new Prefix(
        layer,
        keyNode,
        endByte == UpdateJournal.NO_UPDATE ? layer.getChainBytes(keyNode) : endByte);
  }

  private static long countBytes(List<Prefix> prefixes) {
    long byteCount = 0;
    for (Prefix prefix : prefixes) {
      byteCount += prefix.endByte();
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
