package io.freshpipe.core.storage.history;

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
      column.stringStarts[i] = i * template.length;
      column.numbers[i] = template.length;
    }
    int textLength = count * template.length;
    System.arraycopy(template, 0, text, 0, Math.min(textLength, template.length));
    for (int filled = template.length; filled < textLength; filled *= 2) {
      System.arraycopy(text, 0, text, filled, Math.min(filled, textLength - filled));
    }
    int pairCount = Math.ceilDiv(indexes.length, 2);
    for (int pair = 0; pair < pairCount; pair++) {
      int highIndex = indexes[2 * pair] & 0xFF;
      int lowIndex = indexes[Math.min(2 * pair + 1, indexes.length - 1)] & 0xFF;
      for (int i = 0; i < count; i++) {
        int digits = packed[position + i * pairCount + pair];
        text[i * template.length + lowIndex] = alphabet[digits & 0xF];
        text[i * template.length + highIndex] = alphabet[(digits >> 4) & 0xF];
      }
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
    int count = strings.getSize();
    int length = strings.getLength(0);
    int pairCount = Math.ceilDiv(indexes.length, 2);
    int combinedBits = 0;
    for (int pair = 0; pair < pairCount && combinedBits < INVALID_DIGIT; pair++) {
      int highIndex = indexes[2 * pair] & 0xFF;
      int lowIndex = indexes[Math.min(2 * pair + 1, indexes.length - 1)] & 0xFF;
      for (int i = 0; i < count; i++) {
        int high = digitValues[array[i * length + highIndex] & 0xFF];
        int low = digitValues[array[i * length + lowIndex] & 0xFF];
        combinedBits |= high | low;
        packed[i * pairCount + pair] = (byte) (high << 4 | low);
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
