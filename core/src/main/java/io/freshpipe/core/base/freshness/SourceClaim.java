package io.freshpipe.core.base.freshness;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.message.PartitionedWatermark;
import io.freshpipe.protocol.message.SourcePart;
import io.freshpipe.protocol.message.SourceProgress;
import java.util.function.Function;

/**
 * How far one part of a declared source has come in each partition.
 *
 * @param eventTimes the highest reported event times, which only mark late events
 * @param instants the earlier of a report's barrier and its event time, from which the source ages
 * @param keyCount the highest {@link SourceProgress#keyCount} of the merged reports
 * @param addedKeyInstants those for the added keys with an index below {@code keyCount}. A report
 *     with a lower count contributes only its oldest partition
 */
public record SourceClaim(
    SourceWatermarks.SourceId id,
    SourcePart part,
    PartitionedWatermark<Long> eventTimes,
    PartitionedWatermark<SourceInstant> instants,
    int keyCount,
    PartitionedWatermark<SourceInstant> addedKeyInstants) {
  private static final int ADDED_KEYS_TAG = 1;

  /** Creates the claim of a report with an unknown key count. */
  public SourceClaim(
      SourceWatermarks.SourceId id,
      SourcePart part,
      PartitionedWatermark<Long> eventTimes,
      PartitionedWatermark<SourceInstant> instants) {
    this(id, part, eventTimes, instants, SourceProgress.UNKNOWN_KEY_COUNT, selectOldest(instants));
  }

  public static SourceClaim forReport(
      SourceWatermarks.SourceId id,
      SourcePart part,
      PartitionedWatermark<Long> eventTimes,
      PartitionedWatermark<SourceInstant> instants,
      int keyCount) {
    return keyCount == SourceProgress.UNKNOWN_KEY_COUNT
        ? new SourceClaim(id, part, eventTimes, instants)
        : new SourceClaim(id, part, eventTimes, instants, keyCount, instants);
  }

  /** Returns the instants for the added keys among the stream's first {@code minKeyCount}. */
  PartitionedWatermark<SourceInstant> selectAddedKeyInstants(int minKeyCount) {
    return keyCount >= minKeyCount ? addedKeyInstants : selectOldest(addedKeyInstants);
  }

  private static PartitionedWatermark<SourceInstant> selectOldest(
      PartitionedWatermark<SourceInstant> instants) {
    return PartitionedWatermark.of(
        instants.lowerValues().values().stream()
            .reduce(instants.commonValue(), SourceInstant::limitTo));
  }

  SourceClaim mergeWith(SourceClaim other) {
    int maxKeyCount = Math.max(keyCount, other.keyCount);
    return new SourceClaim(
        id,
        part,
        eventTimes.mergeWith(other.eventTimes),
        instants.mergeWith(other.instants),
        maxKeyCount,
        selectAddedKeyInstants(maxKeyCount).mergeWith(other.selectAddedKeyInstants(maxKeyCount)));
  }

  public SourceClaim mapInstants(Function<SourceInstant, SourceInstant> mapper) {
    return new SourceClaim(
        id,
        part,
        eventTimes,
        instants.mapValues(mapper),
        keyCount,
        addedKeyInstants.mapValues(mapper));
  }

  /** Returns a claim that a node with {@code partitionCount} can look up by its own partitions. */
  public SourceClaim adaptTo(int partitionCount) {
    return new SourceClaim(
        id,
        part,
        adaptWatermark(eventTimes, partitionCount),
        adaptWatermark(instants, partitionCount),
        keyCount,
        adaptWatermark(addedKeyInstants, partitionCount));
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
    writeInstants(instants, writer);
    if (!instants.lowerValues().isEmpty() || !instants.equals(addedKeyInstants)) {
      writer.writeField(
          ADDED_KEYS_TAG,
          () -> {
            writer.writeVarLong(keyCount);
            writeInstants(addedKeyInstants, writer);
          });
    }
  }

  public static SourceClaim readFrom(ByteReader reader) {
    SourceClaim claim =
        new SourceClaim(
            new SourceWatermarks.SourceId(reader.readVarInt(), reader.readString()),
            SourcePart.readFrom(reader),
            PartitionedWatermark.readFrom(reader, reader::readLong),
            readInstants(reader));
    return reader.seekField(ADDED_KEYS_TAG)
        ? new SourceClaim(
            claim.id,
            claim.part,
            claim.eventTimes,
            claim.instants,
            reader.readVarInt(),
            readInstants(reader))
        : claim;
  }

  private static void writeInstants(
      PartitionedWatermark<SourceInstant> instants, ByteWriter writer) {
    instants.writeTo(
        writer,
        instant -> {
          writer.writeLong(instant.localNanos());
          writer.writeLong(instant.coveredNanos());
          writer.writeLong(instant.clusterMillis());
        });
  }

  private static PartitionedWatermark<SourceInstant> readInstants(ByteReader reader) {
    return PartitionedWatermark.readFrom(
        reader, () -> new SourceInstant(reader.readLong(), reader.readLong(), reader.readLong()));
  }
}
