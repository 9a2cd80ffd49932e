package io.freshpipe.core.rowstore;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.runtime.HeapBudget;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ResidentHeapTest {
  private static final long HEAP_BYTES = 400 << 20;

  @AutoClose private final RowMemory memory = new RowMemory(1 << 30, HEAP_BYTES);
  private final HeapBudget budget = new HeapBudget(HEAP_BYTES, memory::getResidentHeapBytes);

  @Test
  void cachedRowsAndSharesYieldToTheIds() {
    assertThat(memory.getHeapLimitBytes()).isEqualTo(HEAP_BYTES / 5);
    assertThat(budget.scaleShare(1000)).isEqualTo(1000);

    memory.setLogBytes(HEAP_BYTES * 2 / 5);

    assertThat(memory.getHeapLimitBytes()).isEqualTo(HEAP_BYTES / 16);
    assertThat(budget.scaleShare(1000)).isEqualTo(250);
    assertThat(budget.computeAvailableRequestBytes()).isEqualTo(HEAP_BYTES / 12);
  }
}
