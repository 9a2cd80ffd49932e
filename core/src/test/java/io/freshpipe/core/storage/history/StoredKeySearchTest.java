package io.freshpipe.core.storage.history;

import static io.freshpipe.core.storage.history.TestLog.START_MILLIS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Arrays;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoredKeySearchTest {
  private static final int RECORD_COUNT = 5000;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsExactlyTheStoredKeysAndSkipsMostOthersByTheFilter(boolean hasIdKeys)
      throws IOException {
    TestReplica replica = new TestReplica();
    // Every hundredth event is days late, so the section has several filters.
    replica.sealBatches(
        new TestLog()
            .appendBatch(
                START_MILLIS,
                true,
                IntStream.range(0, RECORD_COUNT)
                    .mapToObj(
                        i ->
                            TestEvent.create(
                                "k" + 2 * i,
                                (hasIdKeys ? "k" : "e") + 2 * i,
                                START_MILLIS - (i % 100 == 0 ? 1L << 29 : i)))
                    .toList()));
    SegmentRange range = replica.getRanges(0, RECORD_COUNT).getFirst();
    NavigableSet<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
    IntStream.range(0, 2 * RECORD_COUNT).forEach(i -> keys.add(("k" + i).getBytes(UTF_8)));

    assertThat(
            range.findStoredKeys(1, 1, keys).stream()
                .map(key -> Integer.parseInt(new String(key, UTF_8).substring(1))))
        .hasSize(RECORD_COUNT)
        .allMatch(number -> number % 2 == 0);
    try (SegmentFile file = new SegmentFile(range.getSegment())) {
      assertThat(
              StoredKeySearch.filterKeys(
                  file, range.getSegment().getSummary().sections().getFirst(), keys))
          .hasSizeBetween(
              hasIdKeys ? RECORD_COUNT : keys.size(), hasIdKeys ? RECORD_COUNT + 50 : keys.size());
    }
    assertThat(
            RewriteHeap.estimateFilterBytes(range.getSegment().getSummary().sections().getFirst()))
        .isEqualTo(RECORD_COUNT * (hasIdKeys ? 30L : 20L));
  }
}
