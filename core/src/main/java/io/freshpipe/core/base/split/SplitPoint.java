package io.freshpipe.core.base.split;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;

/**
 * A log entry of a split. Without {@code isCopying}, the log takes exactly its own keys under
 * {@code partitionCount} from here on. With it, a child skips to {@code offset}, and takes the
 * skipped records from its parent's history.
 *
 * @param splitId see {@link PartitionSplit#id}
 * @param previousOffset the log's last offset before the entry
 * @param offset in a parent, the last one that its child copies; in a child, the last skipped one
 * @param logAppendTime that of {@code offset}
 */
public record SplitPoint(
    long splitId,
    int partitionCount,
    boolean isCopying,
    long previousOffset,
    long offset,
    long logAppendTime) {
  /** The state of a log that has no such entry. */
  public static final SplitPoint NONE = new SplitPoint(0, 0, false, 0, 0, 0);

  /** Returns the state with which each child's log is founded. */
  public static SplitPoint createFirst(PartitionSplit split) {
    return new SplitPoint(split.id(), split.getTargetCount(), true, 0, 0, 0);
  }

  public static SplitPoint readFrom(ByteReader reader) {
    return new SplitPoint(
        reader.readVarLong(),
        reader.readVarInt(),
        reader.readBoolean(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(splitId);
    writer.writeVarLong(partitionCount);
    writer.writeBoolean(isCopying);
    writer.writeVarLong(previousOffset);
    writer.writeVarLong(offset);
    writer.writeVarLong(logAppendTime);
  }
}
