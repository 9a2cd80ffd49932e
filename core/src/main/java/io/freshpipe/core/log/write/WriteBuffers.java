package io.freshpipe.core.log.write;

import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.record.RecordCursor;
import org.jspecify.annotations.Nullable;

/**
 * The working memory of the write path, which the partitions of an event loop share. With many
 * producers a write has about one record, and a partition's own would miss the CPU's cache.
 */
final class WriteBuffers {
  private static final ThreadLocal<WriteBuffers> INSTANCES =
      ThreadLocal.withInitial(WriteBuffers::new);

  /** For the validation and hashing of a write, which can happen during an append. */
  final RecordCursor arrivalCursor = new RecordCursor();

  final ByteWriter identity = new ByteWriter();
  final RecordCursor appendCursor = new RecordCursor();

  private @Nullable ByteWriter freeEntryBuffer;

  private WriteBuffers() {}

  static WriteBuffers getForThread() {
    return INSTANCES.get();
  }

  /** Returns an empty buffer, which no other entry gets before {@link #releaseEntryBuffer}. */
  ByteWriter takeEntryBuffer() {
    ByteWriter buffer = freeEntryBuffer == null ? new ByteWriter() : freeEntryBuffer;
    freeEntryBuffer = null;
    return buffer;
  }

  void releaseEntryBuffer(ByteWriter buffer) {
    buffer.clearAndTrim();
    freeEntryBuffer = buffer;
  }
}
