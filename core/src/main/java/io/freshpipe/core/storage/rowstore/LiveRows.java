package io.freshpipe.core.storage.rowstore;

import io.freshpipe.core.base.runtime.TaskExecutor;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.compute.feature.RowState;
import io.freshpipe.core.compute.feature.RowWorkspace;
import io.freshpipe.core.compute.feature.UpdateBatch;
import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rows on the live path, with their background tasks: merges, and loads of single rows and of the
 * whole base. {@link RowStoreManager} decides when to merge and what stays in memory.
 */
public final class LiveRows implements RowStore, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LiveRows.class);

  /** Active bases and merges may delay a load without end, and reads can use the file. */
  private static final long IMAGE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(20);

  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A cached row that is not used within this time after a merge or an image load is dropped. */
  private static final long CACHE_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Applied at each housekeeping, so the count covers about 20 s. */
  private static final double READ_COUNT_DECAY = 0.995;

  private static final double PRIOR_READ_COUNT = 16;

  /** With a recent read for this many rows, a {@link RowLocator} repays its cost in a minute. */
  private static final int MAX_LOCATED_ROWS_PER_READ = 64;

  /**
   * Each further rank multiplies the price of a base by this. If memory is short, the nodes then
   * keep different partitions, and clients find each one in memory at its first replica.
   */
  private static final double PRICE_FACTOR_PER_RANK = 4;

  private final LayeredRows rows;
  private final Owner owner;
  private final RowStoreManager manager;
  private final int programId;
  private final RowLoader loader;
  private final PastRows pastRows;
  private TaskExecutor.@Nullable Handle merge;
  private @Nullable MergeResult mergeResult;
  private TaskExecutor.@Nullable Handle imageLoad;
  private TaskExecutor.@Nullable Handle locatorTask;
  private long mergeDeadlineNanos;
  private long compactionDeadlineNanos;
  private long retryNanos;
  private long cacheExpiryNanos = Long.MAX_VALUE;
  private boolean isMergeRequested;
  private boolean hasFailed;
  private long imageDeadlineNanos = Long.MIN_VALUE;
  private boolean hasDelayedRead;
  // Whether the rows were active and on disk when they joined, and no load has ended since.
  private boolean isRecovering;
  private boolean wasActive;
  private double recentReadCount;
  private long sampledChainBytes;
  private long lastEvaluatedAt;
  // The last read, if it had the time of the one before, and no update has followed it.
  private @Nullable RepeatedRead lastRead;

  /** A base that is written, and replaces the current one at {@code dueNanos}. */
  private record MergeResult(
      RowBase base, boolean isPeriodic, boolean hasCompacted, long dueNanos) {}

  /** The lifecycle that has put the rows on the live path. */
  public interface Owner {
    /** Returns the log offset through which updates have been applied. */
    long getAppliedOffset();

    /** Returns whether an active version reads the rows, which gives them priority. */
    boolean isActive();

    /** Returns false if the rows exist only for index nodes to copy. */
    default boolean servesReads() {
      return true;
    }

    /** Returns the node's index among the partition's replicas. */
    default int getReplicaRank() {
      return 0;
    }

    /** See {@link RowStore#getColdRankMask}. */
    default int getColdRankMask() {
      return 0;
    }

    /** Returns the lowest offset at which a waiting read needs a row. */
    default long getMinReadOffset() {
      return NEWEST_OFFSET;
    }

    /** Reports a new base file, which supersedes those with lower offsets. */
    void onBaseWritten(long offset);

    /** Asks the owner to close the rows, and to recompute them from files and the log. */
    void onRowsLost();
  }

  LiveRows(LayeredRows rows, long offset, Owner owner, RowStoreManager manager) {
    this.rows = rows;
    this.owner = owner;
    this.manager = manager;
    programId = getBase().getSummary().programId();
    loader = new RowLoader(rows, manager, failure -> handleFailure("reading a row", failure));
    pastRows = new PastRows(rows, loader, manager);
    rows.startServing(offset, manager.getUpdateBuffer());
    if (!getBase().isResident()) {
      imageDeadlineNanos = manager.getNowNanos() + IMAGE_TIMEOUT_NANOS;
      isRecovering = owner.isActive();
    }
    mergeDeadlineNanos = manager.drawMergeDeadline();
    compactionDeadlineNanos = manager.drawDeadline(0, getCompactionIntervalNanos());
  }

  @Override
  public ViewProgram getProgram() {
    return rows.getProgram();
  }

  @Override
  public void applyUpdates(UpdateBatch batch, long evictionTime) {
    lastRead = null;
    rows.setMaxRefreshOffset(owner.getMinReadOffset());
    rows.applyUpdates(batch, evictionTime);
  }

  @Override
  public long getEvictionTime() {
    return rows.getEvictionTime();
  }

  @Override
  public int getColdRankMask() {
    return owner.getColdRankMask();
  }

  @Override
  public long getMinOffset() {
    return rows.getMinOffset();
  }

  @Override
  public boolean prepareRow(byte[] key, long offset, Runnable onLoaded) {
    recentReadCount++;
    if (rows.prepareRow(key, offset, onLoaded) || pastRows.hasRow(key, offset)) {
      return true;
    }
    hasDelayedRead = true;
    if (rows.hasUpdateAfter(key, offset)) {
      pastRows.requestLoad(key, offset, onLoaded);
    } else {
      loader.requestLoad(key, onLoaded);
    }
    return false;
  }

  @Override
  public long estimateRowBytes(byte[] key, long offset) {
    return rows.estimateRowBytes(key, offset);
  }

  @Override
  public RowState openRow(byte[] key, long offset, RowWorkspace workspace) {
    return openRowForAnswer(key, offset, CachedRows.ANY_TIME, workspace);
  }

  @Override
  public RowState openRowForAnswer(
      byte[] key, long offset, long evaluatedAt, RowWorkspace workspace) {
    return pastRows.hasRow(key, offset) && !rows.prepareRow(key, offset, () -> {})
        ? pastRows.openRow(key, offset, workspace)
        : rows.openRowForAnswer(key, offset, evaluatedAt, workspace);
  }

  /** A repeated read may also get the values of unused features. */
  @Override
  public boolean writeFeatures(
      byte[] key, long offset, long evaluatedAt, IntPredicate isFeatureUsed, ByteWriter output) {
    ByteWriter features = null;
    if (evaluatedAt != lastEvaluatedAt) {
      lastEvaluatedAt = evaluatedAt;
      lastRead = null;
    } else if (lastRead == null || !lastRead.matchesRead(key, offset)) {
      lastRead = new RepeatedRead(key, offset);
    } else {
      features =
          lastRead.findFeatures(
              (isUsed, copy) ->
                  RowStore.super.writeFeatures(key, offset, evaluatedAt, isUsed, copy));
    }
    if (features == null) {
      return RowStore.super.writeFeatures(key, offset, evaluatedAt, isFeatureUsed, output);
    }
    output.writeRaw(features.getArray(), 0, features.getSize());
    return true;
  }

  public RowBase getBase() {
    return rows.getBase();
  }

  /**
   * Returns whether the base and the busy and large rows have been loaded, as far as they fit in
   * memory. Once true, it stays true.
   */
  public boolean isWarm() {
    return loader.hasPreloaded() && manager.getNowNanos() >= imageDeadlineNanos;
  }

  /** Asks for a new base file at the current offset, unless a merge is already running. */
  public void requestMerge() {
    finishMerge();
    isMergeRequested = merge == null;
  }

  /** Returns whether a file operation has failed since the last merge that succeeded. */
  public boolean hasFailed() {
    return hasFailed;
  }

  /** Stops the tasks and frees the memory. The files stay. */
  @Override
  public void close() {
    manager.removeStore(this);
    cancelLocatorTask();
    cancelImageLoad();
    if (merge != null) {
      merge.cancel();
      merge = null;
    }
    if (mergeResult != null) {
      mergeResult.base().close();
      mergeResult = null;
    }
    pastRows.close();
    loader.close();
    rows.close();
  }

  boolean isActive() {
    return owner.isActive();
  }

  boolean servesReads() {
    return owner.servesReads();
  }

  RowLoader getLoader() {
    return loader;
  }

  /** Lets {@link #isWarm} become true without a resident base. */
  void stopWaitingForImage() {
    imageDeadlineNanos = Long.MIN_VALUE;
  }

  RowCache getCache() {
    return rows.getCache();
  }

  long getChainBytes() {
    return rows.getChainBytes();
  }

  /** Returns the size of the chains at the last sample, or 0 if a merge was running. */
  long getSampledChainBytes() {
    return sampledChainBytes;
  }

  /** Updates {@link #getSampledChainBytes}, and returns its change. */
  long sampleChainBytes() {
    long previousBytes = sampledChainBytes;
    sampledChainBytes = isMerging() ? 0 : getChainBytes();
    return sampledChainBytes - previousBytes;
  }

  long getMemoryBytes() {
    return getChainBytes()
        + getCache().getMemoryBytes()
        + getBase().getImageBytes()
        + getBase().getIndexBytes();
  }

  /** Returns whether a merge is running, or its result has yet to replace the base. */
  boolean isMerging() {
    return merge != null || mergeResult != null;
  }

  boolean hasMergeTask() {
    return merge != null;
  }

  /** Returns whether the replica's reads and leadership wait for the load of its base. */
  boolean isRecovering() {
    return isRecovering;
  }

  boolean isLoadingImage() {
    return imageLoad != null;
  }

  /** Returns whether a merge or a load of the image may start. */
  boolean canStartTask(long nowNanos) {
    return !isMerging() && nowNanos >= retryNanos;
  }

  /** Returns whether a merge is due regardless of the size of the chains. */
  boolean isMergeDue(long nowNanos) {
    return isMergeRequested || isPeriodicMergeDue(nowNanos);
  }

  void startMerge(long nowNanos) {
    boolean isPeriodic = isPeriodicMergeDue(nowNanos);
    boolean compactsAllRows = isPeriodic && nowNanos >= compactionDeadlineNanos;
    long dueNanos =
        isMergeRequested || !rows.hasRecentUpdates()
            ? nowNanos
            : nowNanos + manager.getTuning().computeReplacementDelayNanos();
    isMergeRequested = false;
    cancelImageLoad();
    merge =
        manager
            .getExecutor()
            .submitTask(
                WorkClass.SEALING,
                programId,
                rows.startMerge(owner.getAppliedOffset(), compactsAllRows),
                base -> {
                  merge = null;
                  mergeResult = new MergeResult(base, isPeriodic, compactsAllRows, dueNanos);
                  finishMergeIfDue(manager.getNowNanos());
                  manager.onMergeFinished(base);
                },
                failure -> {
                  merge = null;
                  handleFailure("a merge", failure);
                });
  }

  /** Returns the price of keeping the base in memory. A few reads hardly change it. */
  double computeBaseBytesPerRead() {
    return getBase().getSizeBytes()
        * Math.pow(PRICE_FACTOR_PER_RANK, owner.getReplicaRank())
        / (PRIOR_READ_COUNT + recentReadCount);
  }

  void runHousekeeping(long nowNanos) {
    recentReadCount *= READ_COUNT_DECAY;
    rows.discardExpiredOffsets(nowNanos);
    pastRows.evictUnusedRows(nowNanos);
    finishMergeIfDue(nowNanos);
    wasActive |= isActive();
    if (!getBase().lacksLocator()) {
      // The task would keep an evicted image in memory.
      cancelLocatorTask();
    } else if (needsLocator()) {
      manager.queueLocatorTask(this);
    }
    if (nowNanos > cacheExpiryNanos) {
      cacheExpiryNanos = Long.MAX_VALUE;
      getCache().evictExpiredRows();
      loader.queueLargeRows();
    }
  }

  double getRecentReadCount() {
    return recentReadCount;
  }

  /** Returns whether the base is read often enough for a {@link RowLocator}, and lacks one. */
  boolean needsLocator() {
    // A promotion moves all of the view's reads to the new rows at once.
    double expectedReadCount = wasActive ? recentReadCount : manager.getViewReadCount(this);
    long rowCount = getBase().getRowCount();
    return getBase().lacksLocator()
        && locatorTask == null
        && (expectedReadCount - PRIOR_READ_COUNT) * MAX_LOCATED_ROWS_PER_READ > rowCount
        && manager.hasSpareMemory(RowLocator.computeSizeBytes(rowCount));
  }

  void startLocatorTask() {
    RowBase base = getBase();
    manager.setLocating(true);
    locatorTask =
        manager
            .getExecutor()
            .submitTask(
                WorkClass.MAINTENANCE,
                programId,
                new LocateRowsTask(base.duplicate()),
                locator -> {
                  endLocatorTask();
                  base.adoptLocator(locator);
                  manager.startNextLocatorTask();
                },
                failure -> {
                  endLocatorTask();
                  handleFailure("indexing the base", failure);
                });
  }

  private void cancelLocatorTask() {
    if (locatorTask != null) {
      locatorTask.cancel();
      endLocatorTask();
    }
  }

  private void endLocatorTask() {
    locatorTask = null;
    manager.setLocating(false);
  }

  /** Reads from disk cost more CPU time than this load, so it does not wait for slack after one. */
  private WorkClass selectLoadClass() {
    if (isRecovering) {
      return WorkClass.RECOVERY;
    }
    return hasDelayedRead ? WorkClass.SEALING : WorkClass.REPAIR;
  }

  void startImageLoad() {
    imageLoad =
        manager
            .getExecutor()
            .submitTask(
                selectLoadClass(),
                programId,
                new LoadImageTask(getBase().duplicate()),
                image -> {
                  endImageLoad();
                  getBase().adoptImage(image);
                  // Most rows were cached only because they were on disk.
                  getCache().startExpiry();
                  cacheExpiryNanos = manager.getNowNanos() + CACHE_EXPIRY_NANOS;
                  manager.startNextImageLoad();
                },
                failure -> {
                  endImageLoad();
                  handleFailure("loading the base", failure);
                });
  }

  /** Has the owner close and recompute the rows. */
  void discardRows(String reason) {
    LOGGER.warn(
        "partition {}: rebuilding the rows of program {}: {}",
        getBase().getDirectory().partition(),
        programId,
        reason);
    manager.recordRebuild();
    owner.onRowsLost();
  }

  /** A restart needs all history after the base, even if it has no updates for these rows. */
  private boolean isPeriodicMergeDue(long nowNanos) {
    return nowNanos >= mergeDeadlineNanos && owner.getAppliedOffset() > getBase().getOffset();
  }

  private long getCompactionIntervalNanos() {
    return manager.getTuning().computeCompactionIntervalNanos(getProgram().getDefinition());
  }

  private void finishMergeIfDue(long nowNanos) {
    if (mergeResult != null && (nowNanos >= mergeResult.dueNanos() || manager.isMemoryLow())) {
      finishMerge();
    }
  }

  private void finishMerge() {
    MergeResult result = mergeResult;
    if (result == null) {
      return;
    }
    mergeResult = null;
    RowBase base = result.base();
    hasFailed = false;
    cancelLocatorTask();
    rows.replaceBase(base);
    cacheExpiryNanos = manager.getNowNanos() + CACHE_EXPIRY_NANOS;
    if (result.isPeriodic()) {
      mergeDeadlineNanos = manager.drawMergeDeadline();
    }
    if (result.hasCompacted()) {
      compactionDeadlineNanos = manager.getNowNanos() + getCompactionIntervalNanos();
    }
    owner.onBaseWritten(base.getOffset());
  }

  private void endImageLoad() {
    imageLoad = null;
    isRecovering = false;
    stopWaitingForImage();
  }

  private void handleFailure(String operation, Exception failure) {
    if (failure instanceof MalformedDataException) {
      discardRows(failure.toString());
      return;
    }
    if (!hasFailed) {
      LOGGER.warn(
          "partition {}: {} of program {} failed, and will be retried: {}",
          getBase().getDirectory().partition(),
          operation,
          programId,
          failure.toString());
    }
    hasFailed = true;
    stopWaitingForImage();
    retryNanos = manager.getNowNanos() + RETRY_NANOS;
  }

  private void cancelImageLoad() {
    if (imageLoad != null) {
      imageLoad.cancel();
      endImageLoad();
    }
  }
}
