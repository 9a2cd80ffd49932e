package io.freshpipe.core.storage.objects;

import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.core.compute.expression.ViewScopes;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ExpiredRecords;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.message.HistoryId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Records that a leader has replaced a damaged segment by one with the same offsets, which the
 * backups that name the damaged one then use.
 *
 * @param horizonsByStreamId the leader's streams and their retention horizons at {@code timeMillis}
 * @param scope null in a repair that release 0.3.0 wrote
 */
public record ObjectRepair(
    StoredObject damaged,
    StoredObject replacement,
    long timeMillis,
    Map<Integer, Long> horizonsByStreamId,
    @Nullable Scope scope) {
  /**
   * What else has determined the contents of the leader's files.
   *
   * @param historyIds the valid ones
   * @param viewIds no id is reused, so each view has existed ever since any backup that has it
   * @param expiredRanges the horizons that longer retentions have reset
   */
  public record Scope(
      List<HistoryId> historyIds,
      int partitionCount,
      List<Integer> viewIds,
      List<StreamRange> expiredRanges) {
    public Scope(List<HistoryId> historyIds, int partitionCount, List<Integer> viewIds) {
      this(historyIds, partitionCount, viewIds, List.of());
    }

    public Scope(StoredMetadata metadata) {
      this(
          metadata.history().ids().stream().filter(metadata.history()::isValid).toList(),
          metadata.partitionCount(),
          metadata.catalog().views().stream().map(view -> view.definition().id()).toList(),
          metadata.catalog().streams().stream()
              .flatMap(
                  stream ->
                      stream.getExpiredRecords().ranges().stream()
                          .map(range -> new StreamRange(stream.id(), range)))
              .toList());
    }

    private static Scope readFrom(ByteReader reader) {
      return new Scope(
          reader.readList(() -> HistoryId.readFrom(reader)),
          reader.readVarInt(),
          reader.readList(reader::readVarInt),
          reader.hasRemaining() ? reader.readList(() -> StreamRange.readFrom(reader)) : List.of());
    }

    private void writeTo(ByteWriter writer) {
      writer.writeList(historyIds, id -> id.writeTo(writer));
      writer.writeVarLong(partitionCount);
      writer.writeList(viewIds, id -> writer.writeVarLong(id));
      if (!expiredRanges.isEmpty()) {
        writer.writeList(expiredRanges, range -> range.writeTo(writer));
      }
    }
  }

  /** One range of a stream's {@link ExpiredRecords}. */
  public record StreamRange(int streamId, ExpiredRecords.Range range) {
    private static StreamRange readFrom(ByteReader reader) {
      return new StreamRange(
          reader.readVarInt(),
          new ExpiredRecords.Range(reader.readSignedVarLong(), reader.readSignedVarLong()));
    }

    private void writeTo(ByteWriter writer) {
      writer.writeVarLong(streamId);
      writer.writeSignedVarLong(range.endTime());
      writer.writeSignedVarLong(range.logAppendEndTime());
    }
  }

  public ObjectRepair(
      StoredObject damaged, StoredObject replacement, long timeMillis, StoredMetadata metadata) {
    this(
        damaged,
        replacement,
        timeMillis,
        metadata.catalog().streams().stream()
            .collect(Collectors.toMap(StreamSchema::id, StreamSchema::retentionHorizon)),
        new Scope(metadata));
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
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)),
        reader.hasRemaining() ? Scope.readFrom(reader) : null);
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
    if (scope != null) {
      scope.writeTo(writer);
    }
  }

  ObjectKey createKey(int partition) {
    return replacement.createKey(partition).withKind(ObjectKey.Kind.REPAIRS);
  }

  /**
   * Returns whether the replacement has every record and value that a cluster restored with {@code
   * backup} needs. The leader's files follow its own metadata, so they may lack some after a split,
   * a dropped stream or view, or a shorter retention, and in another cluster after its erasures.
   */
  public boolean retainsEventsOf(StoredMetadata backup, Scope writer) {
    Catalog catalog = backup.catalog();
    boolean isSameHistory =
        writer.historyIds().contains(backup.history().getCurrentId())
            || backup.history().isValid(replacement.historyId());
    return isSameHistory
        && writer.partitionCount() <= backup.partitionCount()
        && catalog.views().stream()
            .map(ViewEntry::definition)
            .filter(view -> retainsExpiredValues(view, catalog))
            .allMatch(view -> writer.viewIds().contains(view.id()))
        && catalog.streams().stream()
            .allMatch(
                stream ->
                    computeMaxHorizon(stream, writer)
                        <= Math.max(
                            stream.retentionHorizon(), stream.computeExpiryTime(timeMillis)));
  }

  /** Returns the writer's highest horizon since the backup that has {@code stream}. */
  public long computeMaxHorizon(StreamSchema stream, Scope writer) {
    return writer.expiredRanges().stream()
        .filter(expired -> expired.streamId() == stream.id())
        .map(StreamRange::range)
        .filter(range -> !stream.getExpiredRecords().ranges().contains(range))
        .mapToLong(ExpiredRecords.Range::endTime)
        .reduce(horizonsByStreamId.getOrDefault(stream.id(), Long.MAX_VALUE), Math::max);
  }

  private static boolean retainsExpiredValues(ViewDefinition view, Catalog catalog) {
    return view.features().stream()
        .anyMatch(
            feature ->
                catalog.streams().stream()
                    .anyMatch(
                        stream ->
                            stream.id() == feature.streamId()
                                && ViewScopes.findRetainedField(feature, stream)
                                    != ViewScopes.NO_RETAINED_FIELD));
  }
}
