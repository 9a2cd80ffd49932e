package io.freshpipe.protocol.record;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;

/**
 * How the original of a rekey's copy is stored under its first key. The copy takes these
 * attributes, so it keeps the original's order time and resend window.
 *
 * @param orderCap {@link RecordTimes#NO_ORDER_CAP} unless the original's order time is capped
 */
public record RecordOrigin(RecordKind kind, boolean isBackfill, long logAppendTime, long orderCap) {
  public boolean isCapped() {
    return orderCap != RecordTimes.NO_ORDER_CAP;
  }

  public void writeTo(ByteWriter output) {
    output.writeByte(kind.getCode());
    output.writeBoolean(isBackfill);
    output.writeVarLong(logAppendTime);
    output.writeVarLong(isCapped() ? orderCap : 0);
  }

  public static RecordOrigin readFrom(ByteReader input) {
    RecordKind kind = RecordKind.decode(input.readByte());
    boolean isBackfill = input.readBoolean();
    long logAppendTime = input.readVarLong();
    long orderCap = input.readVarLong();
    return new RecordOrigin(
        kind, isBackfill, logAppendTime, orderCap == 0 ? RecordTimes.NO_ORDER_CAP : orderCap);
  }
}
