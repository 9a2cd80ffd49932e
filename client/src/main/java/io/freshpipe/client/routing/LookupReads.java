package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.MILLISECOND;

import io.freshpipe.client.Consistency;
import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.Limits;
import io.freshpipe.client.OnStale;
import io.freshpipe.client.ReadCause;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.Session;
import io.freshpipe.protocol.Partitioner;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.Lookup.Source;
import io.freshpipe.protocol.catalog.ViewEntry;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Reads the rows of lookups, and repeats a read until it is fresh. Reads are {@code latest}, so a
 * lookup follows every write that was acknowledged before its event was submitted.
 */
final class LookupReads {
  private static final long ATTEMPT_NANOS = 250 * MILLISECOND;
  private static final long RETRY_DELAY_NANOS = 10 * MILLISECOND;
  private static final int MAX_BATCH_KEYS = 256;

  /** Round trips grow with the nodes' pacing, so batches are this many of them apart. */
  private static final int LINGER_ROUND_TRIPS = 4;

  private static final long MAX_LINGER_NANOS = 25 * MILLISECOND;

  /** For each view or table. A large write must not fill the nodes' queues of reads. */
  private static final int MAX_BATCHES_IN_FLIGHT = 8;

  private final CoreContext context;
  private final Scheduler scheduler;
  private final Reader reader;
  private final long maxLingerNanos;
  private final ReferenceSearches searches;
  private final Map<String, SourceQueue> queuesByName = new HashMap<>();
  // A partition whose last read failed has its own queue, so that it delays no batch of the others.
  private final Map<Integer, SourceQueue> queuesByStalledPartition = new HashMap<>();

  /** See {@link RoutingCore#read}. */
  interface Reader {
    void read(List<KeyRead> reads, ReadOptions options, Consumer<DecisionContext> callback);
  }

  /** Waits for one key. */
  interface Waiter {
    boolean isAbandoned();

    /** {@code result} is fresh, or refused for a reason that no repetition changes. */
    void onResult(ReadResult result);

    void onFailedAttempt(String error);
  }

  /** The unsent reads of one view, table or stalled partition. Equal ones are sent once. */
  private final class SourceQueue {
    private final Map<KeyRead, List<Waiter>> waitersByRead = new LinkedHashMap<>();
    private final Scheduler.Timer sendTimer = scheduler.createTimer(this::sendBatches);
    private int sentBatchCount;
    private long lingerNanos;
    private long nextSendAt = Scheduler.DISTANT_PAST;

    void addWaiters(KeyRead read, List<Waiter> waiters) {
      waitersByRead.computeIfAbsent(read, key -> new ArrayList<>(1)).addAll(waiters);
      scheduleSend();
    }

    private void scheduleSend() {
      sendTimer.scheduleNoLaterThan(
          waitersByRead.size() < MAX_BATCH_KEYS ? nextSendAt : Scheduler.DISTANT_PAST);
    }

    private void sendBatches() {
      while (sentBatchCount < MAX_BATCHES_IN_FLIGHT && !waitersByRead.isEmpty()) {
        List<KeyRead> reads = new ArrayList<>();
        List<List<Waiter>> waiters = new ArrayList<>();
        Iterator<Map.Entry<KeyRead, List<Waiter>>> entries = waitersByRead.entrySet().iterator();
        while (reads.size() < MAX_BATCH_KEYS && entries.hasNext()) {
          Map.Entry<KeyRead, List<Waiter>> entry = entries.next();
          entry.getValue().removeIf(Waiter::isAbandoned);
          if (!entry.getValue().isEmpty()) {
            reads.add(entry.getKey());
            waiters.add(entry.getValue());
          }
          entries.remove();
        }
        if (!reads.isEmpty()) {
          sendBatch(reads, waiters);
        }
      }
    }

    private void sendBatch(List<KeyRead> reads, List<List<Waiter>> waiters) {
      sentBatchCount++;
      long sentAt = scheduler.getNow();
      nextSendAt = sentAt + lingerNanos;
      sendReads(
          reads,
          ATTEMPT_NANOS,
          results -> {
            // A large batch takes long by itself, and its writer may be waiting to send the next.
            lingerNanos =
                reads.size() > MAX_BATCH_KEYS / 4
                    ? 0
                    : Math.min(maxLingerNanos, LINGER_ROUND_TRIPS * (scheduler.getNow() - sentAt));
            finishBatch(reads, waiters, results);
          });
    }

    private void finishBatch(
        List<KeyRead> reads, List<List<Waiter>> waiters, List<ReadResult> results) {
      sentBatchCount--;
      if (!waitersByRead.isEmpty()) {
        scheduleSend();
      }
      int count = reads.size();
      if (count > 1
          && results.stream().anyMatch(result -> result.cause() == ReadCause.INVALID_REQUEST)) {
        // The rows together can exceed the limit on a decision's answers.
        sendBatch(reads.subList(0, count / 2), waiters.subList(0, count / 2));
        sendBatch(reads.subList(count / 2, count), waiters.subList(count / 2, count));
        return;
      }
      for (int i = 0; i < count; i++) {
        KeyRead read = reads.get(i);
        List<Waiter> readWaiters = waiters.get(i);
        if (results.get(i).cause() != null && !isRowTooLarge(results.get(i))) {
          queuesByStalledPartition.computeIfAbsent(
              computePartition(read), key -> new SourceQueue());
        } else if (!queuesByStalledPartition.isEmpty()) {
          queuesByStalledPartition.remove(computePartition(read));
        }
        deliverResult(
            results.get(i), readWaiters, () -> selectQueue(read).addWaiters(read, readWaiters));
      }
    }
  }

  LookupReads(CoreContext context, Reader reader, RandomGenerator random, Duration maxLinger) {
    this.context = context;
    scheduler = context.scheduler();
    maxLingerNanos = Math.min(MAX_LINGER_NANOS, maxLinger.toNanos());
    this.reader = reader;
    searches = new ReferenceSearches(context, random);
  }

  ReferenceSearches getSearches() {
    return searches;
  }

  /** Reads a key together with those of the other writes of this batch. */
  void readShared(Source source, String key, Waiter waiter) {
    KeyRead read = createRead(source, key);
    selectQueue(read).addWaiters(read, List.of(waiter));
  }

  private SourceQueue selectQueue(KeyRead read) {
    SourceQueue queue =
        queuesByStalledPartition.isEmpty()
            ? null
            : queuesByStalledPartition.get(computePartition(read));
    return queue != null
        ? queue
        : queuesByName.computeIfAbsent(read.view(), name -> new SourceQueue());
  }

  private int computePartition(KeyRead read) {
    ViewEntry view =
        context.routing().getTable().catalog().findView(read.view(), Catalog.ACTIVE_VERSION);
    return view == null
        ? -1
        : Partitioner.computePartition(
            view.definition().entityId(),
            Objects.requireNonNull(read.key()).getBytes(StandardCharsets.UTF_8),
            context.routing().getPartitionCount());
  }

  /** Reads a key by itself, so that no other key's stalled partition delays a decision. */
  void readAlone(Source source, String key, long deadline, Waiter waiter) {
    long remainingNanos = deadline - scheduler.getNow();
    if (remainingNanos > 0 && !waiter.isAbandoned()) {
      sendReads(
          List.of(createRead(source, key)),
          remainingNanos,
          results ->
              deliverResult(
                  results.get(0), List.of(waiter), () -> readAlone(source, key, deadline, waiter)));
    }
  }

  /** The lookups of several fields of one row share its read. */
  private static KeyRead createRead(Source source, String key) {
    KeyRead read = new KeyRead(source.name(), key);
    return source.isTable() ? read : read.withFeatures(source.feature());
  }

  private void sendReads(
      List<KeyRead> reads, long timeoutNanos, Consumer<List<ReadResult>> callback) {
    if (!scheduler.isClosed()) {
      reader.read(
          reads,
          new ReadOptions(
              Limits.STALENESS_BUDGET,
              OnStale.REFUSE,
              Duration.ofNanos(timeoutNanos),
              Consistency.LATEST,
              new Session()),
          context -> callback.accept(context.results()));
    }
  }

  private void deliverResult(ReadResult result, List<Waiter> waiters, Runnable retry) {
    ReadCause cause = result.cause();
    if (cause == null
        || cause == ReadCause.FORBIDDEN
        || cause == ReadCause.UNKNOWN_VIEW
        || cause == ReadCause.INVALID_REQUEST
        || isRowTooLarge(result)) {
      waiters.forEach(waiter -> waiter.onResult(result));
    } else {
      waiters.forEach(waiter -> waiter.onFailedAttempt(String.valueOf(result.error())));
      scheduler.createTimer(retry).scheduleAfter(RETRY_DELAY_NANOS);
    }
  }

  /** No {@link ReadCause} tells this refusal, which lasts, from an outage. */
  private static boolean isRowTooLarge(ReadResult result) {
    return result.cause() != null
        && String.valueOf(result.error()).contains("the key's row in view ");
  }
}
