package io.freshpipe.bench.run;

import io.freshpipe.bench.check.TrackedWrite;
import io.freshpipe.bench.check.WriteOutcome;
import io.freshpipe.bench.report.Schedule;
import io.freshpipe.bench.workload.EventGenerator;
import io.freshpipe.bench.workload.WorkloadFile;
import io.freshpipe.client.Backfill;
import io.freshpipe.client.FreshpipeClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Imports historical events by backfill: the initial history, or a stream of them during the run.
 */
final class HistoryLoader {
  /**
   * The history starts this much inside the 30-day windows, plus the run's length, so none expires.
   */
  private static final Duration EXPIRY_MARGIN = Duration.ofHours(2);

  /** With {@code expiry_window}, a stream begins a new import this often, to stay in retention. */
  private static final long IMPORT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final int BATCH_SIZE = 2000;
  private static final int MAX_PENDING_BATCH_COUNT = 32;

  /** Answers cannot be compared while an event of their key is in flight, so a stream keeps few. */
  private static final int MAX_STREAM_BATCH_SIZE = 200;

  private final RunContext context;
  private final FreshpipeClient client;
  private final boolean expiresEvents;
  private final EventGenerator generator;
  private final long spanMillis;
  private final Semaphore permits = new Semaphore(MAX_PENDING_BATCH_COUNT);
  private final AtomicLong acknowledgedCount = new AtomicLong();
  private final AtomicReference<@Nullable String> failure = new AtomicReference<>();
  private Backfill backfill;
  private EventEncoder encoder;
  private long sequence;

  HistoryLoader(RunContext context, FreshpipeClient client, String purpose) {
    this.context = context;
    this.client = client;
    beginImport();
    generator = new EventGenerator(context.workload(), purpose);
    WorkloadFile.Load load = context.workload().getFile().load();
    expiresEvents = load.expiryWindow() != null;
    Duration margin =
        EXPIRY_MARGIN.plus(context.options().warmUp()).plus(context.options().duration());
    spanMillis =
        load.computeHistoryLength().minus(expiresEvents ? Duration.ZERO : margin).toMillis();
  }

  private void beginImport() {
    backfill = client.beginBackfill();
    encoder = new EventEncoder(context.workload(), backfill::newEventBuilder);
  }

  /** Loads {@code eventCount} events in time order, evenly spread over the history. */
  void loadHistory(long eventCount) throws InterruptedException {
    while (sequence < eventCount) {
      int size = (int) Math.min(BATCH_SIZE, eventCount - sequence);
      sendBatch(size, position -> (long) (spanMillis * (1 - (double) position / eventCount)));
      context.listener().onHistoryProgress(acknowledgedCount.get(), eventCount);
    }
    awaitBatches();
    context.listener().onHistoryProgress(eventCount, eventCount);
    if (failure.get() != null) {
      throw new IllegalStateException(
          "a backfill event of the initial history was not acknowledged: " + failure.get());
    }
  }

  /**
   * Offers events from random times until the run ends, and returns the measured events a second.
   */
  double streamHistory(Schedule schedule, double eventRate) throws InterruptedException {
    RunClock clock = context.clock();
    int size = Math.clamp((long) (eventRate / 100), 1, MAX_STREAM_BATCH_SIZE);
    long countAtStart = 0;
    long dueNanos = schedule.warmUpStartNanos();
    long importStartNanos = dueNanos;
    while (Math.max(dueNanos, clock.getNanos()) < schedule.endNanos()) {
      clock.sleepUntil(dueNanos);
      if (expiresEvents && clock.getNanos() - importStartNanos >= IMPORT_INTERVAL_NANOS) {
        importStartNanos = clock.getNanos();
        beginImport();
      }
      countAtStart =
          clock.getNanos() < schedule.startNanos() ? acknowledgedCount.get() : countAtStart;
      sendBatch(size, _ -> generator.getRandom().nextLong(spanMillis));
      dueNanos += (long) (size * 1e9 / eventRate);
    }
    double seconds =
        (Math.max(clock.getNanos(), schedule.endNanos()) - schedule.startNanos()) / 1e9;
    double measuredRate = (acknowledgedCount.get() - countAtStart) / seconds;
    awaitBatches();
    return measuredRate;
  }

  private void sendBatch(int size, LongUnaryOperator computeAgeMillis) throws InterruptedException {
    permits.acquire();
    long sentNanos = context.clock().getNanos();
    List<TrackedWrite> writes = new ArrayList<>(size);
    for (; writes.size() < size; sequence++) {
      long eventTime = backfill.getStartTimeMillis() - 1 - computeAgeMillis.applyAsLong(sequence);
      writes.add(new TrackedWrite(generator.createHistoricalEvent(eventTime, sequence), sentNanos));
    }
    Recorder recorder = context.recorder();
    recorder.recordSends(writes);
    context
        .tasks()
        .handleResult(
            backfill.write(encoder.encodeWrites(writes)),
            results -> {
              long receivedNanos = context.clock().getNanos();
              recordOutcomes(
                  EventEncoder.convertResults(writes, results), sentNanos, receivedNanos);
            });
  }

  private void recordOutcomes(List<WriteOutcome> outcomes, long sentNanos, long receivedNanos) {
    context.recorder().checkBatch(outcomes, sentNanos, receivedNanos);
    for (WriteOutcome outcome : outcomes) {
      if (outcome.isAcknowledged()) {
        acknowledgedCount.incrementAndGet();
      } else {
        failure.set(outcome.status() + ": " + outcome.error());
      }
    }
    // The permit returns after the checks, so that a slow checker limits the batches in memory.
    context.tasks().handleResult(context.recorder().visitCheckers(_ -> {}), _ -> permits.release());
  }

  private void awaitBatches() throws InterruptedException {
    permits.acquire(MAX_PENDING_BATCH_COUNT);
    permits.release(MAX_PENDING_BATCH_COUNT);
  }
}
