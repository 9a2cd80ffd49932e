package io.freshpipe.server.objects;

import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.HistoryScan;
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
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Reads the ids of an erased key's future-dated events. A cluster that is restored from before such
 * an event has no other way to tell its resend from a later event.
 */
final class FutureEventReader {
  private final FreshpipeClient client;
  private final Erasure erasure;
  private final ScanQuery.Key key;
  private final SortedSet<Long> idHashes = new TreeSet<>();
  private long maxTimeMillis;

  FutureEventReader(FreshpipeClient client, Erasure erasure, String key) {
    this.client = client;
    this.erasure = erasure;
    this.key = new ScanQuery.Key(key);
  }

  /**
   * Throws {@link HistoryScan.ScanException} if a batch or a split has followed {@code catalog}.
   */
  ErasedEvents readEvents(Catalog catalog, int partitionCount) throws InterruptedException {
    StreamSchema.KeyBinding entity = null;
    for (StreamSchema stream : catalog.streams()) {
      for (StreamSchema.KeyBinding binding : stream.keys()) {
        if (binding.entity().equals(erasure.entity())) {
          entity = binding;
          if (binding.isRekeying()) {
            readOtherKeys(catalog, stream, binding, partitionCount);
          }
        }
      }
    }
    if (entity != null) {
      readKey(catalog, entity, partitionCount);
    }
    return new ErasedEvents(erasure.id(), maxTimeMillis, List.copyOf(idHashes));
  }

  private void readKey(Catalog catalog, StreamSchema.KeyBinding binding, int partitionCount)
      throws InterruptedException {
    int partition = Partitioner.computePartition(binding.entityId(), key.toBytes(), partitionCount);
    openScan(
            catalog,
            EventSelection.ALL_STREAMS,
            binding,
            List.of(key),
            new PartitionKeys(partition, partitionCount))
        .forEachRow(
            row -> {
              StreamSchema stream =
                  catalog.findStream(RecordCursor.openRecord(row.record()).getStreamId());
              // A stream that the catalog lacks was created after the erasure.
              if (stream != null) {
                addEvent(stream, row);
              }
            });
  }

  /** During the rekey of {@code binding}, an event may be stored only under its other keys. */
  private void readOtherKeys(
      Catalog catalog, StreamSchema stream, StreamSchema.KeyBinding binding, int partitionCount)
      throws InterruptedException {
    String keyText = new String(key.toBytes(), StandardCharsets.UTF_8);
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
                  if (value != null && value.toString().equals(keyText)) {
                    addEvent(stream, row);
                  }
                });
      }
    }
  }

  private HistoryScan openScan(
      Catalog catalog,
      int streamId,
      StreamSchema.KeyBinding binding,
      List<ScanQuery.Key> keys,
      PartitionKeys partition) {
    long startTime = RecordTimes.computeMinCopyTime(erasure.timeMillis());
    ScanQuery query =
        new ScanQuery(
                ScanQuery.Kind.EVENTS,
                binding.entityId(),
                List.of(),
                new EventSelection(streamId, startTime, Long.MAX_VALUE),
                keys)
            // A repeated command must also get the events of the key's pending erasures.
            .withErasureId(catalog.getErasureProgress().batchId());
    return client.openScan(partition, query, new byte[0]);
  }

  private void addEvent(StreamSchema stream, ScanRow row) {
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
