package io.freshpipe.core.serving.view;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.Arrays;

/**
 * Consecutive encoded updates of one row. Ordered by the row's key, and then by age.
 *
 * @param sequence higher for later updates
 */
@SuppressWarnings("ArrayRecordComponent") // Only compareTo compares instances.
record GroupUpdates(byte[] rowKey, long sequence, ByteWriter updates)
    implements Comparable<GroupUpdates> {
  @Override
  public int compareTo(GroupUpdates other) {
    int order = Arrays.compareUnsigned(rowKey, other.rowKey);
    return order != 0 ? order : Long.compare(sequence, other.sequence);
  }

  void writeTo(ByteWriter output) {
    output.writeBytes(rowKey);
    output.writeVarLong(sequence);
    output.writeBytes(updates.getArray(), 0, updates.getSize());
  }

  static GroupUpdates readFrom(ByteReader input) {
    byte[] rowKey = input.readBytes();
    long sequence = input.readVarLong();
    int length = input.readVarInt();
    ByteWriter updates = new ByteWriter(length);
    updates.writeRaw(input.getArray(), input.skipBytes(length), length);
    return new GroupUpdates(rowKey, sequence, updates);
  }
}
