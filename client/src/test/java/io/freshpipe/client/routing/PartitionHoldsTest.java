package io.freshpipe.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.PartitionKeys;
import io.freshpipe.protocol.message.PartitionedWatermark;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PartitionHoldsTest {
  @Test
  void holdFromBeforeASplitAppliesToBothHalves() {
    PartitionHolds<Long> holds = new PartitionHolds<>();
    holds.addCount(new PartitionKeys(1, 4), 10L, 1);
    holds.addCount(new PartitionKeys(6, 8), 20L, 1);

    assertThat(holds.limitValue(100L, 100L).withPartitionCount(8).lowerValues())
        .isEqualTo(Map.of(1, 10L, 5, 10L, 2, 20L, 6, 20L));
    holds.addCount(new PartitionKeys(1, 4), 10L, -1);
    assertThat(holds.limitValue(100L, 100L))
        .isEqualTo(new PartitionedWatermark<>(100L, Map.of(6, 20L), 8));
  }
}
