package io.freshpipe.core.log.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.HeapBudget;
import io.freshpipe.core.base.runtime.HeapShare;
import io.freshpipe.core.base.runtime.ShardWeight;
import io.freshpipe.core.consensus.raft.SharedWal;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.log.state.NodeLimits;
import io.freshpipe.core.log.state.ResourceLimits;
import io.freshpipe.core.storage.rowstore.RowMemory;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The entries that all followers of a node store beyond its memory limits. */
class FollowerOverflowTest {
  private static final int ENTRY_BYTES = 1 << 20;
  private static final int RESENT_ENTRY_COUNT = 8;

  private final HeapBudget budget = new HeapBudget(1 << 30);
  @AutoClose private final RowMemory memory = new RowMemory(0, budget);
  private final ResourceLimits limits =
      new ResourceLimits(
          new NodeLimits(budget, LogTuning.DEFAULT, 2),
          new ShardWeight(),
          memory,
          new SharedWal(null, null),
          null);

  @Test
  void onlyTheResendThatFillsTheAllowanceExceedsIt() {
    limits.addUsage(budget.getBytes(HeapShare.LOG_TAIL), 0);

    assertThat(storeResend(0)).isEqualTo(RESENT_ENTRY_COUNT);
    assertThat(storeResend(1)).isEqualTo(RESENT_ENTRY_COUNT);
    assertThat(storeResend(2)).isZero();
  }

  @Test
  void partitionsTakeTurnsAfterAStartFarAboveTheLimit() {
    limits.addUsage(2 * budget.getBytes(HeapShare.LOG_TAIL), 0);
    assertThat(storeResend(0)).isEqualTo(RESENT_ENTRY_COUNT);
    assertThat(storeResend(1)).isZero();

    limits.addUsage(-(RESENT_ENTRY_COUNT + 1L) * ENTRY_BYTES, 0);

    assertThat(storeResend(1)).isEqualTo(RESENT_ENTRY_COUNT);
  }

  private int storeResend(int partition) {
    int storedCount = 0;
    for (; storedCount < RESENT_ENTRY_COUNT && limits.tryAdmitOverflow(partition); storedCount++) {
      limits.addUsage(ENTRY_BYTES, 0);
    }
    return storedCount;
  }
}
