package io.freshpipe.bench.run;

import io.freshpipe.bench.check.TrackedWrite;
import io.freshpipe.bench.check.WriteOutcome;
import io.freshpipe.bench.report.Measurements;
import io.freshpipe.bench.workload.GeneratedEvent;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.ToIntFunction;

/**
 * Records the writes of one client's decisions, and resends those that a decision leaves unknown.
 */
final class DecisionWrites {
  /** A decision's event. */
  record Send(TrackedWrite write, long dueNanos, long sentNanos) {}

  private final RunContext context;
  private final Measurements measurements;
  private final EventSender resender;
  private final ToIntFunction<GeneratedEvent> partitioner;
  private final Queue<Send> unknownSends = new ConcurrentLinkedQueue<>();

  DecisionWrites(
      RunContext context,
      Measurements measurements,
      EventSender resender,
      ToIntFunction<GeneratedEvent> partitioner) {
    this.context = context;
    this.measurements = measurements;
    this.resender = resender;
    this.partitioner = partitioner;
  }

  /** Any thread may call this. */
  void recordResult(Send send, WriteResult result) {
    if (result.status() == WriteStatus.UNKNOWN) {
      unknownSends.add(send);
    } else {
      recordOutcome(
          send, EventEncoder.convertResults(List.of(send.write), List.of(result)).getFirst());
    }
  }

  /** Runs on the decision client's thread. */
  void resendUnknownEvents(PendingRequests pending) {
    while (!unknownSends.isEmpty()) {
      Send send = unknownSends.remove();
      pending.addRequest();
      context
          .tasks()
          .handleResult(
              resender.sendEvents(List.of(send.write)),
              outcomes -> {
                recordOutcome(send, outcomes.getFirst());
                pending.removeRequest();
              });
    }
    resender.flush();
  }

  private void recordOutcome(Send send, WriteOutcome outcome) {
    long receivedNanos = context.clock().getNanos();
    context.recorder().checkBatch(List.of(outcome), send.sentNanos, receivedNanos);
    context
        .recorder()
        .submitTask(
            () ->
                ProducerDriver.recordOutcome(
                    measurements, partitioner, outcome, send.dueNanos, receivedNanos));
  }
}
