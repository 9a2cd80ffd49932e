package io.freshpipe.core.base.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.freshpipe.core.base.runtime.HeapBudget;
import io.freshpipe.core.base.runtime.HeapShare;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.storage.rowstore.RowMemory;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** The sizes from 2,457 MiB on are the default heaps of machines with 8, 32 and 80 GiB. */
@ParameterizedClass
@ValueSource(longs = {192, 256, 384, 400, 1024, 2457, 9830, 24_576})
class HeapShareSumTest {
  private static final List<HeapShare> TASK_SHARES =
      Arrays.stream(WorkClass.values()).map(HeapShare::selectForTasks).distinct().toList();

  private static final long SMALLEST_HEAP_BYTES = 192 << 20;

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
    startMaximalTasks(TASK_SHARES);

    assertThat(sumUsedBytes()).isLessThan(heapBytes);
  }

  @Test
  void foldsOfMaximalRowsFitBesideTheLoanOfAThrottledReplay() {
    assumeRowLimitFollowsHeap();
    HeapReservations replays = startTasks(HeapShare.REPLAY_FOLDS, heapBytes / 1024);
    fillOtherShares();
    startMaximalTasks(
        TASK_SHARES.stream().filter(share -> share != HeapShare.REPLAY_FOLDS).toList());
    Stream.generate(replays::findRecalledTask)
        .takeWhile(Objects::nonNull)
        .forEach(task -> replays.requestBytes(task, 0));

    assertThat(sumUsedBytes()).isLessThan(heapBytes);
  }

  @Test
  void largeKeyOfAScanFitsBesideFullSharesAndMaximalRows() {
    assumeRowLimitFollowsHeap();
    fillOtherShares();
    startMaximalTasks(TASK_SHARES);
    budget.getAccount(HeapShare.LARGE_SCAN_KEY).tryReserveAll();

    assertThat(sumUsedBytes()).isLessThan(heapBytes);
  }

  @Test
  void largeKeyOfAScanFitsBesideFullCachesAndIds() {
    Stream.of(HeapShare.RECENT_IDS, HeapShare.CACHED_ROWS, HeapShare.LOOKUP_CACHE)
        .forEach(this::fillShare);
    HeapBudget.Account largeKey = budget.getAccount(HeapShare.LARGE_SCAN_KEY);

    assertThat(largeKey.tryReserveAll()).isTrue();
    assertThat(largeKey.isOvercommitted()).isFalse();
  }

  @Test
  void minimumsFitInTheSmallestAcceptedHeap() {
    HeapBudget small = new HeapBudget(SMALLEST_HEAP_BYTES);

    assertThatThrownBy(() -> HeapBudget.checkNodeHeapSize(SMALLEST_HEAP_BYTES - 1))
        .hasMessageContaining("at least 192 MiB");
    assertThat(sumMinimums(small)).isLessThan(small.getHeapBytes());
  }

  @Test
  void allSharesFitInTheSmallestAcceptedHeap() {
    HeapBudget small = new HeapBudget(SMALLEST_HEAP_BYTES);
    HeapBudget.checkNodeHeapSize(SMALLEST_HEAP_BYTES);

    assertThat(sumMinimums(small) + small.getAccount(HeapShare.RECENT_IDS).getMaxBytes())
        .isLessThanOrEqualTo(SMALLEST_HEAP_BYTES * 9 / 10);
  }

  private static long sumMinimums(HeapBudget heapBudget) {
    return Arrays.stream(HeapShare.values()).mapToLong(heapBudget::getBytes).sum();
  }

  /** In a larger heap, a maximal row is a smaller fraction. */
  private void assumeRowLimitFollowsHeap() {
    assumeTrue(heapBytes <= 8L << 30);
  }

  private void startMaximalTasks(List<HeapShare> shares) {
    try (RowMemory memory = new RowMemory(0, budget)) {
      for (HeapShare share : shares) {
        startTasks(
            share,
            share == HeapShare.HISTORY_MERGES
                ? budget.getAccount(share).computeIdleLimitBytes()
                : 2 * memory.getMaxRowBytes());
      }
    }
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

  private HeapReservations startTasks(HeapShare share, long taskBytes) {
    HeapReservations reservations = new HeapReservations(budget.getAccount(share));
    for (int index = 0; index < heapBytes / taskBytes; index++) {
      reservations.requestBytes(
          new ScheduledTask<>(Runnable::run, 1, index, 0, () -> true, _ -> {}, _ -> {}), taskBytes);
    }
    return reservations;
  }

  private long sumUsedBytes() {
    return Arrays.stream(HeapShare.values())
        .mapToLong(share -> budget.getAccount(share).getUsedBytes())
        .sum();
  }
}
