package io.freshpipe.core.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.rowstore.RowMemory;
import io.freshpipe.core.runtime.HeapBudget;
import io.freshpipe.core.runtime.HeapShare;
import io.freshpipe.core.runtime.WorkClass;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** The sizes from 2,457 MiB on are the default heaps of machines with 8, 32 and 80 GiB. */
@ParameterizedClass
@ValueSource(longs = {384, 400, 1024, 2457, 9830, 24_576})
class HeapShareSumTest {
  private static final List<HeapShare> TASK_SHARES =
      Arrays.stream(WorkClass.values()).map(HeapShare::selectForTasks).distinct().toList();

  private final long heapBytes;
  private final HeapBudget budget;

  HeapShareSumTest(long heapMib) {
    heapBytes = heapMib << 20;
    budget = new HeapBudget(heapBytes);
  }

  @Test
  void allSharesFitInTheHeapTogether() {
    fillOtherShares();
    TASK_SHARES.forEach(share -> startTasks(share, heapBytes / 128));

    assertThat(sumUsedBytes()).isBetween(heapBytes * 3 / 4, heapBytes * 9 / 10);
  }

  @Test
  void workBorrowsOnlyWhatOtherWorkLeaves() {
    List<HeapShare> shares =
        List.of(
            HeapShare.RECOVERY_FOLDS,
            HeapShare.DECODED_REQUESTS,
            HeapShare.BINARY_REQUESTS,
            HeapShare.HTTP_BODIES);
    shares.forEach(this::fillShare);

    startTasks(HeapShare.REPLAY_FOLDS, heapBytes / 128);

    assertThat(budget.getAccount(HeapShare.REPLAY_FOLDS).getUsedBytes())
        .isBetween(1L, budget.getBytes(HeapShare.REPLAY_FOLDS));
  }

  @Test
  void mergeLoadAndFoldsOfMaximalRowsFitBesideThose() {
    fillOtherShares();
    try (RowMemory memory = new RowMemory(0, budget)) {
      for (HeapShare share : TASK_SHARES) {
        startTasks(
            share,
            share == HeapShare.HISTORY_MERGES
                ? budget.getAccount(share).computeIdleLimitBytes()
                : 2 * memory.getMaxRowBytes());
      }
    }

    assertThat(sumUsedBytes()).isLessThan(heapBytes);
  }

  @Test
  void throttledReplayKeepsItsLoanWhileTheOtherSharesFill() {
    startTasks(HeapShare.REPLAY_FOLDS, heapBytes / 128);
    fillOtherShares();
    TASK_SHARES.stream().filter(share -> share != HeapShare.REPLAY_FOLDS).forEach(this::fillShare);

    assertThat(sumUsedBytes()).isLessThan(heapBytes);
  }

  private void fillOtherShares() {
    Arrays.stream(HeapShare.values())
        .filter(share -> !TASK_SHARES.contains(share))
        .forEach(this::fillShare);
  }

  private void fillShare(HeapShare share) {
    HeapBudget.Account account = budget.getAccount(share);
    account.setUsedBytes(account.computeLimitBytes());
  }

  private void startTasks(HeapShare share, long taskBytes) {
    HeapReservations reservations = new HeapReservations(budget.getAccount(share));
    for (int index = 0; index < heapBytes / taskBytes; index++) {
      reservations.requestBytes(
          new ScheduledTask<>(Runnable::run, 1, index, 0, () -> true, _ -> {}, _ -> {}), taskBytes);
    }
  }

  private long sumUsedBytes() {
    return Arrays.stream(HeapShare.values())
        .mapToLong(share -> budget.getAccount(share).getUsedBytes())
        .sum();
  }
}
