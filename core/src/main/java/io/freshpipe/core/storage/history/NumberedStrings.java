package io.freshpipe.core.storage.history;

import io.freshpipe.protocol.BitPacking;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Encodes strings of one prefix and a number without leading zeros, such as {@code c-17}. */
final class NumberedStrings {
  private static final int MAX_DIGIT_COUNT = 18;
  private static final long ZERO_DIGITS = '0' * 0x0101010101010101L;
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long[] POWERS_OF_TEN = new long[MAX_DIGIT_COUNT + 1];

  static {
    POWERS_OF_TEN[0] = 1;
    for (int i = 1; i < POWERS_OF_TEN.length; i++) {
      POWERS_OF_TEN[i] = 10 * POWERS_OF_TEN[i - 1];
    }
  }

  private NumberedStrings() {}

  /**
   * Writes the prefix and the numbers, or nothing and returns false if a string has another form.
   */
  static boolean writeStrings(StringList strings, long[] numbers, ByteWriter output) {
    byte[] array = strings.getArray();
    int prefixLength = strings.getLength(0);
    while (prefixLength > 0 && isDigit(array[prefixLength - 1])) {
      prefixLength--;
    }
    for (int i = 0; i < strings.getSize(); i++) {
      int start = strings.getStart(i) + prefixLength;
      int digitCount = strings.getEnd(i) - start;
      if (digitCount < 1
          || digitCount > MAX_DIGIT_COUNT
          || (digitCount > 1 && array[start] == '0')
          || !Arrays.equals(array, 0, prefixLength, array, start - prefixLength, start)) {
        return false;
      }
      long number = 0;
      for (int position = start; position < start + digitCount; position++) {
        if (!isDigit(array[position])) {
          return false;
        }
        number = 10 * number + (array[position] - '0');
      }
      numbers[i] = number;
    }
    output.writeBytes(array, 0, prefixLength);
    PackedNumbers.writeNumbers(numbers, strings.getSize(), output);
    return true;
  }

  /** Decodes {@code count} strings into the first elements of {@code column}. */
  static void readStrings(ByteReader input, int count, DecodedColumn column) {
    byte[] prefix = input.readBytes();
    long[] numbers = column.numbers;
    PackedNumbers.readNumbers(input, numbers, count);
    byte[] text = column.allocateText(count * (prefix.length + MAX_DIGIT_COUNT));
    byte[] paddedPrefix = Arrays.copyOf(prefix, prefix.length + Long.BYTES);
    int start = 0;
    for (int i = 0; i < count; i++) {
      DecodedColumn.copyShortBytes(paddedPrefix, 0, text, start, prefix.length);
      long number = numbers[i];
      int length;
      if (number < POWERS_OF_TEN[Long.BYTES]) {
        // One word holds all digits, since a loop mispredicts their number.
        long digits = splitDigits(number);
        int zeroCount = Math.min(Long.numberOfTrailingZeros(digits) / Byte.SIZE, Long.BYTES - 1);
        LONG_VIEW.set(
            text, start + prefix.length, (digits + ZERO_DIGITS) >>> (Byte.SIZE * zeroCount));
        length = prefix.length + Long.BYTES - zeroCount;
      } else {
        length = prefix.length + countDigits(number);
        for (int j = length - 1; j >= prefix.length; j--, number /= 10) {
          text[start + j] = (byte) ('0' + number % 10);
        }
      }
      column.stringStarts[i] = start;
      numbers[i] = length;
      start += length;
    }
  }

  /** Returns the 8 decimal digits of {@code number}, with the first in the lowest byte. */
  private static long splitDigits(long number) {
    long halves = (number / 10_000) | (number % 10_000) << 32;
    // Within their ranges, x * 10486 >> 20 is x / 100, and x * 103 >> 10 is x / 10.
    long hundreds = ((halves * 10486) >>> 20) & 0x0000007F0000007FL;
    long pairs = hundreds | (halves - 100 * hundreds) << 16;
    long tens = ((pairs * 103) >>> 10) & 0x000F000F000F000FL;
    return tens | (pairs - 10 * tens) << 8;
  }

  private static int countDigits(long number) {
    // 1233 / 4096 approximates log10(2).
    int estimate = (BitPacking.computeWidth(number) * 1233) >> 12;
    return Math.max(1, number >= POWERS_OF_TEN[estimate] ? estimate + 1 : estimate);
  }

  private static boolean isDigit(byte character) {
    return character >= '0' && character <= '9';
  }
}
