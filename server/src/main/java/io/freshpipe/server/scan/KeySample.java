package io.freshpipe.server.scan;

import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.HistoryScan;
import io.freshpipe.core.compute.expression.RowKeys;
import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.protocol.PartitionKeys;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.message.EventRequestFields;
import io.freshpipe.protocol.message.ReadArguments;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.scan.EventSelection;
import io.freshpipe.protocol.scan.ScanQuery;
import io.freshpipe.protocol.scan.ScanRow;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** Draws keys of a view, with their groups, from the newest events of its streams. */
final class KeySample {
  private static final int LOOKBACK_FACTOR = 16;

  private final FreshpipeClient client;
  private final Catalog catalog;
  private final List<ViewDefinition> versions;
  private final int maxCount;

  // The keys with the lowest hashes, so that a busy key is no more likely than another.
  private final TreeMap<Long, ScanQuery.Key> keysByHash = new TreeMap<>();

  KeySample(FreshpipeClient client, Catalog catalog, List<ViewDefinition> versions, int maxCount) {
    this.client = client;
    this.catalog = catalog;
    this.versions = versions;
    this.maxCount = maxCount;
  }

  /** Looks back further until it has enough keys. Their request fields are those of an event. */
  Collection<ScanQuery.Key> drawKeys(ParallelScans scans)
      throws InterruptedException, ExecutionException {
    Map<StreamSchema, ViewProgram> programsByStream = new HashMap<>();
    for (ViewDefinition version : versions) {
      ViewProgram program = ViewProgram.compile(version, catalog);
      Arrays.stream(program.getStreamIds())
          .forEach(id -> programsByStream.put(catalog.findStream(id), program));
    }
    long nowMillis = client.getClusterTimeMillis();
    long endTime = Long.MAX_VALUE;
    int partitionCount = client.getRoutingTable().replicas().size();
    for (long lookback = 1000;
        keysByHash.size() < maxCount && endTime > 0;
        lookback *= LOOKBACK_FACTOR) {
      for (Map.Entry<StreamSchema, ViewProgram> input : programsByStream.entrySet()) {
        EventSelection events =
            new EventSelection(input.getKey().id(), nowMillis - lookback, endTime);
        ScanQuery query =
            new ScanQuery(
                ScanQuery.Kind.EVENTS,
                versions.getFirst().entityId(),
                List.of(),
                events,
                List.of());
        for (int partition = 0; partition < partitionCount; partition++) {
          HistoryScan scan =
              client.openScan(new PartitionKeys(partition, partitionCount), query, new byte[0]);
          scans.submitScan(
              () -> scan.forEachRow(row -> addKey(input.getKey(), input.getValue(), row)));
        }
      }
      scans.awaitAllScans();
      endTime = nowMillis - lookback;
    }
    return keysByHash.values();
  }

  /** Of one stored value's conversions, that with the highest rank converts to all the others. */
  private static int getConversionRank(@Nullable Object value) {
    return switch (value) {
      case null -> 0;
      case String _ -> 3;
      case Long _ -> 2;
      default -> 1;
    };
  }

  private void addKey(StreamSchema stream, ViewProgram program, ScanRow row) {
    RecordCursor event = RecordCursor.openRecord(row.record());
    byte[] rowKey = program.findRowKey(event);
    if (rowKey == null) {
      return;
    }
    Map<String, @Nullable Object> request = new HashMap<>();
    EventRequestFields eventFields = new EventRequestFields(stream);
    for (ViewDefinition version : versions) {
      Map<String, @Nullable Object> values =
          eventFields.completeRequest(ReadArguments.NONE.request(), version, event, Long.MAX_VALUE);
      for (StreamSchema.Field field : version.request()) {
        Object value = values.get(field.name());
        Object validValue = value instanceof ReadArguments.InvalidValue ? null : value;
        if (getConversionRank(validValue) >= getConversionRank(request.get(field.name()))) {
          request.put(field.name(), validValue);
        }
      }
    }
    List<Object> group =
        versions.getFirst().groupBy().isEmpty() ? List.of() : RowKeys.decodeGroup(rowKey);
    ScanQuery.Key key =
        new ScanQuery.Key(event.decodeKey(), new ReadArguments(group, request, List.of()));
    synchronized (keysByHash) {
      keysByHash.putIfAbsent(EventSelection.hashEvent(rowKey, 0), key);
      if (keysByHash.size() > maxCount) {
        keysByHash.pollLastEntry();
      }
    }
  }
}
