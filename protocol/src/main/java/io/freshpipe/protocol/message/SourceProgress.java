package io.freshpipe.protocol.message;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a declared source reports as acknowledged: all input of {@code part} that existed when the
 * source received {@code barrier}, and all its events up to {@code eventTimes}.
 *
 * @param eventTimes {@link #NO_EVENT_TIMES} if the source's event times prove nothing
 * @param olderBarriers replace {@code barrier} in the partitions with unacknowledged records
 */
public record SourceProgress(
    SourcePart part,
    PartitionedWatermark<Long> eventTimes,
    Barrier barrier,
    Map<Integer, Barrier> olderBarriers) {
  public static final PartitionedWatermark<Long> NO_EVENT_TIMES =
      PartitionedWatermark.of(Long.MIN_VALUE);

  /** States nothing, so its report only fetches a barrier and the highest watermark. */
  public static final SourceProgress NONE =
      new SourceProgress(SourcePart.WHOLE, NO_EVENT_TIMES, Barrier.NONE, Map.of());

  public SourceProgress {
    PartitionedWatermark.checkListedCount(
        Math.max(olderBarriers.size(), eventTimes.lowerValues().size()));
    olderBarriers = Collections.unmodifiableMap(new TreeMap<>(olderBarriers));
  }

  /** Creates the progress of a whole source that is equal in all partitions. */
  public SourceProgress(long eventTime, Barrier barrier) {
    this(SourcePart.WHOLE, PartitionedWatermark.of(eventTime), barrier, Map.of());
  }

  public Barrier getBarrier(int partition) {
    return olderBarriers.getOrDefault(partition, barrier);
  }

  void writeTo(ByteWriter writer) {
    part.writeTo(writer);
    eventTimes.writeTo(writer, writer::writeLong);
    barrier.writeTo(writer);
    PartitionedWatermark.writeValues(writer, olderBarriers, older -> older.writeTo(writer));
  }

  static SourceProgress readFrom(ByteReader reader) {
    return new SourceProgress(
        SourcePart.readFrom(reader),
        PartitionedWatermark.readFrom(reader, reader::readLong),
        Barrier.readFrom(reader),
        PartitionedWatermark.readValues(reader, () -> Barrier.readFrom(reader)));
  }
}
