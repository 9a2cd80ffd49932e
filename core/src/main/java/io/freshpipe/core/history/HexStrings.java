package io.freshpipe.core.history;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.Arrays;

/**
 * Encodes strings of one length that differ only in hexadecimal digits of one case, such as UUIDs.
 * It writes the first string, the indexes that differ, the case, and then four bits for each digit.
 */
final class HexStrings {
  private static final int MAX_LENGTH = 255;
  private static final int INVALID_DIGIT = 0x10;

  /** The digits in lower case, and in upper case. */
  private static final byte[][] ALPHABETS = {
    "0123456789abcdef".getBytes(US_ASCII), "0123456789ABCDEF".getBytes(US_ASCII)
  };

  private static final byte[][] DIGIT_VALUES = {
    invertAlphabet(ALPHABETS[0]), invertAlphabet(ALPHABETS[1])
  };

  private HexStrings() {}

  /** Writes the strings, or nothing and returns false if one has another form. */
  static boolean writeStrings(StringList strings, ByteWriter output) {
    int length = strings.getLength(0);
    for (int i = 0; i < strings.getSize(); i++) {
      if (strings.getLength(i) != length || length > MAX_LENGTH) {
        return false;
      }
    }
    byte[] indexes = findVaryingIndexes(strings.getArray(), strings.getSize(), length);
    byte[] packed = new byte[strings.getSize() * Math.ceilDiv(indexes.length, 2)];
    for (int letterCase = 0; letterCase < ALPHABETS.length; letterCase++) {
      if (packDigits(strings, indexes, DIGIT_VALUES[letterCase], packed)) {
        output.writeBytes(strings.getArray(), 0, length);
        output.writeBytes(indexes);
        output.writeByte(letterCase);
        output.writeRaw(packed, 0, packed.length);
        return true;
      }
    }
    return false;
  }

  /** Decodes {@code count} strings into the first elements of {@code column}. */
  static void readStrings(ByteReader input, int count, DecodedColumn column) {
    byte[] template = input.readBytes();
    byte[] indexes = input.readBytes();
    byte[] alphabet = ALPHABETS[input.readByte()];
    byte[] packed = input.getArray();
    int position = input.skipBytes(count * Math.ceilDiv(indexes.length, 2));
    byte[] text = column.allocateText(count * template.length);
    for (int i = 0; i < count; i++) {
      int start = i * template.length;
      System.arraycopy(template, 0, text, start, template.length);
      for (int digit = 0; digit < indexes.length; digit += 2) {
        int pair = packed[position++];
        text[start + (indexes[Math.min(digit + 1, indexes.length - 1)] & 0xFF)] =
            alphabet[pair & 0xF];
        text[start + (indexes[digit] & 0xFF)] = alphabet[(pair >> 4) & 0xF];
      }
      column.stringStarts[i] = start;
      column.numbers[i] = template.length;
    }
  }

  private static byte[] findVaryingIndexes(byte[] array, int count, int length) {
    byte[] indexes = new byte[length];
    int indexCount = 0;
    for (int index = 0; index < length; index++) {
      int i = 1;
      while (i < count && array[i * length + index] == array[index]) {
        i++;
      }
      if (i < count) {
        indexes[indexCount++] = (byte) index;
      }
    }
    return Arrays.copyOf(indexes, indexCount);
  }

  /** Packs two digits a byte, with an odd last one twice. Returns false at an invalid digit. */
  private static boolean packDigits(
      StringList strings, byte[] indexes, byte[] digitValues, byte[] packed) {
    byte[] array = strings.getArray();
    int position = 0;
    int combinedBits = 0;
    for (int i = 0; i < strings.getSize() && combinedBits < INVALID_DIGIT; i++) {
      int start = strings.getStart(i);
      for (int digit = 0; digit < indexes.length; digit += 2) {
        int high = digitValues[array[start + (indexes[digit] & 0xFF)] & 0xFF];
        int low =
            digitValues[
                array[start + (indexes[Math.min(digit + 1, indexes.length - 1)] & 0xFF)] & 0xFF];
        combinedBits |= high | low;
        packed[position++] = (byte) (high << 4 | low);
      }
    }
    return combinedBits < INVALID_DIGIT;
  }

  private static byte[] invertAlphabet(byte[] alphabet) {
    byte[] digitValues = new byte[256];
    Arrays.fill(digitValues, (byte) INVALID_DIGIT);
    for (int value = 0; value < alphabet.length; value++) {
      digitValues[alphabet[value]] = (byte) value;
    }
    return digitValues;
  }
}
