package io.freshpipe.server.network;

import io.freshpipe.protocol.message.Request;
import java.util.ArrayList;
import java.util.List;

/**
 * The requests of one frame or batch that wait for a {@link NodeLoop}. Those of decisions run in
 * one step and the others in another, so that their responses share frames. Each kind keeps its
 * order.
 */
final class QueuedRequests {
  private final NodeLoop loop;
  private final List<Runnable> decisionSubmissions = new ArrayList<>();
  private final List<Runnable> otherSubmissions = new ArrayList<>();

  QueuedRequests(NodeLoop loop) {
    this.loop = loop;
  }

  /** A read overtakes the queued work, unless it must stay beside the write of its event. */
  static boolean mustWait(Request request) {
    return request instanceof Request.Read read
        ? read.isBeforeEvent()
        : !(request instanceof Request.ReadClock);
  }

  /** Must be called before the loop's next slice. */
  void addRequest(Request request, Runnable submission) {
    boolean isDecision =
        request instanceof Request.Read
            || (request instanceof Request.Write write && write.isDecision());
    List<Runnable> submissions = isDecision ? decisionSubmissions : otherSubmissions;
    if (submissions.isEmpty() && isDecision) {
      loop.enqueueDecisions(() -> submissions.forEach(Runnable::run));
    } else if (submissions.isEmpty()) {
      loop.enqueueCallback(() -> submissions.forEach(Runnable::run));
    }
    submissions.add(submission);
  }
}
