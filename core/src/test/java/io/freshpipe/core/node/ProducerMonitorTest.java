package io.freshpipe.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.ManualClock;
import io.freshpipe.core.metadata.report.BlockedProducer;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.HistoryId;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import org.junit.jupiter.api.Test;

class ProducerMonitorTest {
  private final ManualClock clock = new ManualClock();
  private final ProducerMonitor monitor = new ProducerMonitor(clock);

  @Test
  void listsRepeatedRefusalsOfLiveWritesUntilTheyEnd() {
    refuseWrite(false, ErrorCode.OVERLOADED);
    assertThat(monitor.listBlockedProducers()).isEmpty();
    refuseWrite(false, ErrorCode.OVERLOADED);
    assertThat(monitor.listBlockedProducers())
        .containsExactly(
            new BlockedProducer(
                BlockedProducer.Protocol.JAVA, "", "", 2000, "partition 3: the disk is full"));
    clock.advanceMillis(10_000);
    assertThat(monitor.listBlockedProducers()).isEmpty();
  }

  @Test
  void anotherResultOfThePartitionEndsTheListing() {
    refuseWrite(false, ErrorCode.OVERLOADED);
    refuseWrite(false, ErrorCode.OVERLOADED);
    refuseWrite(false, ErrorCode.NOT_LEADER);

    assertThat(monitor.listBlockedProducers()).isEmpty();
  }

  @Test
  void ignoresIsolatedRefusals() {
    refuseWrite(false, ErrorCode.OVERLOADED);
    refuseWrite(false, ErrorCode.NOT_LEADER);
    refuseWrite(false, ErrorCode.OVERLOADED);

    assertThat(monitor.listBlockedProducers()).isEmpty();
  }

  @Test
  void ignoresBackfillAndRedirects() {
    for (int round = 0; round < 2; round++) {
      refuseWrite(true, ErrorCode.UNAVAILABLE);
      refuseWrite(false, ErrorCode.NOT_LEADER);
    }
    assertThat(monitor.listBlockedProducers()).isEmpty();
  }

  @Test
  void manyBlockedProducersHideNoOtherStreamsSchema() {
    for (int i = 0; i <= 100; i++) {
      monitor.recordBlockedProducer(
          new BlockedProducer(
              BlockedProducer.Protocol.KAFKA,
              "p-" + i,
              i < 100 ? "logins" : "payments",
              2000,
              "",
              7));
    }

    assertThat(monitor.listBlockedProducers())
        .hasSize(32)
        .map(BlockedProducer::stream)
        .contains("payments");
  }

  private void refuseWrite(boolean isBackfill, ErrorCode code) {
    monitor
        .observeWrite(
            new Request.Write(1, 3, 1, HistoryId.INITIAL, isBackfill, new byte[0]), _ -> {})
        .accept(new Response.Failure(1, code, 1, 1, "the disk is full"));
    clock.advanceMillis(2000);
  }
}
