package io.freshpipe.core.compute.feature;

import io.freshpipe.core.compute.expression.Value;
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
