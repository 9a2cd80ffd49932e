package io.freshpipe.core.storage.history;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.Arrays;

/** Front coding: each string is the length that it shares with the previous one, and its rest. */
final class SortedStrings {
  private SortedStrings() {}

  /** Returns the size of {@code output} before the rests, which are worth compressing. */
  static int writeStrings(StringList strings, long[] scratch, ByteWriter output) {
    byte[] array = strings.getArray();
    int count = strings.getSize();
    int[] sharedLengths = new int[count];
    for (int i = 1; i < count; i++) {
      int mismatch =
          Arrays.mismatch(
              array,
              strings.getStart(i - 1),
              strings.getEnd(i - 1),
              array,
              strings.getStart(i),
              strings.getEnd(i));
      sharedLengths[i] = mismatch < 0 ? strings.getLength(i) : mismatch;
    }
    output.writeVarLong(strings.getEnd(count - 1));
    output.writeBytes(array, 0, strings.getLength(0));
    for (int i = 1; i < count; i++) {
      scratch[i - 1] = (long) strings.getLength(i) - sharedLengths[i];
    }
    PackedNumbers.writeNumbers(scratch, count - 1, output);
    // Negated, since most keys have the maximum length, and the lowest number is the cheapest.
    for (int i = 1; i < count; i++) {
      scratch[i - 1] = -strings.getLength(i);
    }
    PackedNumbers.writeNumbers(scratch, count - 1, output);
    int plainLength = output.getSize();
    for (int i = 1; i < count; i++) {
      output.writeRaw(
          array, strings.getStart(i) + sharedLengths[i], strings.getLength(i) - sharedLengths[i]);
    }
    return plainLength;
  }

  /** Decodes {@code count} strings into the first elements of {@code column}. */
  static void readStrings(ByteReader input, int count, DecodedColumn column) {
    byte[] text = column.allocateText(input.readVarInt());
    byte[] array = input.getArray();
    int length = input.readVarInt();
    System.arraycopy(array, input.skipBytes(length), text, 0, length);
    long[] numbers = column.numbers;
    int[] starts = column.stringStarts;
    // Until string i is decoded, starts[i] holds the length of its rest.
    PackedNumbers.readNumbers(input, numbers, count - 1);
    for (int i = 1; i < count; i++) {
      starts[i] = (int) numbers[i - 1];
    }
    PackedNumbers.readNumbers(input, numbers, count - 1);
    int position = input.getPosition();
    int start = 0;
    starts[0] = 0;
    for (int i = 1; i < count; i++) {
      int restLength = starts[i];
      int nextStart = start + length;
      int nextLength = (int) -numbers[i - 1];
      numbers[i - 1] = length;
      DecodedColumn.copyShortBytes(text, start, text, nextStart, nextLength - restLength);
      DecodedColumn.copyShortBytes(
          array, position, text, nextStart + nextLength - restLength, restLength);
      position += restLength;
      start = nextStart;
      length = nextLength;
      starts[i] = start;
    }
    numbers[count - 1] = length;
  }
}
