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
  @ExpectedToFail(
      value = "Requests of the binary protocol and the lookup cache do not yield",
      withExceptions = AssertionError.class)
  void binaryRequestsAndTheLookupCacheFitBesideThose() {
    HeapBudget budget = new HeapBudget(HEAP_BYTES, () -> MAX_RESIDENT_BYTES);
    long fixedBytes = HEAP_BYTES / 8 + HEAP_BYTES / 16;

    assertThat(MAX_RESIDENT_BYTES + fillShares(budget, budget.getMaxFoldBytes()) + fixedBytes)
        .isLessThan(HEAP_BYTES);
  }

  /** Returns the sum of the shares after each work class has taken all that it can. */
  private static long fillShares(HeapBudget budget, long taskBytes) {
    long workBytes = 0;
    for (int workClass = 0; workClass < WORK_CLASS_COUNT; workClass++) {
      HeapReservations reservations = new HeapReservations(budget);
      for (int index = 0; index < HEAP_BYTES / taskBytes; index++) {
        ScheduledTask<Boolean> task =
            new ScheduledTask<>(1, index, 0, () -> true, _ -> {}, _ -> {});
        reservations.requestBytes(task, taskBytes);
        workBytes += task.isWaitingForHeap ? 0 : taskBytes;
      }
    }
    HeapShare requests = new HeapShare(budget);
    requests.addBytes(budget.computeAvailableRequestBytes());
    return workBytes
        + requests.getUsedBytes()
        + new HeapShare(budget)
            .computeLimitBytes(MIN_BODY_SHARE_BYTES, budget.getNetworkBufferBytes())
        + 2 * budget.getQueueBytes()
        + budget.getWalBacklogBytes();
  }
}
