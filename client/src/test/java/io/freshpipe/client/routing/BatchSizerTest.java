package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BatchSizerTest {
  private static final int MIN_BYTES = 32 << 10;
  private static final int MAX_BYTES = 512 << 10;

  private final BatchSizer sizer = new BatchSizer(MIN_BYTES, MAX_BYTES);

  @Test
  void growsOverLongRoundTripAndShrinksOnceBatchesQueue() {
    acknowledgeFullBatches(20, 100);
    assertThat(sizer.computeTargetBytes(1)).isEqualTo(MAX_BYTES);

    acknowledgeFullBatches(4, 300);
    assertThat(sizer.computeTargetBytes(1)).isEqualTo(MIN_BYTES);
  }

  @Test
  void doesNotGrowWhileBatchesAreNotFull() {
    sizer.recordAcknowledgment(MIN_BYTES - 1, MILLISECOND);

    assertThat(sizer.computeTargetBytes(1)).isEqualTo(MIN_BYTES);
  }

  private void acknowledgeFullBatches(int batchCount, long latencyMillis) {
    for (int i = 0; i < batchCount; i++) {
      sizer.recordAcknowledgment(sizer.computeTargetBytes(1), latencyMillis * MILLISECOND);
    }
  }
}
