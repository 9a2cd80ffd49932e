package io.freshpipe.core.feature;

import io.freshpipe.core.expression.Value;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.record.ValueTag;

/** Encodes values. The bits of a value are a long, a boolean as 0 or 1, or the bits of a double. */
final class ValueCodec {
  private ValueCodec() {}

  static void writeBits(FieldType type, long bits, ByteWriter output) {
    if (type == FieldType.DOUBLE) {
      output.writeLong(bits);
    } else {
      output.writeSignedVarLong(bits);
    }
  }

  static long readBits(FieldType type, ByteReader input) {
    return type == FieldType.DOUBLE ? input.readLong() : input.readSignedVarLong();
  }

  /** Writes a double that is often zero or has few significant bits. */
  static void writeShortDouble(long bits, ByteWriter output) {
    output.writeVarLong(Long.reverse(bits));
  }

  static long readShortDouble(ByteReader input) {
    return Long.reverse(input.readVarLong());
  }

  /**
   * Reads a value of an answer. A string refers to the array of {@code input}. A list is skipped
   * and gives null, and an integer outside the long range gives an error.
   */
  static void readTagged(ByteReader input, Value result) {
    int tag = input.readByte();
    switch (tag) {
      case ValueTag.NULL -> result.setNull();
      case ValueTag.FALSE, ValueTag.TRUE -> result.setBoolean(tag == ValueTag.TRUE);
      case ValueTag.LONG -> result.setLong(readBits(FieldType.LONG, input));
      case ValueTag.DOUBLE -> result.setLong(readBits(FieldType.DOUBLE, input));
      case ValueTag.STRING -> {
        int length = input.readVarInt();
        result.setString(input.getArray(), input.skipBytes(length), length);
      }
      case ValueTag.LIST -> {
        for (int remainingCount = input.readVarInt(); remainingCount > 0; remainingCount--) {
          readTagged(input, result);
        }
        result.setNull();
      }
      case ValueTag.BIG_INTEGER -> {
        input.skipBytes(input.readVarInt());
        result.setError("outside the 64-bit integer range");
      }
      default -> throw new IllegalArgumentException("a feature has the value tag " + tag);
    }
  }

  /** Writes a value of an answer, with its {@link ValueTag}. */
  static void writeTagged(FieldType type, Value value, ByteWriter output) {
    if (value.isError()) {
      output.writeByte(ValueTag.ERROR);
      output.writeString(value.getError());
    } else if (value.isNull()) {
      output.writeByte(ValueTag.NULL);
    } else {
      switch (type) {
        case BOOLEAN -> output.writeByte(value.getBoolean() ? ValueTag.TRUE : ValueTag.FALSE);
        case LONG, DOUBLE -> {
          output.writeByte(type == FieldType.LONG ? ValueTag.LONG : ValueTag.DOUBLE);
          writeBits(type, value.getLong(), output);
        }
        case STRING -> {
          output.writeByte(ValueTag.STRING);
          output.writeBytes(
              value.getStringArray(), value.getStringStart(), value.getStringLength());
        }
      }
    }
  }
}
