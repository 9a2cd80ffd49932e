package io.freshpipe.core.storage.objects;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.message.HistoryId;

/**
 * A history segment in the object store.
 *
 * @param historyId the id under which a leader uploaded it, in {@code term}
 * @param sequence distinguishes that leader's uploads
 * @param checksum the CRC-32C of all its bytes
 * @param maxLogAppendTime that of its last batch
 */
public record StoredObject(
    HistoryId historyId,
    long term,
    long sequence,
    long firstOffset,
    long lastOffset,
    long sizeBytes,
    long checksum,
    long maxLogAppendTime) {
  public static StoredObject readFrom(ByteReader reader) {
    return new StoredObject(
        HistoryId.readFrom(reader),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readSignedVarLong());
  }

  public void writeTo(ByteWriter writer) {
    historyId.writeTo(writer);
    writer.writeVarLong(term);
    writer.writeVarLong(sequence);
    writer.writeVarLong(firstOffset);
    writer.writeVarLong(lastOffset);
    writer.writeVarLong(sizeBytes);
    writer.writeVarLong(checksum);
    writer.writeSignedVarLong(maxLogAppendTime);
  }

  public String formatKey(int partition) {
    return createKey(partition).format();
  }

  public ObjectKey createKey(int partition) {
    return new ObjectKey(ObjectKey.Kind.SEGMENTS, partition, historyId, term, sequence, lastOffset);
  }
}
