package io.freshpipe.server.topic;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.function.IntConsumer;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.apache.kafka.common.utils.internals.CloseableIterator;
import org.jspecify.annotations.Nullable;

/**
 * Decompresses a batch one record at a time. It skips large keys and all headers, and allocates a
 * value only on request.
 */
final class RecordStream implements CloseableIterator<Record> {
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
      ByteBuffer key = readKey();
      int valueSize = readVarint();
      if (Math.max(0, valueSize) > unreadBytes) {
        throw new IOException("the record at offset " + offset + " exceeds its size of " + size);
      }
      long timestamp =
          batch.timestampType() == TimestampType.LOG_APPEND_TIME
              ? batch.maxTimestamp()
              : batch.baseTimestamp() + timestampDelta;
      return new BoundedRecord(offset, timestamp, size, key, valueSize, this::readValue);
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

  private @Nullable ByteBuffer readKey() throws IOException {
    int keySize = readVarint();
    unreadBytes -= Math.max(0, keySize);
    if (keySize < 0 || keySize > BoundedRecord.MAX_KEY_BYTES) {
      input.skipNBytes(keySize);
      return null;
    }
    byte[] key = new byte[keySize];
    input.readFully(key);
    return ByteBuffer.wrap(key);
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

  /** A value can be read once, and only before the next record. */
  private ByteBuffer readValue(int byteCount) {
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
}
