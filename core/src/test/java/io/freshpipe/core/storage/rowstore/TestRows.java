package io.freshpipe.core.storage.rowstore;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.admission.BackgroundScheduler;
import io.freshpipe.core.base.runtime.HeapBudget;
import io.freshpipe.core.base.runtime.MemoryFileStore;
import io.freshpipe.core.base.runtime.NodeClock;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.compute.feature.UpdateBatch;
import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.protocol.ByteWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.SplittableRandom;

/** Live rows on an in-memory disk, whose background tasks run only when a test asks. */
public final class TestRows implements LiveRows.Owner, NodeClock, AutoCloseable {
  private static final MergeTuning TUNING = new MergeTuning(600_000_000_000L, 8 << 20, 32 << 20, 1);

  /** A worker that only waits for a permit sleeps for less than this. */
  private static final long IDLE_WAIT_NANOS = 1_000_000_000;

  public final MemoryFileStore files = new MemoryFileStore();
  public final BaseDirectory directory = BaseDirectory.forReplica(files, 0);
  public final RowMemory memory;
  public final RowStoreManager manager;
  public boolean keepsOldBases;
  public long minReadOffset = RowStore.NEWEST_OFFSET;

  private final BackgroundScheduler scheduler =
      new BackgroundScheduler(this, Runnable::run, _ -> {}, new HeapBudget(1 << 30));
  private final ViewProgram program;
  private LayeredRows layers;
  private LiveRows store;
  private long offset;
  private long nowNanos = 1;

  public TestRows(ViewProgram program, long limitBytes, long heapBytes) {
    this.program = program;
    memory = new RowMemory(limitBytes, heapBytes);
    manager = new RowStoreManager(memory, scheduler, this, new SplittableRandom(1), TUNING);
    attachBase(RowBase.createEmpty(directory, program.getDefinition().id(), memory));
  }

  /** Adds a store of the same base file, which the caller must close. */
  public LiveRows openSecondStore(boolean isActive) {
    int programId = program.getDefinition().id();
    RowBase base = runTask(() -> RowBase.openFile(directory, programId, offset, memory));
    return manager.addStore(
        new LayeredRows(program, base), offset, new FixedOwner(offset, isActive));
  }

  private record FixedOwner(long offset, boolean isActive) implements LiveRows.Owner {
    @Override
    public long getAppliedOffset() {
      return offset;
    }

    @Override
    public void onBaseWritten(long baseOffset) {
      throw new AssertionError("a store without updates was merged");
    }

    @Override
    public void onRowsLost() {
      throw new AssertionError("the second store's base was lost");
    }
  }

  public ViewProgram getProgram() {
    return program;
  }

  public LiveRows getStore() {
    return store;
  }

  public RowBase getBase() {
    return store.getBase();
  }

  public long getMemoryBytes() {
    return store.getMemoryBytes();
  }

  public void applyUpdates(UpdateBatch batch, long evictionTime) {
    applyUpdates(batch, evictionTime, offset + 1);
  }

  public void applyUpdates(UpdateBatch batch, long evictionTime, long lastOffset) {
    store.applyUpdates(batch, evictionTime);
    offset = lastOffset;
  }

  /** Loads the row if necessary; see {@link RowStore#writeFeatures}. */
  public boolean writeFeatures(byte[] key, long evaluatedAt, ByteWriter output) {
    if (!store.prepareRow(key, RowStore.NEWEST_OFFSET, () -> {})) {
      runTasks(WorkClass.ROW_LOAD);
      assertThat(store.prepareRow(key, RowStore.NEWEST_OFFSET, () -> {})).isTrue();
    }
    return store.writeFeatures(key, evaluatedAt, output);
  }

  /** Freezes the chains. The merge runs with the tasks of {@link WorkClass#SEALING}. */
  public void startMerge() {
    store.requestMerge();
    manager.runHousekeeping();
  }

  /** Ends the running merge, or else starts one. */
  public void advanceMerge() {
    if (store.isMerging()) {
      runTasks(WorkClass.SEALING);
    } else {
      startMerge();
    }
  }

  /** Merges all chains, and removes what has expired from every row. */
  public void compactRows(long evictionTime) {
    runTasks(WorkClass.SEALING);
    layers.raiseEvictionTime(evictionTime);
    layers.replaceBase(runTask(layers.startMerge(++offset, true)));
    layers.discardUpdates();
    onBaseWritten(offset);
  }

  /** Merges all chains, and continues from the file alone. */
  public void restartFromDisk() {
    runTasks(WorkClass.SEALING);
    startMerge();
    runTasks(WorkClass.SEALING);
    attachBase(
        runTask(() -> RowBase.openFile(directory, program.getDefinition().id(), offset, memory)));
  }

  public long estimateLoadHeapBytes(byte[] key) {
    try (LoadRowTask task = layers.createLoadTask(key, null, RowStore.NEWEST_OFFSET)) {
      return task.estimateHeapBytes();
    }
  }

  public BaseRewriter startRewrite(long evictionTime) {
    layers.raiseEvictionTime(evictionTime);
    return layers.startRewrite(++offset, /* isDurable= */ false);
  }

  public void finishRewrite(BaseRewriter rewriter) {
    layers.replaceBase(runTask(() -> rewriter.tryFinishBase(0)));
    layers.discardUpdates();
  }

  public void attachBase(RowBase base) {
    if (store != null) {
      store.close();
    }
    offset = base.getOffset();
    layers = new LayeredRows(program, base);
    store = manager.addStore(layers, offset, this);
  }

  /** Advances the clock, and runs the housekeeping and the tasks that it starts. */
  public void runHousekeeping(long elapsedNanos) {
    nowNanos += elapsedNanos;
    manager.runHousekeeping();
    runTasks(WorkClass.RECOVERY);
    runTasks(WorkClass.SEALING);
    runTasks(WorkClass.REPAIR);
    for (long waitNanos = 0; waitNanos < IDLE_WAIT_NANOS; ) {
      nowNanos += waitNanos;
      waitNanos = scheduler.runNextSlice(WorkClass.MAINTENANCE);
    }
  }

  /** Returns the number of slices. */
  public int runTasks(WorkClass workClass) {
    int sliceCount = 0;
    for (; scheduler.runNextSlice(workClass) == 0; sliceCount++) {
      nowNanos++;
    }
    return sliceCount;
  }

  /** Runs no task. */
  public void advanceTime(long elapsedNanos) {
    nowNanos += elapsedNanos;
  }

  public void evictImage() {
    getBase().evictImage();
  }

  public static <T> T runTask(SlicedTask<T> task) {
    try {
      return SlicedTask.runToCompletion(task);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public long getAppliedOffset() {
    return offset;
  }

  @Override
  public long getMinReadOffset() {
    return minReadOffset;
  }

  @Override
  public boolean isActive() {
    return true;
  }

  @Override
  public void onBaseWritten(long baseOffset) {
    runTask(directory.createDeletion(file -> !keepsOldBases && file.offset() < baseOffset));
  }

  @Override
  public void onRowsLost() {
    attachBase(RowBase.createEmpty(directory, program.getDefinition().id(), memory));
  }

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  @Override
  public long getWallMillis() {
    throw new AssertionError("rows must follow the log's time");
  }

  /** Also checks that no memory and no file handle has leaked. */
  @Override
  public void close() {
    store.close();
    Arrays.stream(WorkClass.values()).forEach(this::runTasks);
    assertThat(memory.getUsedBytes()).isZero();
    assertThat(memory.getChainBytes()).isZero();
    assertThat(files.getOpenHandleCount()).isZero();
    memory.close();
  }
}
