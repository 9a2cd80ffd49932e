package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.MILLISECOND;

import io.freshpipe.client.Limits;
import io.freshpipe.client.LookupValues;
import io.freshpipe.protocol.PartitionKeys;
import io.freshpipe.protocol.Partitioner;
import io.freshpipe.protocol.catalog.StreamReference;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.scan.EventSelection;
import io.freshpipe.protocol.scan.ScanQuery;
import io.freshpipe.protocol.scan.ScanRow;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Finds the events that others refer to, in a batch for each partition. */
final class ReferenceSearches {
  private static final long MIN_RETRY_DELAY_NANOS = 20 * MILLISECOND;
  private static final long MAX_RETRY_DELAY_NANOS = 500 * MILLISECOND;

  /** For each partition, so that one search in the object store does not hold up all others. */
  private static final int MAX_BATCHES_IN_FLIGHT = 4;

  private final CoreContext context;
  private final RandomGenerator random;
  private final Map<Target, SearchQueue> queues = new HashMap<>();

  /** The referring stream, and the partition of the referenced events. */
  private record Target(int streamId, int entityId, PartitionKeys partition) {}

  /** The search of one event. Its result goes to {@code values}, also after it is abandoned. */
  final class Search {
    private final StreamSchema stream;
    private final StreamReference reference;
    private final String key;
    private final LookupValues values;
    private final BooleanSupplier isAbandoned;
    private final Consumer<Search> callback;
    private String lastError = "its search has no answer";

    private Search(
        StreamSchema stream,
        String key,
        LookupValues values,
        BooleanSupplier isAbandoned,
        Consumer<Search> callback) {
      this.stream = stream;
      this.key = key;
      this.values = values;
      this.isAbandoned = isAbandoned;
      this.callback = callback;
      reference = Objects.requireNonNull(stream.reference());
    }

    /** It omits the key, since the status and the logs repeat why a write waits. */
    String describeWait() {
      return "the reference to %s of stream %s failed: %s"
          .formatted(getKeyFieldName(), reference.stream(), lastError);
    }

    private String getKeyFieldName() {
      return stream.fields().get(reference.keyFieldIndex()).name();
    }

    private String describeEvent() {
      return "%s '%s' of stream %s".formatted(getKeyFieldName(), key, reference.stream());
    }

    private void enqueue() {
      int count = context.routing().getPartitionCount();
      int partition =
          Partitioner.computePartition(
              reference.entityId(), key.getBytes(StandardCharsets.UTF_8), count);
      queues
          .computeIfAbsent(
              new Target(stream.id(), reference.entityId(), new PartitionKeys(partition, count)),
              SearchQueue::new)
          .addSearch(this);
    }

    private void retryAfter(long delayNanos, String error) {
      lastError = error;
      context
          .scheduler()
          .createTimer(this::enqueue)
          .scheduleAfter(
              Math.max(MIN_RETRY_DELAY_NANOS, Math.min(MAX_RETRY_DELAY_NANOS, delayNanos)));
    }

    private void onRow(ScanRow row, long sentAt) {
      long waitedNanos = sentAt - values.getFirstSearchNanos();
      long lagNanos = TimeUnit.MILLISECONDS.toNanos(row.time());
      if (row.offset() > 0) {
        values.putReferencedValues(row.record());
        callback.accept(this);
      } else if (lagNanos <= waitedNanos) {
        refuseEvent("no retained event has " + describeEvent());
      } else if (!values.awaitsSources() && waitedNanos >= Limits.STALENESS_BUDGET.toNanos() / 2) {
        refuseEvent("no stored event has " + describeEvent() + ", whose topic or source lags");
      } else {
        retryAfter(
            lagNanos - waitedNanos,
            "the event is not stored, and that stream's topic or source lags");
      }
    }

    private void onFailure(Response.Failure failure) {
      if (failure.code() == ErrorCode.FORBIDDEN) {
        refuseEvent("a writer must be able to read " + describeEvent() + ": " + failure.message());
      } else {
        retryAfter(MAX_RETRY_DELAY_NANOS / 4, failure.message());
      }
    }

    private void refuseEvent(String error) {
      values.refuseReference(error);
      callback.accept(this);
    }
  }

  /** The unsent searches of one target. Equal keys are sent once. */
  private final class SearchQueue {
    private final Target target;
    private final Map<String, List<Search>> searchesByKey = new LinkedHashMap<>();
    private final Scheduler.Timer sendTimer = context.scheduler().createTimer(this::sendBatches);
    private int sentBatchCount;

    SearchQueue(Target target) {
      this.target = target;
    }

    void addSearch(Search search) {
      searchesByKey.computeIfAbsent(search.key, key -> new ArrayList<>(1)).add(search);
      sendTimer.scheduleNoLaterThan(Scheduler.DISTANT_PAST);
    }

    private void sendBatches() {
      while (sentBatchCount < MAX_BATCHES_IN_FLIGHT && !searchesByKey.isEmpty()) {
        Map<String, List<Search>> batch = new LinkedHashMap<>();
        Iterator<Map.Entry<String, List<Search>>> entries = searchesByKey.entrySet().iterator();
        while (batch.size() < StreamReference.MAX_SEARCH_KEYS && entries.hasNext()) {
          Map.Entry<String, List<Search>> entry = entries.next();
          entry.getValue().removeIf(search -> search.isAbandoned.getAsBoolean());
          if (!entry.getValue().isEmpty()) {
            batch.put(entry.getKey(), entry.getValue());
          }
          entries.remove();
        }
        if (!batch.isEmpty()) {
          sendBatch(batch);
        }
      }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // It fails only if the client closes.
    private void sendBatch(Map<String, List<Search>> batch) {
      sentBatchCount++;
      ScanQuery query =
          new ScanQuery(
              ScanQuery.Kind.REFERENCES,
              target.entityId(),
              List.of(),
              new EventSelection(target.streamId(), 0, 0),
              batch.keySet().stream().map(ScanQuery.Key::new).toList());
      long sentAt = context.scheduler().getNow();
      CompletableFuture<Response> result = new CompletableFuture<>();
      // A timer keeps the future from swallowing a callback's exception.
      result.thenAccept(
          response ->
              context
                  .scheduler()
                  .createTimer(() -> finishBatch(batch, response, sentAt))
                  .scheduleAfter(0));
      new ScanCursor(context, random, target.partition(), query.encode(), new byte[0])
          .fetchPage(result);
    }

    private void finishBatch(Map<String, List<Search>> batch, Response response, long sentAt) {
      sentBatchCount--;
      sendTimer.scheduleNoLaterThan(Scheduler.DISTANT_PAST);
      if (response instanceof Response.Failure failure) {
        batch.values().forEach(searches -> searches.forEach(search -> search.onFailure(failure)));
        return;
      }
      for (ScanRow row : ScanRow.decodeRows(((Response.ScanPage) response).rows())) {
        Objects.requireNonNull(batch.remove(RecordCursor.openRecord(row.record()).decodeKey()))
            .forEach(search -> search.onRow(row, sentAt));
      }
      batch.values().forEach(searches -> searches.forEach(Search::enqueue));
    }
  }

  ReferenceSearches(CoreContext context, RandomGenerator random) {
    this.context = context;
    this.random = random;
  }

  /** Runs {@code callback} in a later poll, once {@code values} has the event or a refusal. */
  Search startSearch(
      StreamSchema stream,
      String key,
      LookupValues values,
      BooleanSupplier isAbandoned,
      Consumer<Search> callback) {
    values.recordSearch(context.scheduler().getNow());
    Search search = new Search(stream, key, values, isAbandoned, callback);
    search.enqueue();
    return search;
  }
}
