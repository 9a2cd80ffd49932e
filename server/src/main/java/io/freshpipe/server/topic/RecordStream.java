package io.freshpipe.server.topic;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.function.IntConsumer;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.apache.kafka.common.utils.internals.CloseableIterator;
import org.jspecify.annotations.Nullable;

/**
 * Decompresses a batch one record at a time. It skips keys and headers, and allocates a value only
 * on request. A record's key is null, unless its value exceeds {@link #MAX_VALUE_BYTES}: then the
 * key is empty, and the value is a prefix.
 */
final class RecordStream implements CloseableIterator<Record> {
  static final int MAX_VALUE_BYTES = 16 << 20;
  private static final int OVERSIZED_PREFIX_BYTES = 64 << 10;

  private final DefaultRecordBatch batch;
  private final DataInputStream input;
  private final IntConsumer heapCounter;
  private int remainingCount;
  // The rest of the current record.
  private long unreadBytes;

  /** {@code heapCounter} receives each value's size before its allocation, and may throw. */
  RecordStream(DefaultRecordBatch batch, BufferSupplier buffers, IntConsumer heapCounter) {
    this.batch = batch;
    this.heapCounter = heapCounter;
    input = new DataInputStream(batch.recordInputStream(buffers));
    remainingCount = batch.countOrNull();
  }

  @Override
  public boolean hasNext() {
    return remainingCount > 0;
  }

  @Override
  public Record next() {
    remainingCount--;
    try {
      input.skipNBytes(unreadBytes);
      int size = ByteUtils.readVarint(input);
      byte _ = input.readByte(); // The attributes.
      long timestampDelta = ByteUtils.readVarlong(input);
      unreadBytes = size - 1L - ByteUtils.sizeOfVarlong(timestampDelta);
      long offset = batch.baseOffset() + readVarint();
      int keySize = Math.max(0, readVarint());
      input.skipNBytes(keySize);
      unreadBytes -= keySize;
      int valueSize = readVarint();
      if (Math.max(0, valueSize) > unreadBytes) {
        throw new IOException("the record at offset " + offset + " exceeds its size of " + size);
      }
      long timestamp =
          batch.timestampType() == TimestampType.LOG_APPEND_TIME
              ? batch.maxTimestamp()
              : batch.baseTimestamp() + timestampDelta;
      return new LazyRecord(offset, timestamp, size, valueSize);
    } catch (IOException e) {
      throw createFailure(e);
    }
  }

  @Override
  public void close() {
    try {
      input.close();
    } catch (IOException e) {
      throw createFailure(e);
    }
  }

  private int readVarint() throws IOException {
    int value = ByteUtils.readVarint(input);
    unreadBytes -= ByteUtils.sizeOfVarint(value);
    return value;
  }

  /** The consumer would repeat the call after a {@code KafkaException}, at another position. */
  private UncheckedIOException createFailure(IOException cause) {
    return new UncheckedIOException(
        "the record batch at offset " + batch.baseOffset() + " is malformed", cause);
  }

  /** Its value can be read once, and only before the next record. */
  private final class LazyRecord implements Record {
    private final long offset;
    private final long timestamp;
    private final int size;
    private final int valueSize;

    LazyRecord(long offset, long timestamp, int size, int valueSize) {
      this.offset = offset;
      this.timestamp = timestamp;
      this.size = size;
      this.valueSize = valueSize;
    }

    @Override
    public @Nullable ByteBuffer value() {
      if (!hasValue()) {
        return null;
      }
      int byteCount = hasKey() ? OVERSIZED_PREFIX_BYTES : valueSize;
      heapCounter.accept(byteCount);
      byte[] value = new byte[byteCount];
      try {
        input.readFully(value);
      } catch (IOException e) {
        throw createFailure(e);
      }
      unreadBytes -= byteCount;
      return ByteBuffer.wrap(value);
    }

    @Override
    public boolean hasValue() {
      return valueSize >= 0;
    }

    @Override
    public int valueSize() {
      return valueSize;
    }

    @Override
    public boolean hasKey() {
      return valueSize > MAX_VALUE_BYTES;
    }

    @Override
    public @Nullable ByteBuffer key() {
      return hasKey() ? ByteBuffer.allocate(0) : null;
    }

    @Override
    public int keySize() {
      return hasKey() ? 0 : -1;
    }

    @Override
    public long offset() {
      return offset;
    }

    @Override
    public long timestamp() {
      return timestamp;
    }

    @Override
    public int sizeInBytes() {
      return size;
    }

    @Override
    public int sequence() {
      return RecordBatch.NO_SEQUENCE;
    }

    @Override
    public Header[] headers() {
      return EMPTY_HEADERS;
    }

    @Override
    public void ensureValid() {
      // Only the batch has a checksum.
    }

    @Override
    public boolean hasMagic(byte magic) {
      return magic == batch.magic();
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
}
