package io.freshpipe.core.history;

import io.freshpipe.protocol.BitPacking;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.Arrays;

/** Encodes strings of one prefix and a number without leading zeros, such as {@code c-17}. */
final class NumberedStrings {
  private static final int MAX_DIGIT_COUNT = 18;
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
    int start = 0;
    for (int i = 0; i < count; i++) {
      for (int j = 0; j < prefix.length; j++) {
        text[start + j] = prefix[j];
      }
      long number = numbers[i];
      int length = prefix.length + countDigits(number);
      for (int j = length - 1; j >= prefix.length; j--) {
        long quotient = number / 10;
        text[start + j] = (byte) ('0' + (number - 10 * quotient));
        number = quotient;
      }
      column.stringStarts[i] = start;
      numbers[i] = length;
      start += length;
    }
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
