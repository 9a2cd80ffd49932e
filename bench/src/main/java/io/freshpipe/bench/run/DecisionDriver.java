package io.freshpipe.bench.run;

import io.freshpipe.bench.check.HistoryChecker;
import io.freshpipe.bench.report.Measurements;
import io.freshpipe.bench.report.Schedule;
import io.freshpipe.bench.workload.EventGenerator;
import io.freshpipe.bench.workload.ViewModel;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.OnStale;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.message.NodeAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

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
  private final int index;
  private final String name;
  private final Pacer pacer;
  private final long tickNanos;
  private final EventGenerator generator;
  private final PendingRequests pending = new PendingRequests();

  DecisionDriver(
      RunContext context,
      Schedule schedule,
      Measurements measurements,
      DecisionReader reader,
      int index) {
    this.context = context;
    this.measurements = measurements;
    this.reader = reader;
    this.index = index;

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
      if (sentNanos - dueNanos > Pacer.MAX_LATENESS_NANOS
          || pending.getCount() >= MAX_PENDING_COUNT) {
        context
            .recorder()
            .submitTask(
                () -> measurements.recordDecision(name, dueNanos, Measurements.FAILED, UNSENT));
      } else {
        sendDecision(dueNanos, sentNanos);
      }
    }
    pending.awaitResponses("decisions");
  }

  private void sendDecision(long dueNanos, long sentNanos) {
    int[] keys = generator.sampleDecisionKeys(pacer.computeElapsedMillis(dueNanos));
    List<ReadRequest> requests = new ArrayList<>();
    List<KeyRead> reads = new ArrayList<>();
    for (ViewModel view : context.workload().getViews()) {
      requests.add(
          new ReadRequest(
              index, view, keys[view.keySpace().getId()], sentNanos, reader.readsLatest()));
      reads.add(requests.getLast().toKeyRead(Catalog.ACTIVE_VERSION));
    }
    pending.addRequest();
    context
        .tasks()
        .handleResult(
            reader.readDecision(reads),
            decision -> {
              long receivedNanos = context.clock().getNanos();
              context
                  .recorder()
                  .submitTask(
                      () -> recordDecision(requests, decision.results(), dueNanos, receivedNanos));
              pending.removeRequest();
            });
  }

  /** Runs on the thread of the measurements. */
  private void recordDecision(
      List<ReadRequest> requests, List<ReadResult> results, long dueNanos, long receivedNanos) {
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
      context
          .recorder()
          .checkResult(requests.get(position), result, receivedNanos, HistoryChecker::checkAnswer);
    }
    measurements.recordLateness(dueNanos, requests.getFirst().sentNanos());
    measurements.recordDecision(name, dueNanos, receivedNanos, keyResults);
  }
}
