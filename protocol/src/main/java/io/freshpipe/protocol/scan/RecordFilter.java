package io.freshpipe.protocol.scan;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.record.RecordCursor;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * Restricts a scan to some event ids, and to a closed range of log append times. A scan may omit a
 * rekey's copy whose log entry is later than the range.
 *
 * @param idHashes ascending; if empty, every id is selected
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
public record RecordFilter(long[] idHashes, long minLogAppendTime, long maxLogAppendTime) {
  public static final RecordFilter ALL =
      new RecordFilter(new long[0], Long.MIN_VALUE, Long.MAX_VALUE);

  private static final Hasher64 HASHER = Hashing.komihash5_0();

  /** Selects the event ids of {@code records}, at any log append time. */
  public static RecordFilter selectEventIds(Stream<RecordCursor> records) {
    long[] hashes =
        records
            .mapToLong(
                record ->
                    HASHER.hashBytesToLong(
                        record.getArray(), record.getEventIdStart(), record.getEventIdLength()))
            .sorted()
            .distinct()
            .toArray();
    return new RecordFilter(hashes, Long.MIN_VALUE, Long.MAX_VALUE);
  }

  public RecordFilter withLogAppendTimes(long minTime, long maxTime) {
    return new RecordFilter(idHashes, minTime, maxTime);
  }

  public boolean containsRecord(byte[] eventId, long logAppendTime) {
    return overlapsLogAppendTimes(logAppendTime, logAppendTime)
        && (idHashes.length == 0
            || Arrays.binarySearch(idHashes, HASHER.hashBytesToLong(eventId)) >= 0);
  }

  public boolean overlapsLogAppendTimes(long minTime, long maxTime) {
    return minTime <= maxLogAppendTime && maxTime >= minLogAppendTime;
  }

  boolean selectsAllRecords() {
    return idHashes.length == 0
        && minLogAppendTime == Long.MIN_VALUE
        && maxLogAppendTime == Long.MAX_VALUE;
  }

  void writeTo(ByteWriter output) {
    output.writeVarLong(idHashes.length);
    Arrays.stream(idHashes).forEach(output::writeLong);
    output.writeLong(minLogAppendTime);
    output.writeLong(maxLogAppendTime);
  }

  static RecordFilter readFrom(ByteReader input) {
    return new RecordFilter(
        input.readList(input::readLong).stream().mapToLong(Long::longValue).toArray(),
        input.readLong(),
        input.readLong());
  }
}
