package io.freshpipe.core.compute.expression;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.record.ScalarValues;
import io.freshpipe.protocol.record.ValueTag;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * The key of a row, which is part of the disk format. Without {@code group_by}, it is the entity's
 * key. Otherwise it is that key with 0xFF after each zero byte, a zero byte, and each part with its
 * {@link ValueTag}. So rows sort as their entities' keys do, and one key's rows are adjacent.
 */
public final class RowKeys {
  private static final byte TERMINATOR = 0;
  private static final byte ESCAPE = (byte) 0xFF;

  private RowKeys() {}

  /**
   * Returns the key of the row of {@code group}, whose parts are String, Long, Double or Boolean.
   */
  public static byte[] encode(byte[] entityKey, List<Object> group) {
    if (group.isEmpty()) {
      return entityKey;
    }
    ByteWriter output = new ByteWriter();
    writePrefix(entityKey, 0, entityKey.length, output);
    Value value = new Value();
    for (Object part : group) {
      writePart(value.setObject(part), value, output);
    }
    return output.toByteArray();
  }

  /** Returns the entity's key in the key of a row of a view with {@code group_by}. */
  public static byte[] decodeEntityKey(byte[] array, int start) {
    ByteWriter key = new ByteWriter();
    for (int i = start;
        array[i] != TERMINATOR || array[i + 1] == ESCAPE;
        i += array[i] == TERMINATOR ? 2 : 1) {
      key.writeByte(array[i]);
    }
    return key.toByteArray();
  }

  /** Returns the parts in the key of a row of a view with {@code group_by}. */
  public static List<Object> decodeGroup(byte[] rowKey) {
    int start = 1;
    while (rowKey[start - 1] != TERMINATOR || rowKey[start] == ESCAPE) {
      start++;
    }
    List<Object> group = new ArrayList<>();
    ByteReader input = new ByteReader(rowKey, start, rowKey.length - start);
    while (input.hasRemaining()) {
      group.add(Objects.requireNonNull(ScalarValues.readValue(input.readByte(), input)));
    }
    return group;
  }

  /** Writes what the keys of all of an entity key's groups start with. */
  static void writePrefix(byte[] array, int keyStart, int keyLength, ByteWriter output) {
    for (int i = keyStart; i < keyStart + keyLength; i++) {
      output.writeByte(array[i]);
      if (array[i] == TERMINATOR) {
        output.writeByte(ESCAPE);
      }
    }
    output.writeByte(TERMINATOR);
  }

  /** Writes equal bytes for values that SQL finds equal, such as 0.0 and -0.0. */
  static void writePart(FieldType type, Value part, ByteWriter output) {
    switch (type) {
      case BOOLEAN -> output.writeByte(part.getBoolean() ? ValueTag.TRUE : ValueTag.FALSE);
      case LONG -> {
        output.writeByte(ValueTag.LONG);
        output.writeSignedVarLong(part.getLong());
      }
      case DOUBLE -> {
        output.writeByte(ValueTag.DOUBLE);
        output.writeLong(Double.doubleToLongBits(part.getDouble() + 0.0));
      }
      case STRING -> {
        output.writeByte(ValueTag.STRING);
        output.writeBytes(part.getStringArray(), part.getStringStart(), part.getStringLength());
      }
    }
  }
}
