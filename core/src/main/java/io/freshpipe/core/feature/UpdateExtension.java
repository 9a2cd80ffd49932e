package io.freshpipe.core.feature;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.BitSet;

/** The attributes that few updates have: a capped order time, failed inputs and kept nulls. */
final class UpdateExtension {
  /** Whether the order time is the cap that the source time sets. */
  boolean isOrderTimeCapped;

  /** The event time minus the order time. */
  long skewMillis;

  /** The inputs whose condition or value could not be evaluated. */
  final BitSet failedInputs = new BitSet(0);

  /** The inputs with {@link Input#keepsNulls} whose condition is true and whose value is null. */
  final BitSet nullInputs = new BitSet(0);

  void writeTo(ByteWriter output) {
    output.writeBoolean(isOrderTimeCapped);
    output.writeVarLong(skewMillis);
    output.writeBytes(failedInputs.toByteArray());
    output.writeBytes(nullInputs.toByteArray());
  }

  static UpdateExtension readFrom(ByteReader input) {
    UpdateExtension extension = new UpdateExtension();
    extension.isOrderTimeCapped = input.readBoolean();
    extension.skewMillis = input.readVarLong();
    extension.failedInputs.or(BitSet.valueOf(input.readBytes()));
    extension.nullInputs.or(BitSet.valueOf(input.readBytes()));
    return extension;
  }
}
