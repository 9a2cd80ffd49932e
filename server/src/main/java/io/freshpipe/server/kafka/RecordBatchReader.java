package io.freshpipe.server.kafka;

import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.server.gateway.RequestMemory;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.LongSummaryStatistics;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.RecordBatchTooLargeException;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * Extracts the values of one request's record batches, under one limit on their decompressed size.
 * Every failure but those of the heap counter is an {@link ApiException}, whose class gives the
 * Kafka error code.
 */
final class RecordBatchReader {
  private static final long SNAPPY_STREAM_MAGIC = 0x82534E4150505900L;
  private static final int SNAPPY_STREAM_HEADER_BYTES = 16;
  private static final int CHUNK_BYTES = 8 << 10;

  private final int maxDecompressedBytes;
  private final LongConsumer heapCounter;
  private int decompressedBytes;

  RecordBatchReader(int maxDecompressedBytes, LongConsumer heapCounter) {
    this.heapCounter = heapCounter;
    this.maxDecompressedBytes = maxDecompressedBytes;
  }

  int getDecompressedBytes() {
    return decompressedBytes;
  }

  /** Returns a partition's only batch, after it has checked the format and the checksum. */
  static DefaultRecordBatch openBatch(@Nullable BaseRecords records) {
    try {
      if (!(records instanceof MemoryRecords memory)
          || !(memory.firstBatch() instanceof DefaultRecordBatch batch)
          || batch.magic() != RecordBatch.MAGIC_VALUE_V2
          || batch.sizeInBytes() != memory.sizeInBytes()) {
        throw new InvalidRecordException("expected exactly one record batch in message format 2");
      }
      batch.ensureValid();
      if (batch.isTransactional() || batch.isControlBatch()) {
        throw new InvalidRecordException("freshpipe does not support transactions");
      }
      return batch;
    } catch (RuntimeException e) {
      throw convertFailure(e);
    }
  }

  /**
   * Passes each record to {@code consumer}.
   *
   * @param serialized the bytes of {@code batch}
   */
  void readRecords(
      DefaultRecordBatch batch, ByteBuffer serialized, Consumer<KafkaRecord> consumer) {
    ByteBuffer records = readPayload(batch, serialized);
    int recordCount = 0;
    for (; records.hasRemaining(); recordCount++) {
      consumer.accept(readRecord(records, batch.baseTimestamp()));
    }
    if (recordCount == 0 || recordCount != batch.countOrNull()) {
      throw new InvalidRecordException(
          "the batch has " + recordCount + " records, and its header says " + batch.countOrNull());
    }
  }

  /**
   * Like {@link #readRecords}, with the same count of heap, but holds only one record at a time.
   * {@code onReleased} runs whenever the counted bytes have become garbage.
   */
  void streamRecords(
      DefaultRecordBatch batch,
      ByteBuffer serialized,
      Consumer<KafkaRecord> consumer,
      Runnable onReleased) {
    Consumer<KafkaRecord> releasingConsumer = consumer.andThen(_ -> onReleased.run());
    if (!batch.isCompressed()) {
      readRecords(batch, serialized, releasingConsumer);
      return;
    }
    try {
      if (batch.compressionType() == CompressionType.SNAPPY) {
        visitSnappyLengths(slicePayload(serialized), heapCounter.andThen(_ -> onReleased.run()));
      }
      try (DataInputStream input =
          new DataInputStream(batch.recordInputStream(BufferSupplier.NO_CACHING))) {
        for (int index = 0; index < batch.countOrNull(); index++) {
          int bodyBytes = ByteUtils.readVarint(input);
          long recordBytes = ByteUtils.sizeOfVarint(bodyBytes) + Integer.toUnsignedLong(bodyBytes);
          checkSize(recordBytes);
          decompressedBytes += (int) recordBytes;
          heapCounter.accept(2 * recordBytes);
          ByteBuffer record = ByteBuffer.allocate((int) recordBytes);
          ByteUtils.writeVarint(bodyBytes, record);
          input.readFully(record.array(), record.position(), bodyBytes);
          releasingConsumer.accept(readRecord(record.rewind(), batch.baseTimestamp()));
        }
      }
    } catch (RequestMemory.LimitException | RequestMemory.RetryException e) {
      throw e;
    } catch (IOException | RuntimeException e) {
      decompressedBytes = maxDecompressedBytes;
      throw convertFailure(e);
    }
  }

  private static ByteBuffer slicePayload(ByteBuffer serialized) {
    int headerBytes = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
    return serialized.slice(
        serialized.position() + headerBytes, serialized.remaining() - headerBytes);
  }

  private static KafkaRecord readRecord(ByteBuffer records, long baseTimestamp) {
    try {
      return KafkaRecord.readFrom(records, baseTimestamp);
    } catch (RuntimeException e) {
      throw convertFailure(e);
    }
  }

  private ByteBuffer readPayload(DefaultRecordBatch batch, ByteBuffer serialized) {
    try {
      ByteBuffer payload = slicePayload(serialized);
      heapCounter.accept(DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
      if (batch.compressionType() == CompressionType.SNAPPY) {
        LongSummaryStatistics blocks = new LongSummaryStatistics();
        visitSnappyLengths(payload.duplicate(), blocks);
        checkSize(blocks.getSum());
        heapCounter.accept(blocks.getSum());
      }
      if (batch.isCompressed()) {
        try (InputStream input = batch.recordInputStream(BufferSupplier.NO_CACHING)) {
          payload = readDecompressed(input);
        }
      }
      checkSize(payload.remaining());
      decompressedBytes += payload.remaining();
      return payload;
    } catch (RequestMemory.LimitException | RequestMemory.RetryException e) {
      throw e;
    } catch (IOException | RuntimeException e) {
      // Failed decompression also costs time, so it uses up the request's limit.
      decompressedBytes = maxDecompressedBytes;
      throw convertFailure(e);
    }
  }

  private ByteBuffer readDecompressed(InputStream input) throws IOException {
    ByteWriter output = new ByteWriter(0);
    byte[] chunk = new byte[CHUNK_BYTES];
    for (int count = input.read(chunk); count >= 0; count = input.read(chunk)) {
      checkSize((long) output.getSize() + count);
      // The array doubles.
      heapCounter.accept(2L * count);
      output.writeRaw(chunk, 0, count);
    }
    return ByteBuffer.wrap(output.getArray(), 0, output.getSize());
  }

  private void checkSize(long byteCount) {
    if (byteCount > maxDecompressedBytes - decompressedBytes) {
      throw new RecordBatchTooLargeException(
          "the request's records exceed the limit of "
              + maxDecompressedBytes
              + " bytes after decompression");
    }
  }

  /**
   * The Snappy library allocates the lengths that its input declares, so they are checked first.
   */
  private static void visitSnappyLengths(ByteBuffer payload, LongConsumer visitor) {
    if (payload.remaining() < SNAPPY_STREAM_HEADER_BYTES
        || payload.getLong(0) != SNAPPY_STREAM_MAGIC) {
      visitor.accept(Integer.toUnsignedLong(ByteUtils.readUnsignedVarint(payload)));
      return;
    }
    payload.position(SNAPPY_STREAM_HEADER_BYTES);
    while (payload.hasRemaining()) {
      int blockLength = payload.getInt();
      visitor.accept(
          Integer.toUnsignedLong(
              ByteUtils.readUnsignedVarint(payload.slice(payload.position(), blockLength))));
      payload.position(payload.position() + blockLength);
    }
  }

  /** Only damage in transit, which a checksum shows, is retriable. */
  private static ApiException convertFailure(Exception failure) {
    return failure instanceof ApiException known
        ? known
        : new InvalidRecordException("malformed record batch: " + failure);
  }
}
