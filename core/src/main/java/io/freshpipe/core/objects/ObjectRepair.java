package io.freshpipe.core.objects;

import io.freshpipe.core.runtime.ObjectStore;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Records that a leader has replaced a damaged segment by one with the same offsets, which the
 * backups that name the damaged one then use.
 *
 * @param horizonsByStreamId the leader's streams and their retention horizons at {@code timeMillis}
 */
public record ObjectRepair(
    StoredObject damaged,
    StoredObject replacement,
    long timeMillis,
    Map<Integer, Long> horizonsByStreamId) {
  public ObjectRepair(
      StoredObject damaged, StoredObject replacement, long timeMillis, Catalog catalog) {
    this(
        damaged,
        replacement,
        timeMillis,
        catalog.streams().stream()
            .collect(Collectors.toMap(StreamSchema::id, StreamSchema::retentionHorizon)));
  }

  public static List<ObjectRepair> readRepairs(ObjectStore store, int partition)
      throws IOException {
    List<ObjectRepair> repairs = new ArrayList<>();
    for (ObjectKey key : ObjectKey.listKeys(store, ObjectKey.Kind.REPAIRS, partition)) {
      try {
        repairs.add(readFrom(Envelope.readContents(store, key.format())));
      } catch (MalformedDataException | ObjectStore.MissingObjectException _) {
        // A backup that needs this repair is reported as damaged.
      }
    }
    return repairs;
  }

  private static ObjectRepair readFrom(ByteReader reader) {
    return new ObjectRepair(
        StoredObject.readFrom(reader),
        StoredObject.readFrom(reader),
        reader.readSignedVarLong(),
        reader.readList(() -> Map.entry(reader.readVarInt(), reader.readSignedVarLong())).stream()
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
  }

  public void writeObject(ObjectStore store, int partition) throws IOException {
    store.writeObject(createKey(partition).format(), Envelope.encodeContents(this::writeTo));
  }

  private void writeTo(ByteWriter writer) {
    damaged.writeTo(writer);
    replacement.writeTo(writer);
    writer.writeSignedVarLong(timeMillis);
    writer.writeList(
        new TreeMap<>(horizonsByStreamId).entrySet(),
        horizon -> {
          writer.writeVarLong(horizon.getKey());
          writer.writeSignedVarLong(horizon.getValue());
        });
  }

  ObjectKey createKey(int partition) {
    return replacement.createKey(partition).withKind(ObjectKey.Kind.REPAIRS);
  }

  /**
   * Returns false if the replacement may lack events because a stream of {@code catalog} was
   * dropped, or its retention shortened.
   */
  public boolean retainsEventsOf(Catalog catalog) {
    return catalog.streams().stream()
        .allMatch(
            stream ->
                horizonsByStreamId.getOrDefault(stream.id(), Long.MAX_VALUE)
                    <= Math.max(stream.retentionHorizon(), stream.computeExpiryTime(timeMillis)));
  }
}
