package io.freshpipe.protocol;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;

/** Reads what {@link ByteWriter} wrote. Invalid input throws {@link MalformedDataException}. */
public final class ByteReader {
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private byte[] array;
  private int position;
  private int limit;

  public ByteReader(byte[] array) {
    this(array, 0, array.length);
  }

  public ByteReader(byte[] array, int start, int length) {
    this.array = array;
    reset(array, start, length);
  }

  public void reset(byte[] newArray, int start, int length) {
    Objects.checkFromIndexSize(start, length, newArray.length);
    array = newArray;
    position = start;
    limit = start + length;
  }

  public int readByte() {
    return array[skipBytes(1)] & 0xFF;
  }

  public boolean readBoolean() {
    return readByte() != 0;
  }

  public long readLong() {
    return (long) LONG_VIEW.get(array, skipBytes(Long.BYTES));
  }

  public double readDouble() {
    return Double.longBitsToDouble(readLong());
  }

  public long readVarLong() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int nextByte = readByte();
      value |= (nextByte & 0x7FL) << shift;
      if (nextByte < 0x80) {
        return value;
      }
    }
    throw new MalformedDataException("varint before position " + position + " exceeds 10 bytes");
  }

  /** Reads a varint that must be between 0 and {@link Integer#MAX_VALUE}. */
  public int readVarInt() {
    // Most are one byte, and this part is small enough to be inlined everywhere.
    return position < limit && array[position] >= 0 ? array[position++] : readMultiByteVarInt();
  }

  private int readMultiByteVarInt() {
    long value = readVarLong();
    if (value < 0 || value > Integer.MAX_VALUE) {
      throw new MalformedDataException("varint " + value + " is outside the int range");
    }
    return (int) value;
  }

  public long readSignedVarLong() {
    long value = readVarLong();
    return (value >>> 1) ^ -(value & 1);
  }

  public byte[] readBytes() {
    int start = skipBytes(readVarInt());
    return Arrays.copyOfRange(array, start, position);
  }

  public String readString() {
    int start = skipBytes(readVarInt());
    return new String(array, start, position - start, StandardCharsets.UTF_8);
  }

  /** Reads an element count, then each element. An element must take at least one byte. */
  public <T> List<T> readList(Supplier<T> elementReader) {
    int elementCount = readVarInt();
    requireRemaining(elementCount);
    List<T> elements = new ArrayList<>();
    for (int i = 0; i < elementCount; i++) {
      elements.add(elementReader.get());
    }
    return Collections.unmodifiableList(elements);
  }

  /** Reads an index into {@code constants} of one byte, and returns that constant. */
  public <E extends Enum<E>> E readEnum(E[] constants) {
    int ordinal = readByte();
    if (ordinal >= constants.length) {
      throw new MalformedDataException(
          "unknown " + constants[0].getDeclaringClass().getSimpleName() + " code " + ordinal);
    }
    return constants[ordinal];
  }

  /** Reads a code of one byte, and returns the one of {@code constants} that has it. */
  public <E extends Enum<E> & CodedEnum> E readCode(E[] constants) {
    int code = readByte();
    for (E constant : constants) {
      if (constant.getCode() == code) {
        return constant;
      }
    }
    throw new MalformedDataException(
        "unknown " + constants[0].getDeclaringClass().getSimpleName() + " code " + code);
  }

  /**
   * Reads a length prefix, and limits this reader to that many bytes.
   *
   * @return the argument for {@link #endDelimited}
   */
  public int beginDelimited() {
    int length = readVarInt();
    requireRemaining(length);
    int outerLimit = limit;
    limit = position + length;
    return outerLimit;
  }

  /** Skips the rest of a delimited value, such as the fields of a newer release. */
  public void endDelimited(int outerLimit) {
    position = limit;
    limit = outerLimit;
  }

  /**
   * Advances to the value of the optional field {@code tag}, which the caller must then read
   * completely. Seek tags in ascending order, after the required fields of a delimited value.
   *
   * @return false if the field is absent
   */
  public boolean seekField(int tag) {
    while (hasRemaining()) {
      int fieldStart = position;
      int fieldTag = readVarInt();
      if (fieldTag > tag) {
        position = fieldStart;
        return false;
      }
      int length = readVarInt();
      if (fieldTag == tag) {
        return true;
      }
      skipBytes(length);
    }
    return false;
  }

  /** Advances by {@code length} bytes, and returns the position of the first. */
  public int skipBytes(int length) {
    requireRemaining(length);
    position += length;
    return position - length;
  }

  public boolean hasRemaining() {
    return position < limit;
  }

  public int getRemainingCount() {
    return limit - position;
  }

  public int getPosition() {
    return position;
  }

  public byte[] getArray() {
    return array;
  }

  private void requireRemaining(int length) {
    if (length > limit - position) {
      throw createUnderflowError(length);
    }
  }

  /** Keeps {@link #requireRemaining} small enough to be inlined everywhere. */
  private MalformedDataException createUnderflowError(int length) {
    return new MalformedDataException(
        "expected " + length + " bytes at position " + position + ", but the limit is " + limit);
  }
}
