package io.freshpipe.core.log.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.compute.pipeline.PipelineCompiler;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordWriter;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class HotKeyTrackerTest {
  @Test
  void estimatesPeriodicHotKeyAndForgetsIt() {
    Catalog catalog =
        PipelineCompiler.apply(
                Catalog.EMPTY,
                "streams: {s: {retention: 1d, fields: {a: string, b: string}, keys: {card: a, shop: b}}}",
                0)
            .catalog();
    HotKeyTracker tracker = new HotKeyTracker();
    for (int index = 0; index < 80_000; index++) {
      boolean isHot = index % 8 == 3;
      String key = isHot ? "hot" : "key-" + index;
      RecordWriter writer = new RecordWriter();
      writer.beginEvent(new byte[1], 0);
      writer.addString(key);
      ByteWriter record = new ByteWriter();
      writer.writeRecord(1, 1 + index % 2, key.getBytes(StandardCharsets.UTF_8), record);
      tracker.addRecord(
          isHot ? 70 : index % 50,
          RecordCursor.openRecord(record.toByteArray()),
          catalog,
          index / 8);
    }

    HotKeyTracker.Estimate estimate = tracker.findEstimate(HotKeyTracker.WINDOW_MILLIS);
    assertThat(estimate.partition()).isEqualTo(70);
    assertThat(estimate.key()).isEqualTo("shop=hot");
    HotKeyTracker.Rates rates = tracker.getRates(HotKeyTracker.WINDOW_MILLIS);
    assertThat(rates.eventsPerSecond()).isBetween(3800.0, 4200.0);
    assertThat(rates.partitionRates().get(70)).isBetween(900.0, 1100.0);
    assertThat(estimate.share()).isBetween(0.11, 0.14);
    assertThat(estimate.recordsPerSecond()).isBetween(900.0, 1100.0);
    assertThat(tracker.getRates(HotKeyTracker.WINDOW_MILLIS + 1000).eventsPerSecond()).isZero();
    assertThat(tracker.findEstimate(2 * HotKeyTracker.WINDOW_MILLIS)).isNull();
  }
}
