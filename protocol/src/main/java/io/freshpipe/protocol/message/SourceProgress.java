package io.freshpipe.protocol.message;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * What a declared source reports as acknowledged: all input of {@code part} that existed when the
 * source received {@code barrier}, and all its events up to {@code eventTimes}.
 *
 * @param eventTimes {@link #NO_EVENT_TIMES} if the source's event times prove nothing
 * @param olderBarriers replace {@code barrier} in the partitions with unacknowledged records
 * @param partitionCount the count under which {@code olderBarriers} are numbered; 0 for the count
 *     before the cluster's first split
 * @param keyCount the number of written keys that the stream had at the first encoding of every
 *     unacknowledged event, or {@link #UNKNOWN_KEY_COUNT}. For a key that was added later, an event
 *     holds other partitions than that key's
 */
public record SourceProgress(
    SourcePart part,
    PartitionedWatermark<Long> eventTimes,
    Barrier barrier,
    Map<Integer, Barrier> olderBarriers,
    int partitionCount,
    int keyCount) {
  public static final int UNKNOWN_KEY_COUNT = 0;

  public static final PartitionedWatermark<Long> NO_EVENT_TIMES =
      PartitionedWatermark.of(Long.MIN_VALUE);

  /** States nothing, so its report only fetches a barrier and the highest watermark. */
  public static final SourceProgress NONE =
      new SourceProgress(SourcePart.WHOLE, NO_EVENT_TIMES, Barrier.NONE, Map.of());

  public SourceProgress {
    PartitionedWatermark.checkListedCount(
        Math.max(olderBarriers.size(), eventTimes.lowerValues().size()));
    olderBarriers = Collections.unmodifiableMap(new TreeMap<>(olderBarriers));
    partitionCount = olderBarriers.isEmpty() ? 0 : partitionCount;
  }

  public SourceProgress(
      SourcePart part,
      PartitionedWatermark<Long> eventTimes,
      Barrier barrier,
      Map<Integer, Barrier> olderBarriers,
      int partitionCount) {
    this(part, eventTimes, barrier, olderBarriers, partitionCount, UNKNOWN_KEY_COUNT);
  }

  public SourceProgress(
      SourcePart part,
      PartitionedWatermark<Long> eventTimes,
      Barrier barrier,
      Map<Integer, Barrier> olderBarriers) {
    this(part, eventTimes, barrier, olderBarriers, 0);
  }

  /** Creates the progress of a whole source that is equal in all partitions. */
  public SourceProgress(long eventTime, Barrier barrier) {
    this(SourcePart.WHOLE, PartitionedWatermark.of(eventTime), barrier, Map.of());
  }

  /** Returns this with the key count of the unacknowledged events, if they all have the same. */
  public SourceProgress withKeyCounts(Set<Integer> keyCounts) {
    return new SourceProgress(
        part,
        eventTimes,
        barrier,
        olderBarriers,
        partitionCount,
        keyCounts.size() == 1 ? keyCounts.iterator().next() : UNKNOWN_KEY_COUNT);
  }

  public Barrier getBarrier(int partition) {
    return olderBarriers.getOrDefault(partition, barrier);
  }

  void writeTo(ByteWriter writer) {
    part.writeTo(writer);
    eventTimes.writeTo(writer, writer::writeLong);
    barrier.writeTo(writer);
    PartitionedWatermark.writeValues(writer, olderBarriers, older -> older.writeTo(writer));
    if (!olderBarriers.isEmpty()) {
      writer.writeVarLong(partitionCount);
    }
  }

  static SourceProgress readFrom(ByteReader reader) {
    SourcePart part = SourcePart.readFrom(reader);
    PartitionedWatermark<Long> eventTimes = PartitionedWatermark.readFrom(reader, reader::readLong);
    Barrier barrier = Barrier.readFrom(reader);
    Map<Integer, Barrier> olderBarriers =
        PartitionedWatermark.readValues(reader, () -> Barrier.readFrom(reader));
    return new SourceProgress(
        part,
        eventTimes,
        barrier,
        olderBarriers,
        olderBarriers.isEmpty() ? 0 : reader.readVarInt());
  }
}
