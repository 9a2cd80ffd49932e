package io.freshpipe.core.compute.feature;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.serving.view.SegmentReplay;
import io.freshpipe.core.storage.rowstore.TestRows;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.FeatureFunction;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.ValueTag;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ManyStreamsReplayTest {
  @Test
  void replaysAViewWithMoreStreamsThanAPassHasSections() {
    List<StreamSchema> streams = new ArrayList<>();
    List<Feature> features = new ArrayList<>();
    List<RecordBatch> batches = new ArrayList<>();
    ByteWriter expected = new ByteWriter();
    for (int id = 1; id <= 100; id++) {
      streams.add(
          new StreamSchema(
              id, "s" + id, TestView.HOUR, TestView.FIELDS, List.of(), "id", "time", List.of()));
      features.add(
          new Feature("f" + id, id, FeatureFunction.FIRST, "amount", null, TestView.HOUR, 1000, 0));
      TestEvent event = new TestEvent(id, "key", TestView.NOW, false, List.of(id));
      batches.add(RecordBatch.create(id, 1, TestView.NOW, false, event.encodeRecord()));
      expected.writeByte(ValueTag.LONG);
      expected.writeSignedVarLong(id);
    }
    ViewProgram program =
        ViewProgram.compile(
            new ViewDefinition(1, "view", 1, 1, "card", features, List.of()),
            new Catalog(streams, List.of(), 2));
    SegmentReplay segments = new SegmentReplay();
    segments.sealSegment(batches);
    try (TestRows rows = new TestRows(program, 1L << 30, 4L << 30)) {
      segments.runBuild(rows, batches.size(), TestView.NOW);
      ByteWriter answer = new ByteWriter();
      rows.writeFeatures("key".getBytes(UTF_8), TestView.NOW, answer);
      assertThat(answer.toByteArray()).isEqualTo(expected.toByteArray());
    }
  }
}
