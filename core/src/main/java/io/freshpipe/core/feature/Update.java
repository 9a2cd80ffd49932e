package io.freshpipe.core.feature;

import io.freshpipe.core.expression.Value;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.catalog.FieldType;
import org.jspecify.annotations.Nullable;

/**
 * The codec of a row update, and a reusable decoded one. Batches and rows share the encoding:
 *
 * <pre>
 * varint  the stream's position in the view
 * int64   rank: 2 * event time, plus 1 for a live event
 * byte*   one presence bit for each input
 * value*  each value that a present input needs, in expression order
 * </pre>
 *
 * <p>Of two updates with equal ranks, the one that is applied later has the higher offset.
 */
final class Update {
  private final StreamPlan[] streams;
  private final boolean[] presence;
  // A long, a boolean as 0 or 1, the bits of a double, or a string's start and length.
  private final long[] values;
  private byte[] array = new byte[0];
  private int streamIndex;
  private long rank;

  Update(ViewProgram program) {
    streams = program.streams;
    presence = new boolean[program.maxInputCount];
    values = new long[program.maxExpressionCount];
  }

  static long computeRank(long eventTime, boolean backfill) {
    return 2 * eventTime + (backfill ? 0 : 1);
  }

  static long extractEventTime(long rank) {
    return rank >> 1;
  }

  static void writeUpdate(
      StreamPlan stream, long rank, boolean[] presence, Value[] values, ByteWriter output) {
    output.writeVarLong(stream.index);
    output.writeLong(rank);
    for (int first = 0; first < stream.inputs.length; first += Byte.SIZE) {
      int mask = 0;
      for (int i = first; i < Math.min(first + Byte.SIZE, stream.inputs.length); i++) {
        mask |= (presence[i] ? 1 : 0) << (i - first);
      }
      output.writeByte(mask);
    }
    for (int i = 0; i < stream.expressions.length; i++) {
      if (stream.isValueStored(i, presence)) {
        Value value = values[i];
        FieldType type = stream.expressions[i].getType();
        if (type == FieldType.STRING) {
          output.writeBytes(
              value.getStringArray(), value.getStringStart(), value.getStringLength());
        } else {
          ValueCodec.writeBits(type, value.getLong(), output);
        }
      }
    }
  }

  /** Decodes the next update. Its strings refer to the array of {@code input}. */
  void readFrom(ByteReader input) {
    streamIndex = input.readVarInt();
    if (streamIndex >= streams.length) {
      throw new MalformedDataException(
          "update has stream index " + streamIndex + ", but the stream count is " + streams.length);
    }
    StreamPlan stream = streams[streamIndex];
    array = input.getArray();
    rank = input.readLong();
    int mask = 0;
    for (int i = 0; i < stream.inputs.length; i++) {
      mask = i % Byte.SIZE == 0 ? input.readByte() : mask >>> 1;
      presence[i] = (mask & 1) != 0;
    }
    for (int i = 0; i < stream.expressions.length; i++) {
      if (stream.isValueStored(i, presence)) {
        FieldType type = stream.expressions[i].getType();
        if (type == FieldType.STRING) {
          int length = input.readVarInt();
          values[i] = (long) input.skipBytes(length) << Integer.SIZE | length;
        } else {
          values[i] = ValueCodec.readBits(type, input);
        }
      }
    }
  }

  int getStreamIndex() {
    return streamIndex;
  }

  long getRank() {
    return rank;
  }

  long getEventTime() {
    return extractEventTime(rank);
  }

  boolean isPresent(Input input) {
    return presence[input.index()];
  }

  long getBits(Input input) {
    return values[input.valueIndex()];
  }

  byte[] getStringArray() {
    return array;
  }

  int getStringStart(Input input) {
    return (int) (getBits(input) >>> Integer.SIZE);
  }

  int getStringLength(Input input) {
    return (int) getBits(input);
  }

  /** Returns a copy of a string, in {@code reusable} if that has the right length. */
  byte[] copyString(Input input, byte @Nullable [] reusable) {
    int length = getStringLength(input);
    byte[] copy = reusable != null && reusable.length == length ? reusable : new byte[length];
    System.arraycopy(array, getStringStart(input), copy, 0, length);
    return copy;
  }
}
