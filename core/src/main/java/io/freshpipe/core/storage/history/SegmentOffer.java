package io.freshpipe.core.storage.history;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;

/**
 * A leader's notice that it has sealed or merged the offsets from {@code firstOffset} to {@code
 * lastOffset}. It needs feature level 5.
 *
 * @param sequence completes the name of the leader's file
 * @param digest the {@link RecordDigest} of both the leader's log and its file, or {@link
 *     RecordDigest#UNKNOWN} if they differ, so that a follower must encode the records itself
 * @param erasureId that of the file's summary
 * @param partitionCount that of the file's summary
 */
public record SegmentOffer(
    long firstOffset,
    long lastOffset,
    long sequence,
    long digest,
    long erasureId,
    int partitionCount,
    boolean isMerge) {

  /** Ignores trailing bytes, which a later release may add. */
  public static SegmentOffer decode(byte[] payload) {
    ByteReader reader = new ByteReader(payload);
    return new SegmentOffer(
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readLong(),
        reader.readVarLong(),
        reader.readVarInt(),
        reader.readBoolean());
  }

  public byte[] encode() {
    ByteWriter writer = new ByteWriter();
    writer.writeVarLong(firstOffset);
    writer.writeVarLong(lastOffset);
    writer.writeVarLong(sequence);
    writer.writeLong(digest);
    writer.writeVarLong(erasureId);
    writer.writeVarLong(partitionCount);
    writer.writeBoolean(isMerge);
    return writer.toByteArray();
  }

  SegmentName getName() {
    return new SegmentName(firstOffset, lastOffset, sequence);
  }
}
