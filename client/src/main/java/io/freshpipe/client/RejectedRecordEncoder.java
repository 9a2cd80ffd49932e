package io.freshpipe.client;

import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.Partitioner;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.record.RecordWriter;
import io.freshpipe.protocol.rejected.RejectedFormat;
import io.freshpipe.protocol.rejected.RejectedRecord;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * Encodes a stream's invalid Kafka records for one partition, so that they are written like events.
 * Only a node may write them.
 */
public final class RejectedRecordEncoder {
  /** Keeps an entry's event time below that of a later marker from another node. */
  private static final long CLOCK_TOLERANCE_MILLIS = 1000;

  private static final long MAX_RESEND_PERIOD_MILLIS = 10 * 60_000;

  private final StreamSchema schema;
  private final EventLayout layout;
  private final int partition;
  private final int partitionCount;
  private final byte[] key;
  private final long nowMillis;
  private final RecordWriter writer = new RecordWriter();

  /** The partition is {@code partitionHash} modulo the partition count. */
  public RejectedRecordEncoder(EventEncoder encoder, StreamSchema schema, long partitionHash) {
    this.schema = schema;
    layout = new EventLayout(new InputMapping(schema), OptionalLong.empty());
    partitionCount = encoder.getPartitionCount();
    partition = Math.floorMod(partitionHash, partitionCount);
    key = findKey(partition, partitionCount);
    nowMillis = encoder.getClusterTimeMillis();
  }

  /**
   * A resend with the same identity, partition and {@code timestampMillis} gets the same event
   * time, and so is stored once, unless a period of up to 10 minutes from that timestamp has ended
   * in between.
   */
  public List<EncodedEvent> encodeRecords(List<RejectedRecord> records, long timestampMillis) {
    long periodMillis =
        Math.max(1, Math.min(MAX_RESEND_PERIOD_MILLIS, schema.computeHorizonMarginMillis()));
    long maxTimestamp = nowMillis + CLOCK_TOLERANCE_MILLIS / 2;
    long periodStart = maxTimestamp - Math.floorMod(maxTimestamp - timestampMillis, periodMillis);
    long eventTime = periodStart - CLOCK_TOLERANCE_MILLIS;
    List<EncodedEvent> events = new ArrayList<>();
    for (int index = 0; index < records.size(); index++) {
      RejectedRecord record = records.get(index);
      for (int start = 0;
          start == 0 || start < record.value().length;
          start += RejectedFormat.CHUNK_BYTES) {
        RejectedFormat.beginChunk(writer, record, index, start, eventTime);
        events.add(finishEvent(eventTime));
      }
    }
    return events;
  }

  /**
   * Returns the marker that removes the entries up to both {@code clearedId} and {@code
   * clearedOffset}.
   */
  public EncodedEvent encodeMarker(long clearedId, long clearedOffset) {
    // The marker must outlive those entries, even if cluster time has stepped back.
    long eventTime = Math.max(nowMillis, clearedId / RejectedFormat.IDS_PER_MILLISECOND);
    RejectedFormat.beginMarker(writer, clearedId, clearedOffset, eventTime);
    return finishEvent(eventTime);
  }

  private EncodedEvent finishEvent(long eventTime) {
    ByteWriter output = new ByteWriter();
    writer.writeRecord(schema.id(), RejectedFormat.ENTITY_ID, key, output);
    EncodedEvent.KeyRecord record =
        new EncodedEvent.KeyRecord("", partition, partitionCount, output.toByteArray());
    return EncodedEvent.createValid(List.of(record), eventTime, layout, false);
  }

  private static byte[] findKey(int partition, int partitionCount) {
    for (int number = 0; ; number++) {
      byte[] key = ("rejected-" + number).getBytes(StandardCharsets.UTF_8);
      if (Partitioner.computePartition(RejectedFormat.ENTITY_ID, key, partitionCount)
          == partition) {
        return key;
      }
    }
  }
}
