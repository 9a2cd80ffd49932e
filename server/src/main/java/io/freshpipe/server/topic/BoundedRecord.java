package io.freshpipe.server.topic;

import java.nio.ByteBuffer;
import java.util.function.IntFunction;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * A record of any message format, without its producer's headers. A value that exceeds {@link
 * #MAX_VALUE_BYTES} is replaced by a prefix.
 *
 * @param key null also if it exceeds {@link #MAX_KEY_BYTES}
 * @param valueSize negative for a tombstone
 * @param readValue returns the given number of the value's first bytes
 */
record BoundedRecord(
    long offset,
    long timestamp,
    int sizeInBytes,
    @Nullable ByteBuffer key,
    int valueSize,
    IntFunction<ByteBuffer> readValue)
    implements Record {
  static final int MAX_VALUE_BYTES = 16 << 20;
  static final int MAX_KEY_BYTES = 4096;
  private static final int OVERSIZED_PREFIX_BYTES = 64 << 10;
  private static final Header OVERSIZED_HEADER = new RecordHeader("oversized", null);

  /** Returns whether the consumer's {@code record} has only a prefix of its value. */
  static boolean isOversized(ConsumerRecord<?, ?> record) {
    return record.headers().lastHeader(OVERSIZED_HEADER.key()) != null;
  }

  @Override
  public @Nullable ByteBuffer value() {
    return hasValue()
        ? readValue.apply(valueSize > MAX_VALUE_BYTES ? OVERSIZED_PREFIX_BYTES : valueSize)
        : null;
  }

  @Override
  public Header[] headers() {
    return valueSize > MAX_VALUE_BYTES ? new Header[] {OVERSIZED_HEADER} : EMPTY_HEADERS;
  }

  @Override
  public boolean hasValue() {
    return valueSize >= 0;
  }

  @Override
  public boolean hasKey() {
    return key != null;
  }

  @Override
  public int keySize() {
    return key == null ? -1 : key.remaining();
  }

  @Override
  public int sequence() {
    return RecordBatch.NO_SEQUENCE;
  }

  @Override
  public void ensureValid() {
    // The batch's checksum covers the record.
  }

  @Override
  public boolean hasMagic(byte magic) {
    return magic == RecordBatch.CURRENT_MAGIC_VALUE;
  }

  @Override
  public boolean isCompressed() {
    return false;
  }

  @Override
  public boolean hasTimestampType(TimestampType type) {
    return false;
  }
}
