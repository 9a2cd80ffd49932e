package io.freshpipe.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.record.RecordWriter;
import io.freshpipe.protocol.scan.ScanRow;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExplanationTest {
  @ParameterizedTest
  @CsvSource({"8, 2000", "1024, 93"})
  void keepsTheNewestEventsWhoseFieldNamesFit(int fieldCount, int expectedCount) {
    StreamSchema stream =
        new StreamSchema(
            1,
            "payments",
            1000,
            IntStream.range(0, fieldCount)
                .mapToObj(
                    index -> new StreamSchema.Field("f%0127d".formatted(index), FieldType.LONG))
                .toList(),
            List.of(new StreamSchema.KeyBinding(1, "card", 0)),
            "event_id",
            "event_time",
            List.of());
    Explanation.Collector rows =
        new Explanation.Collector(new Catalog(List.of(stream), List.of(), 1));
    RecordWriter writer = new RecordWriter();
    writer.beginEvent(new byte[] {'e'}, 1);
    ByteWriter record = new ByteWriter();
    writer.writeRecord(1, 1, new byte[] {'k'}, record);

    for (long offset = 1; offset <= 2000; offset++) {
      rows.addRow(new ScanRow(record.toByteArray(), offset, 1, List.of()));
    }

    assertThat(rows.eventsByOffset).hasSize(expectedCount).containsKey(2000L);
    assertThat(rows.hasEarlierEvents).isEqualTo(expectedCount < 2000);
  }
}
