package io.freshpipe.protocol.scan;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.record.RecordTimes;
import java.util.Arrays;

/**
 * The events of a stream that a scan yields.
 *
 * @param endTime the lowest event time that is not selected
 * @param sampleFraction the share of the events, by {@link #hashEvent}
 * @param eventHashes ascending; if not empty, only events with these hashes are selected
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
public record EventSelection(
    int streamId, long startTime, long endTime, double sampleFraction, long[] eventHashes) {
  /** Selects no event. */
  public static final EventSelection NONE = new EventSelection(0, 0, 0, 0, new long[0]);

  /**
   * The {@code streamId} that selects each stream with the scanned entity's key. It needs feature
   * level 4, and {@link ScanQuery.Kind#EVENTS} without views.
   */
  public static final int ALL_STREAMS = Integer.MAX_VALUE;

  private static final Hasher64 HASHER = Hashing.komihash5_0();

  /** Selects all events of a time range. */
  public EventSelection(int streamId, long startTime, long endTime) {
    this(streamId, startTime, endTime, 1, new long[0]);
  }

  /** Returns a hash that is equal for all copies of an event. */
  public static long hashEvent(byte[] eventId, long eventTime) {
    return HASHER.hashLongLongToLong(
        HASHER.hashBytesToLong(eventId), RecordTimes.computeMinCopyTime(eventTime));
  }

  public EventSelection withEventHashes(long[] hashes) {
    return new EventSelection(streamId, startTime, endTime, sampleFraction, hashes);
  }

  /** Returns whether an event of the stream is selected. */
  public boolean containsEvent(byte[] eventId, long eventTime) {
    if (eventTime < startTime || eventTime >= endTime) {
      return false;
    }
    long hash = hashEvent(eventId, eventTime);
    return (hash >>> 11) * 0x1p-53 < sampleFraction
        && (eventHashes.length == 0 || Arrays.binarySearch(eventHashes, hash) >= 0);
  }

  void writeTo(ByteWriter output) {
    output.writeVarLong(streamId);
    output.writeLong(startTime);
    output.writeLong(endTime);
    output.writeDouble(sampleFraction);
    output.writeVarLong(eventHashes.length);
    Arrays.stream(eventHashes).forEach(output::writeLong);
  }

  static EventSelection readFrom(ByteReader input) {
    return new EventSelection(
        input.readVarInt(),
        input.readLong(),
        input.readLong(),
        input.readDouble(),
        input.readList(input::readLong).stream().mapToLong(Long::longValue).toArray());
  }
}
