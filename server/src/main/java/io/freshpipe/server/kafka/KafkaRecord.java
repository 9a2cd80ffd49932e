package io.freshpipe.server.kafka;

import java.nio.ByteBuffer;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/** A record of message format 2, without its headers. */
record KafkaRecord(long timestamp, @Nullable ByteBuffer key, @Nullable ByteBuffer value) {
  /**
   * Reads the next record of {@code input}. Kafka's own reader creates objects for each header,
   * which take over 50 times its size.
   */
  static KafkaRecord readFrom(ByteBuffer input, long baseTimestamp) {
    ByteBuffer body = readSlice(input);
    if (body == null) {
      throw new InvalidRecordException("a record has a negative length");
    }
    byte _ = body.get(); // The attributes.
    long timestamp = baseTimestamp + ByteUtils.readVarlong(body);
    int _ = ByteUtils.readVarint(body); // The offset delta.
    KafkaRecord record = new KafkaRecord(timestamp, readSlice(body), readSlice(body));
    int headerCount = ByteUtils.readVarint(body);
    for (int i = 0; i < headerCount; i++) {
      if (skipField(body) < 0) {
        throw new InvalidRecordException("a record has a header with a null key");
      }
      skipField(body);
    }
    if (headerCount < 0 || body.hasRemaining()) {
      throw new InvalidRecordException(
          "a record has " + body.remaining() + " bytes after its " + headerCount + " headers");
    }
    return record;
  }

  private static @Nullable ByteBuffer readSlice(ByteBuffer input) {
    int length = skipField(input);
    return length < 0 ? null : input.slice(input.position() - length, length);
  }

  /** Skips a length and that many bytes, and returns the length, which is negative for null. */
  private static int skipField(ByteBuffer input) {
    int length = ByteUtils.readVarint(input);
    if (length > input.remaining()) {
      throw new InvalidRecordException(
          "a record has a length of " + length + " bytes, but " + input.remaining() + " remain");
    }
    input.position(input.position() + Math.max(0, length));
    return length;
  }
}
