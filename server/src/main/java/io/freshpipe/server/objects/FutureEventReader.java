package io.freshpipe.server.objects;

import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.HistoryScan;
import io.freshpipe.core.controller.ErasureCommand;
import io.freshpipe.protocol.PartitionKeys;
import io.freshpipe.protocol.Partitioner;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ErasedEvents;
import io.freshpipe.protocol.catalog.Erasure;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordTimes;
import io.freshpipe.protocol.record.ScalarValues;
import io.freshpipe.protocol.scan.EventSelection;
import io.freshpipe.protocol.scan.ScanQuery;
import io.freshpipe.protocol.scan.ScanRow;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Reads the ids of erased keys' future-dated events. A cluster that is restored from before such an
 * event has no other way to tell its resend from a later event. Both reads throw {@link
 * HistoryScan.ScanException} if a batch or a split has followed their catalog, and may be repeated.
 */
final class FutureEventReader {
  private final FreshpipeClient client;
  private final String entity;
  private final long timeMillis;
  private final List<ErasedKey> keys = new ArrayList<>();

  private static final class ErasedKey {
    final Erasure erasure;
    final String key;
    final SortedSet<Long> idHashes = new TreeSet<>();
    long maxTimeMillis;

    ErasedKey(Erasure erasure, String key) {
      this.erasure = erasure;
      this.key = key;
    }

    void addEvent(StreamSchema stream, ScanRow row) {
      RecordCursor record = RecordCursor.openRecord(row.record());
      long maxCopyTime = RecordTimes.computeMaxCopyTime(record.getTimeMillis());
      if (Math.min(record.getTimeMillis(), row.time()) <= erasure.timeMillis()
          && maxCopyTime > erasure.timeMillis()) {
        maxTimeMillis = Math.max(maxTimeMillis, maxCopyTime);
        idHashes.add(
            erasure.hashEventId(
                stream.name(),
                record.getArray(),
                record.getEventIdStart(),
                record.getEventIdLength()));
      }
    }
  }

  /** Takes the erasures of one command, which have one entity and time, and their keys. */
  FutureEventReader(FreshpipeClient client, List<Erasure> erasures, List<String> requestedKeys) {
    this.client = client;
    entity = erasures.getFirst().entity();
    timeMillis = erasures.getFirst().timeMillis();
    for (int i = 0; i < erasures.size(); i++) {
      Erasure erasure = erasures.get(i);
      keys.add(new ErasedKey(erasure, ErasureCommand.findStoredKey(requestedKeys.get(i), erasure)));
    }
  }

  /**
   * Scans all partitions once for all keys, if the entity is being added to a stream. An event may
   * then be stored only under its other keys. It must end before any {@link #readEvents}.
   */
  void readRekeyingStreams(Catalog catalog, int partitionCount) throws InterruptedException {
    for (StreamSchema stream : catalog.streams()) {
      for (StreamSchema.KeyBinding binding : stream.keys()) {
        if (binding.entity().equals(entity) && binding.isRekeying()) {
          readOtherKeys(catalog, stream, binding, partitionCount);
        }
      }
    }
  }

  /** Returns the events of the erasure with {@code index}. Each index may have its own thread. */
  ErasedEvents readEvents(int index, Catalog catalog, int partitionCount)
      throws InterruptedException {
    ErasedKey key = keys.get(index);
    StreamSchema.KeyBinding binding =
        catalog.streams().stream()
            .flatMap(stream -> stream.keys().stream())
            .filter(each -> each.entity().equals(entity))
            .findFirst()
            .orElse(null);
    if (binding != null) {
      readKey(key, catalog, binding, partitionCount);
    }
    return new ErasedEvents(key.erasure.id(), key.maxTimeMillis, List.copyOf(key.idHashes));
  }

  private void readKey(
      ErasedKey key, Catalog catalog, StreamSchema.KeyBinding binding, int partitionCount)
      throws InterruptedException {
    ScanQuery.Key scanKey = new ScanQuery.Key(key.key);
    int partition =
        Partitioner.computePartition(binding.entityId(), scanKey.toBytes(), partitionCount);
    openScan(
            catalog,
            EventSelection.ALL_STREAMS,
            binding,
            List.of(scanKey),
            new PartitionKeys(partition, partitionCount))
        .forEachRow(
            row -> {
              StreamSchema stream =
                  catalog.findStream(RecordCursor.openRecord(row.record()).getStreamId());
              // A stream that the catalog lacks was created after the erasure.
              if (stream != null) {
                key.addEvent(stream, row);
              }
            });
  }

  private void readOtherKeys(
      Catalog catalog, StreamSchema stream, StreamSchema.KeyBinding binding, int partitionCount)
      throws InterruptedException {
    Map<String, List<ErasedKey>> keysByText =
        keys.stream().collect(Collectors.groupingBy(key -> key.key));
    FieldType type = stream.fields().get(binding.fieldIndex()).type();
    for (StreamSchema.KeyBinding other : stream.keys()) {
      if (other.isRekeying()) {
        continue;
      }
      for (int partition = 0; partition < partitionCount; partition++) {
        openScan(
                catalog,
                stream.id(),
                other,
                List.of(),
                new PartitionKeys(partition, partitionCount))
            .forEachRow(
                row -> {
                  Object value =
                      ScalarValues.getField(
                          RecordCursor.openRecord(row.record()), binding.fieldIndex(), type);
                  if (value != null) {
                    keysByText
                        .getOrDefault(value.toString(), List.of())
                        .forEach(key -> key.addEvent(stream, row));
                  }
                });
      }
    }
  }

  private HistoryScan openScan(
      Catalog catalog,
      int streamId,
      StreamSchema.KeyBinding binding,
      List<ScanQuery.Key> scanKeys,
      PartitionKeys partition) {
    long startTime = RecordTimes.computeMinCopyTime(timeMillis);
    ScanQuery query =
        new ScanQuery(
                ScanQuery.Kind.EVENTS,
                binding.entityId(),
                List.of(),
                new EventSelection(streamId, startTime, Long.MAX_VALUE),
                scanKeys)
            // A repeated command must also get the events of the key's pending erasures.
            .withErasureId(catalog.getErasureProgress().batchId());
    return client.openScan(partition, query, new byte[0]);
  }
}
