package io.freshpipe.core.log.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.core.compute.pipeline.PipelineCompiler;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordWriter;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CopyValidationTest {
  private static final long NOW_MILLIS = 1_800_000_000_000L;

  @Test
  void onlyACopyMayBeFarOutsideTheRetention() throws Exception {
    assertThat(validateOldRecord(true)).isEqualTo(1);
    assertThatThrownBy(() -> validateOldRecord(false))
        .hasMessageContaining("far outside the retention");
  }

  private static int validateOldRecord(boolean isCopy) throws Exception {
    String yaml =
        "streams: {payments: {retention: 1d, fields: {card: string}, keys: {card: card}}}";
    Catalog catalog = PipelineCompiler.apply(Catalog.EMPTY, yaml, 0).catalog();
    RecordWriter writer = new RecordWriter();
    writer.beginEvent(new byte[] {'e'}, NOW_MILLIS - TimeUnit.DAYS.toMillis(40));
    writer.addString("c");
    ByteWriter output = new ByteWriter();
    writer.writeRecord(1, 1, new byte[] {'c'}, output);
    RecordCursor cursor = new RecordCursor();
    cursor.reset(output.getArray(), 0, output.getSize());
    return RecordValidator.validateRecords(cursor, catalog, 0, 1, NOW_MILLIS, isCopy);
  }
}
