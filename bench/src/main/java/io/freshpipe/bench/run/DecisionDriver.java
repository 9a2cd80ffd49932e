package io.freshpipe.bench.run;

import io.freshpipe.bench.check.Answer;
import io.freshpipe.bench.check.HistoryChecker;
import io.freshpipe.bench.check.TrackedWrite;
import io.freshpipe.bench.report.DecisionCauses;
import io.freshpipe.bench.report.Measurements;
import io.freshpipe.bench.report.Schedule;
import io.freshpipe.bench.workload.EventGenerator;
import io.freshpipe.bench.workload.ViewModel;
import io.freshpipe.client.Consistency;
import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.OnStale;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.message.NodeAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** One decision client's thread. A decision reads one key of every view. */
final class DecisionDriver {
  /** A marked answer has features, so the checker sees stale answers too. */
  static final ReadOptions READ_OPTIONS = ReadOptions.DEFAULT.withOnStale(OnStale.MARK);

  /** Above this rate of one client, a wakeup for each decision would limit the generator. */
  private static final double MAX_UNBATCHED_RATE = 4000;

  private static final long BATCH_TICK_NANOS = 1_000_000;
  private static final int MAX_PENDING_COUNT = 50_000;
  private static final List<Measurements.KeyResult> UNSENT =
      List.of(new Measurements.KeyResult(-1, NodeAddress.NO_NODE, -1, "unsent"));

  private final RunContext context;
  private final Measurements measurements;
  private final DecisionReader reader;
  private final @Nullable DecisionWrites writes;
  private final boolean hasSessionFallback;
  private final int index;
  private final String name;
  private final Pacer pacer;
  private final long tickNanos;
  private final EventGenerator generator;
  private final PendingRequests pending = new PendingRequests();
  private long sentCount;

  DecisionDriver(
      RunContext context,
      Schedule schedule,
      Measurements measurements,
      DecisionReader reader,
      @Nullable DecisionWrites writes,
      int index) {
    this.context = context;
    this.measurements = measurements;
    this.reader = reader;
    this.writes = writes;
    this.index = index;
    hasSessionFallback =
        context.options().decisionFallback() == Consistency.SESSION && !reader.readsLatest();

    Generator process = context.options().generator();
    name = process.index() + "/" + index;
    double rate =
        context.workload().getDecisionRate()
            * process.getDecisionShare()
            / context.options().decisionClientCount();
    tickNanos = rate > MAX_UNBATCHED_RATE ? BATCH_TICK_NANOS : 1;
    generator = new EventGenerator(context.workload(), "decision client " + name);
    pacer =
        new Pacer(
            schedule,
            rate,
            context.workload().getScale().loadFactor(),
            context.options().burst(),
            generator.getRandom());
  }

  void sendDecisions() throws InterruptedException {
    while (pacer.hasNext()) {
      long dueNanos = pacer.takeDueNanos();
      context.clock().sleepUntil(Math.ceilDiv(dueNanos, tickNanos) * tickNanos);
      long sentNanos = context.clock().getNanos();
      if (sentNanos - dueNanos > DecisionCauses.MIN_STALL_NANOS) {
        context
            .recorder()
            .submitTask(() -> measurements.getCauses().recordStall(dueNanos, sentNanos));
      }
      if (sentNanos - dueNanos > Pacer.MAX_LATENESS_NANOS
          || pending.getCount() >= MAX_PENDING_COUNT) {
        context
            .recorder()
            .submitTask(
                () -> measurements.recordDecision(name, dueNanos, Measurements.FAILED, UNSENT));
      } else {
        sendDecision(dueNanos, sentNanos);
      }
      if (writes != null) {
        writes.resendUnknownEvents(pending);
      }
    }
    pending.awaitResponses("decisions");
    if (writes != null) {
      writes.resendUnknownEvents(pending);
      pending.awaitResponses("writes");
    }
  }

  /** Returns the decisions that were sent, in the warm-up too. Call it after the thread's end. */
  long getSentCount() {
    return sentCount;
  }

  private void sendDecision(long dueNanos, long sentNanos) {
    long elapsedMillis = pacer.computeElapsedMillis(dueNanos);
    TrackedWrite write =
        writes == null
            ? null
            : new TrackedWrite(
                generator.createDecisionEvent(System.currentTimeMillis(), elapsedMillis),
                sentNanos);
    int[] keys =
        write == null ? generator.sampleDecisionKeys(elapsedMillis) : write.getEvent().keyIndexes();
    List<ReadRequest> requests = new ArrayList<>();
    List<KeyRead> reads = new ArrayList<>();
    for (ViewModel view : context.workload().getViews()) {
      int slot =
          write == null
              ? view.keySpace().getId()
              : write.getEvent().stream().keySpaces().indexOf(view.keySpace());
      requests.add(
          new ReadRequest(
              index, view, keys[slot], sentNanos, write != null || reader.readsLatest(), write));
      reads.add(
          write == null
              ? requests.getLast().toKeyRead(Catalog.ACTIVE_VERSION)
              : KeyRead.ofEvent(view.name()));
    }
    if (write != null) {
      context.recorder().recordSends(List.of(write));
    }
    sentCount++;
    pending.addRequest();
    context
        .tasks()
        .handleResult(
            reader.readDecision(reads, write, computeTimeout(sentNanos - dueNanos)),
            decision -> {
              long receivedNanos = context.clock().getNanos();
              if (writes != null && write != null) {
                writes.recordResult(
                    new DecisionWrites.Send(write, dueNanos, sentNanos),
                    Objects.requireNonNull(decision.write()));
              }
              context
                  .recorder()
                  .submitTask(() -> recordDecision(requests, decision, dueNanos, receivedNanos));
              pending.removeRequest();
            });
  }

  /** A decision that has lost most of its time to the generator is late whatever its timeout. */
  private Duration computeTimeout(long latenessNanos) {
    Duration timeout = context.options().decisionTimeout();
    if (timeout == null) {
      return READ_OPTIONS.timeout();
    }
    return latenessNanos < timeout.toNanos() * 2 / 3 ? timeout.minusNanos(latenessNanos) : timeout;
  }

  /** Runs on the thread of the measurements. */
  private void recordDecision(
      List<ReadRequest> requests, DecisionContext decision, long dueNanos, long receivedNanos) {
    List<ReadResult> results = decision.results();
    List<Measurements.KeyResult> keyResults = new ArrayList<>(results.size());
    for (int position = 0; position < results.size(); position++) {
      ReadResult result = results.get(position);
      String failure =
          result.status() == ReadStatus.FRESH
              ? null
              : String.valueOf(result.cause()).toLowerCase(Locale.ROOT);
      keyResults.add(
          new Measurements.KeyResult(
              result.partition(),
              result.nodeId(),
              result.stalenessBoundMillis().orElse(-1),
              failure));
      ReadRequest request = requests.get(position);
      BiConsumer<HistoryChecker, Answer> check = HistoryChecker::checkAnswer;
      if (request.written() != null) {
        if (result.beforeWrite() && result.status() == ReadStatus.FRESH) {
          context
              .recorder()
              .getTrainingVerifier()
              .offerAnswer(request, request.written().getEvent(), result);
        }
        check =
            result.beforeWrite() ? HistoryChecker::checkBeforeWrite : HistoryChecker::checkFallback;
        if (hasSessionFallback
            && !result.beforeWrite()
            && !Objects.requireNonNull(decision.write()).isAcknowledged()) {
          request = request.withSessionConsistency();
        }
      }
      context.recorder().checkResult(request, result, receivedNanos, check);
    }
    measurements.recordLateness(dueNanos, requests.getFirst().sentNanos());
    measurements.recordDecision(name, dueNanos, receivedNanos, keyResults);
    measurements.getCauses().recordDecision(dueNanos, receivedNanos, decision);
  }
}
