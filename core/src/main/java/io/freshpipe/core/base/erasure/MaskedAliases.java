package io.freshpipe.core.base.erasure;

import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MaskedKeys;
import io.freshpipe.protocol.Partitioner;
import io.freshpipe.protocol.catalog.Erasure;
import io.freshpipe.protocol.catalog.Erasures;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordWriter;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Creates the alias that a leader stores in place of an erased record, so that duplicate detection
 * finds the record's retries. It has the event time, hashes of the key and the id, and no field.
 */
public record MaskedAliases(Erasures erasures, int partitionCount) {
  /** At least the limit on a cluster's partition count. It is part of the disk format. */
  private static final int MAX_PARTITION_COUNT = 1 << 17;

  /** Returns null unless the record's key has an erasure. */
  public @Nullable RecordCursor maskRecord(RecordCursor record) {
    byte[] array = record.getArray();
    int keyStart = record.getKeyStart();
    int keyLength = record.getKeyLength();
    if (erasures.findErasures(array, keyStart, keyLength).isEmpty()) {
      return null;
    }
    int finalCount = partitionCount * Integer.highestOneBit(MAX_PARTITION_COUNT / partitionCount);
    int entityId = record.getEntityId();
    long keyHash = Erasure.hashKey(erasures.secrets().getFirst(), array, keyStart, keyLength);
    long idHash =
        Erasure.hashKey(keyHash, array, record.getEventIdStart(), record.getEventIdLength());
    RecordWriter writer = new RecordWriter();
    writer.beginEvent(
        HexFormat.of().toHexDigits(idHash).getBytes(StandardCharsets.UTF_8),
        record.getTimeMillis());
    ByteWriter output = new ByteWriter();
    writer.writeRecord(
        record.getStreamId(),
        entityId,
        MaskedKeys.encodeKey(
            Partitioner.computePartition(entityId, array, keyStart, keyLength, finalCount),
            keyHash),
        output);
    return RecordCursor.openRecord(output.toByteArray());
  }
}
