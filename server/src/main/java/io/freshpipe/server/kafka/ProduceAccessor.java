package io.freshpipe.server.kafka;

import java.nio.ByteBuffer;
import org.apache.kafka.common.protocol.ByteBufferAccessor;

/**
 * Reads a produce request, and ends once it has far more elements than the limit on batches allows.
 * The generated parser would otherwise create an object for every few bytes of the frame.
 */
final class ProduceAccessor extends ByteBufferAccessor {
  /** A topic with one batch has at most six integers: lengths, counts and an index. */
  private static final int MAX_INTEGER_COUNT = 16 * KafkaLimits.MAX_BATCHES_PER_REQUEST;

  private int integerCount;

  ProduceAccessor(ByteBuffer buffer) {
    super(buffer);
  }

  @Override
  public int readInt() {
    countInteger();
    return super.readInt();
  }

  @Override
  public int readUnsignedVarint() {
    countInteger();
    return super.readUnsignedVarint();
  }

  /** The parser uses this only as the limit of an array's length, before it allocates the array. */
  @Override
  public int remaining() {
    return Math.min(super.remaining(), MAX_INTEGER_COUNT);
  }

  private void countInteger() {
    if (++integerCount > MAX_INTEGER_COUNT) {
      throw new ProtocolViolationException(
          "the request has more than "
              + KafkaLimits.MAX_BATCHES_PER_REQUEST
              + " record batches or tagged fields");
    }
  }
}
