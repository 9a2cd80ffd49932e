package io.freshpipe.core.serving.index;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.record.ValueTag;
import java.util.BitSet;

/** The optional {@link ValueTag#INCOMPLETE_FEATURES} after a group's values. */
final class IncompleteFeatures {
  private IncompleteFeatures() {}

  static void readIndexes(ByteReader input, BitSet indexes) {
    if (input.hasRemaining()) {
      input.skipBytes(1);
      input.readList(input::readVarInt).forEach(indexes::set);
    }
  }

  static void writeIndexes(BitSet indexes, ByteWriter output) {
    if (!indexes.isEmpty()) {
      output.writeByte(ValueTag.INCOMPLETE_FEATURES);
      output.writeVarLong(indexes.cardinality());
      indexes.stream().forEach(output::writeVarLong);
    }
  }
}
