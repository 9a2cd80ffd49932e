package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.MILLISECOND;

import io.freshpipe.client.Session;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Shows a node the offsets that a session observed before a stop of all nodes. They are the only
 * evidence that a log continued from copies of running disks.
 */
final class OffsetChecker {
  private static final long NEXT_NODE_DELAY_NANOS = 10 * MILLISECOND;

  private final Scheduler scheduler;
  private final ConnectionPool pool;
  private final RoutingCache routing;
  private final Map<Session, Check> checks = new HashMap<>();

  OffsetChecker(Scheduler scheduler, ConnectionPool pool, RoutingCache routing) {
    this.scheduler = scheduler;
    this.pool = pool;
    this.routing = routing;
  }

  /** Starts the check that {@code session} needs, if any. */
  void startCheck(Session session) {
    Session.EarlierOffsets offsets = session.findUncheckedOffsets();
    if (offsets != null) {
      checks.computeIfAbsent(session, unused -> new Check(session, offsets));
    }
  }

  /** Returns false if the session needs no check. Otherwise {@code waiter} runs after it. */
  boolean tryAwaitCheck(Session session, Runnable waiter) {
    startCheck(session);
    Check check = checks.get(session);
    if (check != null) {
      check.waiters.add(waiter);
    }
    return check != null;
  }

  void cancelWaiter(Session session, Runnable waiter) {
    Check check = checks.get(session);
    if (check != null) {
      check.waiters.remove(waiter);
    }
  }

  /** Asks one node after another, the healthiest first, until one answers. */
  private final class Check {
    final Set<Runnable> waiters = new LinkedHashSet<>();
    private final Session session;
    private final Session.EarlierOffsets offsets;
    private final Scheduler.Timer timer = scheduler.createTimer(this::queryNextNode);
    private final Set<Endpoint> pendingEndpoints = new HashSet<>();

    Check(Session session, Session.EarlierOffsets offsets) {
      this.session = session;
      this.offsets = offsets;
      timer.scheduleAfter(0);
    }

    private void queryNextNode() {
      timer.scheduleAfter(NEXT_NODE_DELAY_NANOS);
      routing.getTable().nodes().stream()
          .map(node -> pool.getEndpoint(node.id()))
          .filter(endpoint -> !pendingEndpoints.contains(endpoint))
          .min(Comparator.comparingLong(endpoint -> endpoint.assessPenalty(scheduler.getNow())))
          .ifPresent(this::sendRequest);
    }

    private void sendRequest(Endpoint endpoint) {
      pendingEndpoints.add(endpoint);
      endpoint.send(
          id -> new Request.CheckOffsets(id, offsets.historyId(), offsets.offsets()),
          response -> {
            pendingEndpoints.remove(endpoint);
            onResponse(response);
          });
    }

    private void onResponse(Response response) {
      if (response instanceof Response.Failure failure && failure.code() == ErrorCode.UNAVAILABLE) {
        return;
      }
      session.completeOffsetCheck(
          offsets, response instanceof Response.OffsetCheck check && check.hasLostEvents());
      finish();
    }

    private void finish() {
      timer.cancel();
      if (checks.remove(session, this)) {
        List.copyOf(waiters).forEach(Runnable::run);
      }
    }
  }
}
