package io.freshpipe.core.freshness;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.message.PartitionedWatermark;
import io.freshpipe.protocol.message.SourcePart;
import java.util.function.Function;

/**
 * How far one part of a declared source has come in each partition.
 *
 * @param eventTimes the highest reported event times, which only mark late events
 * @param instants the earlier of a report's barrier and its event time, from which the source ages
 */
public record SourceClaim(
    SourceWatermarks.SourceId id,
    SourcePart part,
    PartitionedWatermark<Long> eventTimes,
    PartitionedWatermark<SourceInstant> instants) {

  SourceClaim mergeWith(SourceClaim other) {
    return new SourceClaim(
        id, part, eventTimes.mergeWith(other.eventTimes), instants.mergeWith(other.instants));
  }

  public SourceClaim mapInstants(Function<SourceInstant, SourceInstant> mapper) {
    return new SourceClaim(id, part, eventTimes, instants.mapValues(mapper));
  }

  /** Returns a claim that a node with {@code partitionCount} can look up by its own partitions. */
  public SourceClaim adaptTo(int partitionCount) {
    return new SourceClaim(
        id,
        part,
        adaptWatermark(eventTimes, partitionCount),
        adaptWatermark(instants, partitionCount));
  }

  private static <T extends Comparable<T>> PartitionedWatermark<T> adaptWatermark(
      PartitionedWatermark<T> watermark, int partitionCount) {
    return watermark.partitionCount() == 0 || partitionCount % watermark.partitionCount() == 0
        ? watermark
        : watermark.withPartitionCount(partitionCount);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(id.streamId());
    writer.writeString(id.source());
    part.writeTo(writer);
    eventTimes.writeTo(writer, writer::writeLong);
    instants.writeTo(
        writer,
        instant -> {
          writer.writeLong(instant.localNanos());
          writer.writeLong(instant.coveredNanos());
          writer.writeLong(instant.clusterMillis());
        });
  }

  public static SourceClaim readFrom(ByteReader reader) {
    return new SourceClaim(
        new SourceWatermarks.SourceId(reader.readVarInt(), reader.readString()),
        SourcePart.readFrom(reader),
        PartitionedWatermark.readFrom(reader, reader::readLong),
        PartitionedWatermark.readFrom(
            reader,
            () -> new SourceInstant(reader.readLong(), reader.readLong(), reader.readLong())));
  }
}
