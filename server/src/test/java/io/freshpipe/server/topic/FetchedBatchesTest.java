package io.freshpipe.server.topic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FetchedBatchesTest {
  private final FetchedBatches batches = new FetchedBatches();

  @ParameterizedTest
  @EnumSource(CompressionType.class)
  void limitsTheBytesOfAValueAndOfAPoll(CompressionType compression) {
    Header[] headers = {new RecordHeader("trace", new byte[300])};
    RecordBatch batch =
        readBatch(
            MemoryRecords.withRecords(
                Compression.of(compression).build(),
                new SimpleRecord(
                    5, new byte[9], new byte[BoundedRecord.MAX_VALUE_BYTES + 1], headers),
                new SimpleRecord(6, new byte[9], null, headers),
                new SimpleRecord(new byte[FetchedBatches.TARGET_POLL_BYTES]),
                new SimpleRecord(4, new byte[9], new byte[] {1, 2}, headers)));
    Iterator<Record> records = batch.streamingIterator(BufferSupplier.NO_CACHING);

    Record oversized = records.next();
    assertThat(oversized.headers()).isNotEmpty();
    assertThat(oversized.value().remaining()).isLessThan(FetchedBatches.TARGET_POLL_BYTES);
    assertThat(records.next().value()).isNull();
    assertThat(records.next().value().remaining()).isEqualTo(FetchedBatches.TARGET_POLL_BYTES);
    Record last = records.next();
    assertThatThrownBy(last::value).isInstanceOf(KafkaException.class);

    batches.startPoll(Map.of(0, 3L));
    assertThat(last.headers()).isEmpty();
    assertThat(last.value()).isEqualTo(ByteBuffer.wrap(new byte[] {1, 2}));
    assertThat(List.of(last.offset(), last.timestamp())).containsExactly(3L, 4L);
    assertThat(records.hasNext()).isFalse();
  }

  @Test
  void findsTheOffsetsThatNoCompleteBatchHas() {
    readBatch(createBatch(0, 1));
    readBatch(createBatch(2));
    readBatch(createBatch(4));
    readBatch(createBatch(5, 7));
    assertThat(batches.hasCompactedOffset(0, 1, 3)).isFalse();
    assertThat(batches.hasCompactedOffset(0, 2, 4)).isTrue();
    assertThat(batches.hasCompactedOffset(0, 4, 5)).isFalse();
    assertThat(batches.hasCompactedOffset(0, 6, 7)).isTrue();
  }

  private RecordBatch readBatch(MemoryRecords records) {
    return batches.wrapRecords(0, records).batches().iterator().next();
  }

  private static MemoryRecords createBatch(long... offsets) {
    MemoryRecordsBuilder builder =
        MemoryRecords.builder(
            ByteBuffer.allocate(256), Compression.NONE, TimestampType.CREATE_TIME, offsets[0]);
    for (long offset : offsets) {
      builder.appendWithOffset(offset, new SimpleRecord(new byte[1]));
    }
    return builder.build();
  }
}
