package io.freshpipe.core.operations.rejected;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.compute.pipeline.PipelineCompiler;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.rejected.RejectedRecord;
import java.util.List;
import org.junit.jupiter.api.Test;

class RejectedExpiryTest {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final long DAY_MILLIS = 86_400_000;

  @Test
  void clockJumpRemovesNoRecordAheadOfTheRetentionHorizon() {
    RejectedStore store = new RejectedStore();
    RejectedRecord record = new RejectedRecord(1, "producer", "invalid", new byte[1]);
    store.applyCommand(
        new RejectedCommand.AddBatches(List.of(new RejectedCommand.Batch(1, List.of(record)))),
        START_MILLIS);
    long wrongTime = START_MILLIS + 100 * DAY_MILLIS;

    assertThat(store.planExpiry(createCatalog(START_MILLIS - DAY_MILLIS), wrongTime)).isEmpty();
    assertThat(store.planExpiry(createCatalog(START_MILLIS), wrongTime)).hasSize(1);
  }

  private static Catalog createCatalog(long horizon) {
    String yaml =
        "streams: {payments: {retention: 1d, fields: {card: string}, keys: {card: card}}}";
    Catalog catalog = PipelineCompiler.apply(Catalog.EMPTY, yaml, 0).catalog();
    return catalog.withStreams(List.of(catalog.findStream(1).withRetentionHorizon(horizon)));
  }
}
