package io.freshpipe.core.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.runtime.HeapBudget;
import io.freshpipe.core.runtime.HeapShare;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class HeapShareSumTest {
  private static final long HEAP_BYTES = 400 << 20;
  private static final long MAX_RESIDENT_BYTES =
      (HEAP_BYTES - HeapBudget.FIXED_HEAP_BYTES) * 3 / 5 + HEAP_BYTES / 16;
  private static final long TASK_BYTES = HEAP_BYTES / 128;
  private static final long MIN_BODY_SHARE_BYTES = 18 << 20;

  /** Replays, recovery, merges of history, merges of rows and loads of rows. */
  private static final int WORK_CLASS_COUNT = 5;

  private static final int ROW_CLASS_COUNT = 2;

  /** A maximal row and its encoding. */
  private static final long MAX_ROW_TASK_BYTES = HEAP_BYTES / 16;

  @Test
  void allSharesFitInTheHeapTogether() {
    assertThat(fillShares(new HeapBudget(HEAP_BYTES), TASK_BYTES)).isLessThan(HEAP_BYTES);
  }

  @Test
  void minimumSharesFitBesideMaximalResidentData() {
    HeapBudget budget = new HeapBudget(HEAP_BYTES, () -> MAX_RESIDENT_BYTES);

    assertThat(MAX_RESIDENT_BYTES + fillShares(budget, budget.getMaxFoldBytes()))
        .isLessThan(HEAP_BYTES);
  }

  @Test
  void binaryRequestsAndTheLookupCacheFitBesideThose() {
    HeapBudget budget = new HeapBudget(HEAP_BYTES, () -> MAX_RESIDENT_BYTES);

    assertThat(
            MAX_RESIDENT_BYTES
                + fillShares(budget, budget.getMaxFoldBytes())
                + computeUnreservedBytes(budget))
        .isLessThan(HEAP_BYTES);
  }

  @Test
  @ExpectedToFail(
      value = "One merge and one load of a maximal row always run, and neither shrinks",
      withExceptions = AssertionError.class)
  void mergeAndLoadOfMaximalRowsFitBesideThose() {
    HeapBudget budget = new HeapBudget(HEAP_BYTES, () -> MAX_RESIDENT_BYTES);
    long rowTaskBytes = fillWorkClasses(budget, ROW_CLASS_COUNT, MAX_ROW_TASK_BYTES);
    long foldBytes =
        fillWorkClasses(budget, WORK_CLASS_COUNT - ROW_CLASS_COUNT, budget.getMaxFoldBytes());

    assertThat(
            MAX_RESIDENT_BYTES
                + rowTaskBytes
                + foldBytes
                + fillRequestShares(budget)
                + computeUnreservedBytes(budget))
        .isLessThan(HEAP_BYTES);
  }

  private static long computeUnreservedBytes(HeapBudget budget) {
    return budget.computeSharedBinaryRequestBytes()
        + budget.getConnectionRequestBytes()
        + budget.computeLookupCacheBytes(Long.MAX_VALUE);
  }

  /** Returns the sum of the shares after each work class has taken all that it can. */
  private static long fillShares(HeapBudget budget, long taskBytes) {
    return fillWorkClasses(budget, WORK_CLASS_COUNT, taskBytes) + fillRequestShares(budget);
  }

  private static long fillWorkClasses(HeapBudget budget, int classCount, long taskBytes) {
    long workBytes = 0;
    for (int workClass = 0; workClass < classCount; workClass++) {
      HeapReservations reservations = new HeapReservations(budget);
      for (int index = 0; index < HEAP_BYTES / taskBytes; index++) {
        ScheduledTask<Boolean> task =
            new ScheduledTask<>(1, index, 0, () -> true, _ -> {}, _ -> {});
        reservations.requestBytes(task, taskBytes);
        workBytes += task.isWaitingForHeap ? 0 : taskBytes;
      }
    }
    return workBytes;
  }

  private static long fillRequestShares(HeapBudget budget) {
    HeapShare requests = new HeapShare(budget);
    requests.addBytes(budget.computeAvailableRequestBytes());
    return requests.getUsedBytes()
        + new HeapShare(budget)
            .computeLimitBytes(MIN_BODY_SHARE_BYTES, budget.getNetworkBufferBytes())
        + 2 * budget.getQueueBytes()
        + budget.getWalBacklogBytes();
  }
}
