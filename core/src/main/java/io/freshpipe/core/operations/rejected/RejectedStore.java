package io.freshpipe.core.operations.rejected;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.rejected.RejectedEntry;
import io.freshpipe.protocol.rejected.RejectedRecord;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** The invalid Kafka records that releases before 0.3.0 stored in the metadata group. */
public final class RejectedStore {
  /** The format version of entries and snapshots, and distinct from those of the metadata. */
  public static final int FORMAT_VERSION = 0x52;

  // A replay of the log must refuse the batches that those releases refused.
  public static final int MAX_STREAM_BYTES = 8 << 20;
  public static final int MAX_TOTAL_BYTES = 16 << 20;

  private static final int TARGET_PAGE_BYTES = 1 << 20;

  private final Map<Integer, StreamEntries> streams = new TreeMap<>();
  private long lastId;

  /** What a stream holds. {@code lastId} is its newest entry's, or 0. */
  public record Usage(int streamId, int recordCount, long sizeBytes, long lastId) {}

  private static final class StreamEntries {
    final LinkedHashMap<Long, RejectedEntry> entriesByIdentity = new LinkedHashMap<>();
    long sizeBytes;
  }

  public RejectedResult applyCommand(RejectedCommand command, long timeMillis) {
    return switch (command) {
      case RejectedCommand.AddBatches add -> {
        List<Integer> refusedIndexes = new ArrayList<>();
        for (int index = 0; index < add.batches().size(); index++) {
          if (!tryAddBatch(add.batches().get(index), timeMillis)) {
            refusedIndexes.add(index);
          }
        }
        yield new RejectedResult.Added(refusedIndexes);
      }
      case RejectedCommand.ListEntries list -> readPage(list.streamId(), list.afterId());
      case RejectedCommand.ClearEntries clear -> {
        clearEntries(clear.streamId(), clear.throughId());
        yield new RejectedResult.Cleared();
      }
    };
  }

  /** Returns the usage of each stream that has entries. */
  public List<Usage> listUsages() {
    return streams.keySet().stream().map(this::getUsage).toList();
  }

  /** Returns whether the store, or the log that led to it, may have a record. */
  public boolean hasHadEntries() {
    return lastId > 0;
  }

  public RejectedStore copyStore() {
    RejectedStore copy = new RejectedStore();
    streams.keySet().forEach(id -> listEntries(id).forEach(entry -> copy.addEntry(id, entry)));
    return copy;
  }

  /** Replaces the entries that {@code replacements} also has. It adds none. */
  public void replaceEntries(RejectedStore replacements) {
    for (int streamId : replacements.streams.keySet()) {
      StreamEntries stream = getEntries(streamId);
      for (RejectedEntry entry : replacements.listEntries(streamId)) {
        RejectedEntry former = stream.entriesByIdentity.replace(entry.record().identity(), entry);
        if (former != null) {
          stream.sizeBytes +=
              entry.record().computeSizeBytes() - former.record().computeSizeBytes();
        }
      }
    }
  }

  List<RejectedEntry> listEntries(int streamId) {
    return List.copyOf(getEntries(streamId).entriesByIdentity.values());
  }

  /** Returns the commands that remove the entries past retention, and those of dropped streams. */
  public List<RejectedCommand> planExpiry(Catalog catalog, long timeMillis) {
    List<RejectedCommand> commands = new ArrayList<>();
    for (int streamId : streams.keySet()) {
      StreamSchema schema = catalog.findStream(streamId);
      getEntries(streamId).entriesByIdentity.values().stream()
          .takeWhile(entry -> schema == null || isExpired(entry, schema, timeMillis))
          .mapToLong(RejectedEntry::id)
          .max()
          .ifPresent(id -> commands.add(new RejectedCommand.ClearEntries(streamId, id)));
    }
    return commands;
  }

  /** The horizon follows a jump of all clocks slowly, so it limits the speed of expiry. */
  private static boolean isExpired(RejectedEntry entry, StreamSchema schema, long timeMillis) {
    return timeMillis - entry.storedAtMillis() > schema.retentionMillis()
        && (schema.retentionHorizon() == 0
            || entry.storedAtMillis()
                < schema.retentionHorizon() + schema.computeHorizonMarginMillis());
  }

  /** Returns the state of a log snapshot: {@code encodedMetadata}, and this store. */
  public byte[] encodeSnapshot(byte[] encodedMetadata) {
    ByteWriter writer = new ByteWriter();
    writer.writeByte(FORMAT_VERSION);
    writer.writeBytes(encodedMetadata);
    writeSnapshot(writer);
    return writer.toByteArray();
  }

  public void writeSnapshot(ByteWriter writer) {
    writer.writeVarLong(lastId);
    writer.writeVarLong(streams.size());
    streams.forEach(
        (streamId, stream) -> {
          writer.writeVarLong(streamId);
          writer.writeList(
              List.copyOf(stream.entriesByIdentity.values()), entry -> entry.writeTo(writer));
        });
  }

  public static RejectedStore readSnapshot(ByteReader reader) {
    RejectedStore store = new RejectedStore();
    store.lastId = reader.readVarLong();
    for (int count = reader.readVarInt(); count > 0; count--) {
      int streamId = reader.readVarInt();
      reader
          .readList(() -> RejectedEntry.readFrom(reader))
          .forEach(entry -> store.addEntry(streamId, entry));
    }
    return store;
  }

  private boolean tryAddBatch(RejectedCommand.Batch batch, long timeMillis) {
    StreamEntries stream = getEntries(batch.streamId());
    Set<Long> identities = new HashSet<>();
    List<RejectedRecord> newRecords =
        batch.records().stream()
            .filter(
                record ->
                    !stream.entriesByIdentity.containsKey(record.identity())
                        && identities.add(record.identity()))
            .toList();
    long addedBytes = newRecords.stream().mapToLong(RejectedRecord::computeSizeBytes).sum();
    long totalBytes = streams.values().stream().mapToLong(other -> other.sizeBytes).sum();
    if (stream.sizeBytes + addedBytes > MAX_STREAM_BYTES
        || totalBytes + addedBytes > MAX_TOTAL_BYTES) {
      return false;
    }
    newRecords.forEach(
        record -> addEntry(batch.streamId(), new RejectedEntry(++lastId, timeMillis, record)));
    return true;
  }

  /** Adds an entry of another store. Each stream's must come in ascending order. */
  public void addEntry(int streamId, RejectedEntry entry) {
    lastId = Math.max(lastId, entry.id());
    StreamEntries stream = streams.computeIfAbsent(streamId, _ -> new StreamEntries());
    stream.entriesByIdentity.put(entry.record().identity(), entry);
    stream.sizeBytes += entry.record().computeSizeBytes();
  }

  private RejectedResult readPage(int streamId, long afterId) {
    List<RejectedEntry> entries = new ArrayList<>();
    long pageBytes = 0;
    for (RejectedEntry entry : getEntries(streamId).entriesByIdentity.values()) {
      if (entry.id() > afterId && pageBytes < TARGET_PAGE_BYTES) {
        entries.add(entry);
        pageBytes += entry.record().computeSizeBytes();
      }
    }
    return new RejectedResult.Page(entries, getUsage(streamId));
  }

  private void clearEntries(int streamId, long throughId) {
    StreamEntries stream = getEntries(streamId);
    while (!stream.entriesByIdentity.isEmpty()
        && stream.entriesByIdentity.firstEntry().getValue().id() <= throughId) {
      stream.sizeBytes -=
          stream.entriesByIdentity.pollFirstEntry().getValue().record().computeSizeBytes();
    }
    if (stream.entriesByIdentity.isEmpty()) {
      streams.remove(streamId);
    }
  }

  private Usage getUsage(int streamId) {
    StreamEntries stream = getEntries(streamId);
    Map.Entry<Long, RejectedEntry> newest = stream.entriesByIdentity.lastEntry();
    return new Usage(
        streamId,
        stream.entriesByIdentity.size(),
        stream.sizeBytes,
        newest == null ? 0 : newest.getValue().id());
  }

  private StreamEntries getEntries(int streamId) {
    return Objects.requireNonNullElseGet(streams.get(streamId), StreamEntries::new);
  }
}
