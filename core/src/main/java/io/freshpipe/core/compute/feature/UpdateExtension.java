package io.freshpipe.core.compute.feature;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import java.util.BitSet;

/** The attributes that few updates have: a capped order time, failed inputs and kept nulls. */
final class UpdateExtension {

  private static final int CAPPED_FLAG = 1;
  private static final int DROPPED_VALUE_FLAG = 2;
  // Only 0.2.0 wrote these two.
  private static final int CORRECTION_FLAG = 4;
  private static final int REPLACEABLE_ROW_FLAG = 8;
  // Release 0.3.0 ignores this one, and no record before feature level 4 has a tie that it affects.
  private static final int FOLLOWS_EQUAL_TIMES_FLAG = 16;

  /** Whether the order time is the record's order cap. */
  boolean isOrderTimeCapped;

  /** Whether a capped update follows the earlier live ones whose event time is its order time. */
  boolean followsEqualTimes;

  /** The event time minus the order time. */
  long skewMillis;

  /** The inputs whose condition or value could not be evaluated. */
  final BitSet failedInputs = new BitSet(0);

  /** The inputs with {@link Input#keepsNulls} whose condition is true and whose value is null. */
  final BitSet nullInputs = new BitSet(0);

  /** The age up to which a feature needs a value that was too large to keep, or 0. */
  long droppedValueMaxAge;

  void writeTo(ByteWriter output) {
    output.writeByte(
        (isOrderTimeCapped ? CAPPED_FLAG : 0)
            | (followsEqualTimes ? FOLLOWS_EQUAL_TIMES_FLAG : 0)
            | (droppedValueMaxAge > 0 ? DROPPED_VALUE_FLAG : 0));
    output.writeVarLong(skewMillis);
    output.writeBytes(failedInputs.toByteArray());
    output.writeBytes(nullInputs.toByteArray());
    if (droppedValueMaxAge > 0) {
      output.writeVarLong(droppedValueMaxAge);
    }
  }

  static UpdateExtension readFrom(ByteReader input) {
    UpdateExtension extension = new UpdateExtension();
    int flags = input.readByte();
    if ((flags & CORRECTION_FLAG) != 0) {
      throw new MalformedDataException("the update is a correction, so its row must be refolded");
    }
    extension.isOrderTimeCapped = (flags & CAPPED_FLAG) != 0;
    extension.followsEqualTimes = (flags & FOLLOWS_EQUAL_TIMES_FLAG) != 0;

    extension.skewMillis = input.readVarLong();
    extension.failedInputs.or(BitSet.valueOf(input.readBytes()));
    extension.nullInputs.or(BitSet.valueOf(input.readBytes()));
    extension.droppedValueMaxAge = (flags & DROPPED_VALUE_FLAG) == 0 ? 0 : input.readVarLong();
    if ((flags & REPLACEABLE_ROW_FLAG) != 0) {
      // Skips a hash of the event id.
      input.readVarInt();
    }
    return extension;
  }
}
