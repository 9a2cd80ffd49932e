package io.freshpipe.bench.run;

import io.freshpipe.bench.check.HistoryChecker;
import io.freshpipe.bench.check.WriteOutcome;
import io.freshpipe.bench.report.Measurements;
import io.freshpipe.bench.workload.GeneratedEvent;
import io.freshpipe.bench.workload.ViewModel;
import io.freshpipe.client.Consistency;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.protocol.catalog.Catalog;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Measures send-to-visible time. After a probe's acknowledgment, a client that has not seen it
 * polls the event's first key until an answer includes it. The time ends at that answer's delivery.
 * Without an offset, the first {@code latest} answer includes it, which adds a quorum round trip. A
 * run through topics has no probes.
 */
final class ProbeReader {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long MIN_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** The poll interval grows to this fraction of the time so far, which limits the extra load. */
  private static final int POLL_INTERVAL_DIVISOR = 20;

  private record Probe(
      ViewModel view, int keyIndex, long offset, boolean isLatest, long dueNanos) {}

  private final RunContext context;
  private final Measurements measurements;
  private final FreshpipeClient client;
  private final PendingRequests pending = new PendingRequests();

  ProbeReader(RunContext context, Measurements measurements, FreshpipeClient client) {
    this.context = context;
    this.measurements = measurements;
    this.client = client;
  }

  void startProbe(WriteOutcome outcome, long dueNanos) {
    GeneratedEvent event = outcome.write().getEvent();
    int keySpaceId = event.stream().keySpaces().getFirst().getId();
    Optional<ViewModel> view =
        context.workload().getViews().stream()
            .filter(each -> !each.spec().hasGroups())
            .filter(v -> v.keySpace().getId() == keySpaceId)
            .findFirst();
    if (view.isPresent() && context.options().isLatestComplete()) {
      pending.addRequest();
      if (outcome.isAcknowledged()) {
        boolean isLatest = outcome.offsets().length == 0;
        pollKey(
            new Probe(
                view.get(),
                event.keyIndexes()[0],
                isLatest ? 0 : outcome.offsets()[0],
                isLatest,
                dueNanos));
      } else {
        finishProbe(dueNanos, Measurements.FAILED);
      }
    }
  }

  void awaitProbes() throws InterruptedException {
    pending.awaitResponses("probes");
  }

  private void pollKey(Probe probe) {
    ReadRequest request =
        new ReadRequest(
            context.getObserverIndex(),
            probe.view,
            probe.keyIndex,
            context.clock().getNanos(),
            probe.isLatest);
    context
        .tasks()
        .handleResult(
            client.read(
                List.of(request.toKeyRead(Catalog.ACTIVE_VERSION)),
                probe.isLatest
                    ? DecisionDriver.READ_OPTIONS.withConsistency(Consistency.LATEST)
                    : DecisionDriver.READ_OPTIONS),
            decision -> handleAnswer(probe, request, decision.results().getFirst()));
  }

  private void handleAnswer(Probe probe, ReadRequest request, ReadResult result) {
    long receivedNanos = context.clock().getNanos();
    long elapsedNanos = receivedNanos - probe.dueNanos;
    context.recorder().checkResult(request, result, receivedNanos, HistoryChecker::checkAnswer);
    if (result.status() != ReadStatus.REFUSED && result.offset() >= probe.offset) {
      finishProbe(probe.dueNanos, receivedNanos);
    } else if (elapsedNanos > TIMEOUT_NANOS) {
      finishProbe(probe.dueNanos, Measurements.FAILED);
    } else {
      long delayNanos = Math.max(MIN_POLL_INTERVAL_NANOS, elapsedNanos / POLL_INTERVAL_DIVISOR);
      CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, Runnable::run)
          .execute(() -> pollKey(probe));
    }
  }

  private void finishProbe(long dueNanos, long visibleNanos) {
    context.recorder().submitTask(() -> measurements.recordProbe(dueNanos, visibleNanos));
    pending.removeRequest();
  }
}
