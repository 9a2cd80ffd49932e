package io.freshpipe.protocol;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.Objects;
import java.util.function.Consumer;

/** A growable buffer of little-endian fixed-width values, LEB128 varints and prefixed strings. */
public final class ByteWriter {
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int MAX_VARINT_BYTES = 10;

  private static final int MAX_RETAINED_BYTES = 2 << 20;

  private byte[] array;
  private int size;

  public ByteWriter() {
    this(128);
  }

  public ByteWriter(int initialCapacity) {
    array = new byte[initialCapacity];
  }

  public void writeByte(int value) {
    ensureCapacity(1);
    array[size++] = (byte) value;
  }

  public void writeBoolean(boolean value) {
    writeByte(value ? 1 : 0);
  }

  public void writeLong(long value) {
    ensureCapacity(Long.BYTES);
    LONG_VIEW.set(array, size, value);
    size += Long.BYTES;
  }

  public void writeDouble(double value) {
    writeLong(Double.doubleToRawLongBits(value));
  }

  /** Writes an unsigned varint; a negative value takes 10 bytes. */
  public void writeVarLong(long value) {
    ensureCapacity(MAX_VARINT_BYTES);
    long remainder = value;
    while ((remainder & ~0x7FL) != 0) {
      array[size++] = (byte) (remainder | 0x80);
      remainder >>>= 7;
    }
    array[size++] = (byte) remainder;
  }

  /** Writes a zigzag varint. */
  public void writeSignedVarLong(long value) {
    writeVarLong((value << 1) ^ (value >> 63));
  }

  /** Writes bytes with no length prefix. */
  public void writeRaw(byte[] source, int start, int length) {
    ensureCapacity(length);
    System.arraycopy(source, start, array, size, length);
    size += length;
  }

  public void writeBytes(byte[] source, int start, int length) {
    writeVarLong(length);
    writeRaw(source, start, length);
  }

  public void writeBytes(byte[] source) {
    writeBytes(source, 0, source.length);
  }

  public void writeString(String value) {
    writeBytes(value.getBytes(StandardCharsets.UTF_8));
  }

  public void writeCode(CodedEnum constant) {
    writeByte(constant.getCode());
  }

  /** Starts a value with a length prefix, and returns the argument for {@link #endDelimited}. */
  public int beginDelimited() {
    writeByte(0);
    return size;
  }

  /** Sets the varint length prefix of the value that started at {@code start}. */
  public void endDelimited(int start) {
    int length = size - start;
    int extraPrefixBytes = (Integer.SIZE - 1 - Integer.numberOfLeadingZeros(length | 1)) / 7;
    if (extraPrefixBytes > 0) {
      ensureCapacity(extraPrefixBytes);
      System.arraycopy(array, start, array, start + extraPrefixBytes, length);
    }
    size = start - 1;
    writeVarLong(length);
    size += length;
  }

  /**
   * Writes an optional field for {@link ByteReader#seekField}. Optional fields end a delimited
   * value, in ascending order of {@code tag}. A released tag keeps its layout and is never reused.
   */
  public void writeField(int tag, Runnable valueWriter) {
    writeVarLong(tag);
    int start = beginDelimited();
    valueWriter.run();
    endDelimited(start);
  }

  /** Writes the element count, then each element. */
  public <T> void writeList(Collection<T> elements, Consumer<T> elementWriter) {
    writeVarLong(elements.size());
    elements.forEach(elementWriter);
  }

  public int getSize() {
    return size;
  }

  /** Returns the backing array, which is valid until the next write. */
  public byte[] getArray() {
    return array;
  }

  /** Discards the bytes from {@code newSize} on. */
  public void truncate(int newSize) {
    size = Objects.checkIndex(newSize, size + 1);
  }

  /** Empties a long-lived writer, and frees its array if a burst has made that large. */
  public void clearAndTrim() {
    size = 0;
    if (array.length > MAX_RETAINED_BYTES) {
      array = new byte[0];
    }
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(array, size);
  }

  private void ensureCapacity(int additionalBytes) {
    if (additionalBytes > array.length - size) {
      array =
          Arrays.copyOf(array, Math.max(Math.addExact(size, additionalBytes), array.length * 2));
    }
  }
}
