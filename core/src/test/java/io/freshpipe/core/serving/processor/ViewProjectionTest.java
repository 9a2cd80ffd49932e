package io.freshpipe.core.serving.processor;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.compute.feature.UpdateBatch;
import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.core.compute.pipeline.PipelineCompiler;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ViewProjectionTest {
  private static final int RECORD_COUNT = 1000;

  @ParameterizedTest
  @ValueSource(longs = {0, 123})
  void projectsEachLaterRecordOnceInBatchesOfLimitedSize(long startOffset) {
    String yaml =
        """
        streams:
          payments: {retention: 1d, fields: {id: string}, keys: {card: id}}
        views:
          cards:
            version: 1
            entity: card
            features:
              padded: {stream: payments, function: last, value: id || '%s'}
        """
            .formatted("x".repeat(8000));
    Catalog catalog = PipelineCompiler.apply(Catalog.EMPTY, yaml, 0).catalog();
    ViewProjection projection =
        new ViewProjection(ViewProgram.compile(catalog.findGroup(1).definition(), catalog));
    RecordBatch batch = createBatch();

    long updateCount = 0;
    for (long offset = startOffset; offset < RECORD_COUNT; ) {
      UpdateBatch updates = new UpdateBatch();
      offset = projection.projectRecords(batch, offset, updates);
      updateCount += updates.getUpdateCount();
      assertThat(updates.getByteCount()).isBetween(8000, 300_000);
      assertThat(updateCount).isEqualTo(offset - startOffset);
    }
  }

  private static RecordBatch createBatch() {
    RecordWriter writer = new RecordWriter();
    ByteWriter records = new ByteWriter();
    for (int i = 0; i < RECORD_COUNT; i++) {
      writer.beginEvent(new byte[] {1}, i);
      writer.addString("c");
      writer.writeRecord(1, 1, new byte[] {'c'}, records);
    }
    return RecordBatch.create(1, RECORD_COUNT, RECORD_COUNT, false, records);
  }
}
