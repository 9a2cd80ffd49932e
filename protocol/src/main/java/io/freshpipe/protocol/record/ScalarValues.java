package io.freshpipe.protocol.record;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.catalog.FieldType;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Encodes a String, Long, Double, Boolean or null with its {@link ValueTag}. */
public final class ScalarValues {
  private ScalarValues() {}

  public static void writeValue(@Nullable Object value, ByteWriter output) {
    if (value == null) {
      output.writeByte(ValueTag.NULL);
    } else if (value instanceof Boolean flag) {
      output.writeByte(flag ? ValueTag.TRUE : ValueTag.FALSE);
    } else if (value instanceof Long number) {
      output.writeByte(ValueTag.LONG);
      output.writeSignedVarLong(number);
    } else if (value instanceof Double number) {
      output.writeByte(ValueTag.DOUBLE);
      output.writeDouble(number);
    } else {
      output.writeByte(ValueTag.STRING);
      output.writeString((String) value);
    }
  }

  /** Reads the value that follows {@code tag}, or throws {@link MalformedDataException}. */
  public static @Nullable Object readValue(int tag, ByteReader input) {
    return switch (tag) {
      case ValueTag.NULL -> null;
      case ValueTag.FALSE -> false;
      case ValueTag.TRUE -> true;
      case ValueTag.LONG -> Long.valueOf(input.readSignedVarLong());
      case ValueTag.DOUBLE -> Double.valueOf(input.readDouble());
      case ValueTag.STRING -> input.readString();
      default -> throw new MalformedDataException("a value has the unknown tag " + tag);
    };
  }

  public static @Nullable Object getField(FieldValues record, int fieldIndex, FieldType type) {
    if (record.isNull(fieldIndex)) {
      return null;
    }
    return switch (type) {
      case STRING ->
          new String(
              record.getStringArray(fieldIndex),
              record.getStringStart(fieldIndex),
              record.getStringLength(fieldIndex),
              StandardCharsets.UTF_8);
      case LONG -> record.getLong(fieldIndex);
      case DOUBLE -> record.getDouble(fieldIndex);
      case BOOLEAN -> record.getBoolean(fieldIndex);
    };
  }
}
