package io.freshpipe.core.compute.expression;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.record.ValueTag;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The reusable result of an evaluation: null, an error, or a value of the expression's type. A
 * string may share its array with the input row, so it is valid only until that row changes.
 */
public final class Value {
  private static final byte[] NO_BYTES = new byte[0];

  private boolean isNull = true;
  private @Nullable String error;
  // A long, the bits of a double, or a boolean as 0 or 1.
  private long bits;
  private byte[] stringArray = NO_BYTES;
  private int stringStart;
  private int stringLength;

  /** Returns true for SQL null, and false for an error. */
  public boolean isNull() {
    return isNull;
  }

  public boolean isError() {
    return error != null;
  }

  /** Returns the reason. Valid only if {@link #isError}. */
  public String getError() {
    return Objects.requireNonNull(error, "the value is not an error");
  }

  public long getLong() {
    return bits;
  }

  /** Returns the double, which may be infinite or NaN. */
  public double getDouble() {
    return Double.longBitsToDouble(bits);
  }

  /** Returns a boolean expression's value, and false for null or an error. */
  public boolean getBoolean() {
    return bits != 0;
  }

  public byte[] getStringArray() {
    return stringArray;
  }

  public int getStringStart() {
    return stringStart;
  }

  public int getStringLength() {
    return stringLength;
  }

  public void setNull() {
    setLong(0);
    isNull = true;
  }

  public void setError(String reason) {
    setLong(0);
    error = reason;
  }

  public void setLong(long value) {
    isNull = false;
    error = null;
    bits = value;
  }

  public void setDouble(double value) {
    setLong(Double.doubleToLongBits(value));
  }

  public void setBoolean(boolean value) {
    setLong(value ? 1 : 0);
  }

  /** Takes a String, Long, Double or Boolean, and returns its type. */
  public FieldType setObject(Object value) {
    if (value instanceof Long number) {
      setLong(number);
      return FieldType.LONG;
    } else if (value instanceof Double number) {
      setDouble(number);
      return FieldType.DOUBLE;
    } else if (value instanceof Boolean flag) {
      setBoolean(flag);
      return FieldType.BOOLEAN;
    }
    byte[] bytes = ((String) value).getBytes(StandardCharsets.UTF_8);
    setString(bytes, 0, bytes.length);
    return FieldType.STRING;
  }

  /**
   * Reads a value of an answer. A string refers to the array of {@code input}. A list gives the
   * bytes of its elements as a string, and an integer outside the long range gives an error.
   */
  public void readTagged(ByteReader input) {
    int tag = input.readByte();
    switch (tag) {
      case ValueTag.NULL -> setNull();
      case ValueTag.FALSE, ValueTag.TRUE -> setBoolean(tag == ValueTag.TRUE);
      case ValueTag.LONG -> setLong(input.readSignedVarLong());
      case ValueTag.DOUBLE -> setLong(input.readLong());
      case ValueTag.STRING -> {
        int length = input.readVarInt();
        setString(input.getArray(), input.skipBytes(length), length);
      }
      case ValueTag.LIST -> {
        int elementCount = input.readVarInt();
        int start = input.getPosition();
        for (int i = 0; i < elementCount; i++) {
          readTagged(input);
        }
        setString(input.getArray(), start, input.getPosition() - start);
      }
      case ValueTag.BIG_INTEGER -> {
        input.skipBytes(input.readVarInt());
        setError("outside the 64-bit integer range");
      }
      default -> throw new IllegalArgumentException("a feature has the value tag " + tag);
    }
  }

  /** Refers to UTF-8 bytes, without copying them. */
  public void setString(byte[] array, int start, int length) {
    setLong(0);
    stringArray = array;
    stringStart = start;
    stringLength = length;
  }
}
