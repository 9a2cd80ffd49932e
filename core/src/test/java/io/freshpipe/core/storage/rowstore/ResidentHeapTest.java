package io.freshpipe.core.storage.rowstore;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.HeapShare;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ResidentHeapTest {
  private static final long HEAP_BYTES = 400 << 20;

  @AutoClose private final RowMemory memory = new RowMemory(1 << 30, HEAP_BYTES);

  @Test
  void waitingRequestEvictsCachedRowsAndMergesChainsButDiscardsNone() {
    long targetChainBytes = memory.getTargetChainBytes();
    long maxChainBytes = memory.getMaxChainBytes();

    memory.getHeapBudget().setRequestDemand(HEAP_BYTES / 3);

    assertThat(memory.getHeapLimitBytes()).isEqualTo(HEAP_BYTES / 16);
    assertThat(memory.getTargetChainBytes()).isLessThan(targetChainBytes / 4);
    assertThat(memory.getMaxChainBytes()).isEqualTo(maxChainBytes);
  }

  @Test
  void cachedRowsAndFoldsYieldToTheIds() {
    assertThat(memory.getHeapLimitBytes()).isEqualTo(HEAP_BYTES / 5);
    assertThat(memory.getMaxFoldBytes()).isEqualTo(HEAP_BYTES / 20);

    memory.getHeapBudget().getAccount(HeapShare.RECENT_IDS).setUsedBytes(HEAP_BYTES * 2 / 5);

    assertThat(memory.getHeapLimitBytes()).isEqualTo(HEAP_BYTES / 16);
    assertThat(memory.getMaxFoldBytes()).isLessThan(HEAP_BYTES / 64);
  }
}
