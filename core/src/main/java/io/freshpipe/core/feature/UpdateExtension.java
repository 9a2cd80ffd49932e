package io.freshpipe.core.feature;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The attributes that few updates have: a capped order time, failed inputs and kept nulls. */
final class UpdateExtension {
  static final int NO_ID_HASH = 0;

  /** The highest varint of four bytes. */
  static final int MAX_ID_HASH = (1 << 28) - 1;

  private static final int CAPPED_FLAG = 1;
  private static final int DROPPED_VALUE_FLAG = 2;
  private static final int CORRECTION_FLAG = 4;
  private static final int REPLACEABLE_ROW_FLAG = 8;

  /** Whether the order time is the cap that the source time sets. */
  boolean isOrderTimeCapped;

  /** The event time minus the order time. */
  long skewMillis;

  /** The inputs whose condition or value could not be evaluated. */
  final BitSet failedInputs = new BitSet(0);

  /** The inputs with {@link Input#keepsNulls} whose condition is true and whose value is null. */
  final BitSet nullInputs = new BitSet(0);

  /** The age up to which a feature needs a value that was too large to keep, or 0. */
  long droppedValueMaxAge;

  /**
   * Null unless the update is a correction. By input index, the {@link Fingerprints} of the values
   * of the backfill row that it replaces.
   */
  @Nullable Map<Integer, Long> replacedFingerprints;

  /** Whether the correction is an alias. It is not encoded, since no row stores an alias. */
  boolean isAlias;

  /** Whether the update is a backfill row that a correction can replace in a {@code first}. */
  boolean isReplaceableRow;

  /**
   * Of a correction or a replaceable row, a hash of the event id that is not {@link #NO_ID_HASH}.
   */
  int idHash = NO_ID_HASH;

  void writeTo(ByteWriter output) {
    output.writeByte(
        (isOrderTimeCapped ? CAPPED_FLAG : 0)
            | (droppedValueMaxAge > 0 ? DROPPED_VALUE_FLAG : 0)
            | (replacedFingerprints != null ? CORRECTION_FLAG : 0)
            | (isReplaceableRow ? REPLACEABLE_ROW_FLAG : 0));
    output.writeVarLong(skewMillis);
    output.writeBytes(failedInputs.toByteArray());
    output.writeBytes(nullInputs.toByteArray());
    if (droppedValueMaxAge > 0) {
      output.writeVarLong(droppedValueMaxAge);
    }
    if (isReplaceableRow || replacedFingerprints != null) {
      output.writeVarLong(idHash);
    }
    if (replacedFingerprints != null) {
      output.writeVarLong(replacedFingerprints.size());
      replacedFingerprints.forEach(
          (inputIndex, fingerprint) -> {
            output.writeVarLong(inputIndex);
            output.writeLong(fingerprint);
          });
    }
  }

  static UpdateExtension readFrom(ByteReader input) {
    UpdateExtension extension = new UpdateExtension();
    int flags = input.readByte();
    extension.isOrderTimeCapped = (flags & CAPPED_FLAG) != 0;
    extension.isReplaceableRow = (flags & REPLACEABLE_ROW_FLAG) != 0;
    extension.skewMillis = input.readVarLong();
    extension.failedInputs.or(BitSet.valueOf(input.readBytes()));
    extension.nullInputs.or(BitSet.valueOf(input.readBytes()));
    extension.droppedValueMaxAge = (flags & DROPPED_VALUE_FLAG) == 0 ? 0 : input.readVarLong();
    if ((flags & (REPLACEABLE_ROW_FLAG | CORRECTION_FLAG)) != 0) {
      extension.idHash = input.readVarInt();
    }
    if ((flags & CORRECTION_FLAG) != 0) {
      extension.replacedFingerprints = new TreeMap<>();
      for (int count = input.readVarInt(); count > 0; count--) {
        extension.replacedFingerprints.put(input.readVarInt(), input.readLong());
      }
    }
    return extension;
  }
}
