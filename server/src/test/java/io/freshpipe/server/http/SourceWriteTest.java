package io.freshpipe.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.protocol.PartitionKeys;
import java.util.List;
import org.junit.jupiter.api.Test;

class SourceWriteTest {
  @Test
  void unknownEventWithoutRecordsHoldsEveryPartition() {
    SourceWrite write = new SourceWrite(List.of(EncodedEvent.createInvalid("unknown field")), null);

    assertThat(write.listPendingPartitions(0)).containsExactly(new PartitionKeys(0, 1));
  }
}
