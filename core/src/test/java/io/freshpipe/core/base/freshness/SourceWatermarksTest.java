package io.freshpipe.core.base.freshness;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.compute.pipeline.PipelineCompiler;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.message.PartitionedWatermark;
import io.freshpipe.protocol.message.SourcePart;
import io.freshpipe.protocol.message.SourceProgress;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SourceWatermarksTest {
  @Test
  void ageIsUnknownWhileOnePartitionHasNoBarrier() {
    Catalog catalog =
        PipelineCompiler.apply(
                Catalog.EMPTY,
                "streams: {s: {retention: 1d, fields: {c: long}, keys: {card: c}, sources: [east]}}",
                0)
            .catalog();
    SourceInstant now = new SourceInstant(1, 1, 1_800_000_000_000L);
    SourceWatermarks watermarks = new SourceWatermarks();
    watermarks.addClaim(
        new SourceClaim(
            new SourceWatermarks.SourceId(1, "east"),
            SourcePart.WHOLE,
            SourceProgress.NO_EVENT_TIMES,
            new PartitionedWatermark<>(now, Map.of(1, SourceInstant.NONE))),
        0);

    SourceWatermarks.Status status =
        watermarks.listStatuses(catalog, 2, now, instant -> instant).getFirst();

    assertThat(status.ageMillis()).isNull();
    assertThat(status.laggingPartitions()).containsExactly(1);
  }
}
