package io.freshpipe.client.routing;

import static io.freshpipe.client.Fixtures.createEvent;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A partition has one batch in flight, so a busy one needs larger batches than the others. */
class SkewedBackfillTest {
  private static final int BASE_BYTES = WriteRouter.BACKFILL.minBatchBytes();

  @Test
  void batchesGrowInProportionToThePartitionsLoad() {
    assertThat(measureFirstBatchBytes(index -> "c-" + index)).isLessThan(BASE_BYTES * 5 / 4);
    // That partition has 7/12 of the records, which is 3.5 times the mean of 6 partitions.
    assertThat(measureFirstBatchBytes(index -> "c-" + index * (index % 2)))
        .isBetween(3 * BASE_BYTES, 4 * BASE_BYTES);
  }

  private static int measureFirstBatchBytes(IntFunction<String> keyByIndex) {
    FakeCluster cluster = new FakeCluster();
    List<EncodedEvent> events =
        IntStream.range(0, 3000)
            .mapToObj(
                index -> createEvent("e".repeat(100) + index, "card_id", keyByIndex.apply(index)))
            .map(event -> cluster.core.getEncoder().encode("payments", event))
            .toList();
    List<WriteResult> results =
        cluster.awaitResult(
            1000, callback -> cluster.core.writeBackfill(events, WriteOptions.DEFAULT, callback));
    assertThat(results).allMatch(WriteResult::isAcknowledged);
    return cluster.writes.get(0).records().length;
  }
}
