package io.freshpipe.core.history;

import io.freshpipe.protocol.ByteWriter;
import java.util.Arrays;

/** The strings of one column of a block, concatenated. */
final class StringList {
  private final ByteWriter bytes = new ByteWriter();
  private final int[] ends = new int[SegmentFormat.MAX_BLOCK_RECORDS + 1];
  private int size;

  void clear() {
    bytes.truncate(0);
    size = 0;
  }

  void addString(byte[] source, int start, int length) {
    bytes.writeRaw(source, start, length);
    ends[++size] = bytes.getSize();
  }

  boolean isLastEqual(byte[] source, int start, int length) {
    return size > 0
        && Arrays.equals(
            bytes.getArray(), ends[size - 1], ends[size], source, start, start + length);
  }

  int getSize() {
    return size;
  }

  byte[] getArray() {
    return bytes.getArray();
  }

  int getStart(int index) {
    return ends[index];
  }

  int getEnd(int index) {
    return ends[index + 1];
  }

  int getLength(int index) {
    return ends[index + 1] - ends[index];
  }
}
