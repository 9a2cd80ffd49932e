package io.freshpipe.client.routing;

import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.Request;
import java.util.ArrayDeque;
import java.util.Queue;

/** Opens a connection to every node, so that no first decision waits for a TLS handshake. */
final class Preconnection {
  private static final int MAX_PENDING_COUNT = 8;

  /** The wait ends if no node has answered for this long, so a dead node delays it only once. */
  private static final long MAX_SILENCE_NANOS = 250 * Scheduler.MILLISECOND;

  private final CoreContext context;
  private final Queue<NodeAddress> remainingNodes;
  private final Scheduler.Timer endTimer;
  private int pendingCount;
  private boolean hasEnded;

  private Preconnection(CoreContext context, Runnable callback) {
    this.context = context;
    remainingNodes = new ArrayDeque<>(context.routing().getTable().nodes());
    endTimer =
        context
            .scheduler()
            .createTimeout(
                () -> {
                  hasEnded = true;
                  callback.run();
                });
  }

  /** Skips a cluster with relays, whose producers need few connections. */
  static void start(CoreContext context, Runnable callback) {
    if (RelayGroups.usesRelays(context.routing())) {
      callback.run();
    } else {
      new Preconnection(context, callback).connectNextNodes();
    }
  }

  private void connectNextNodes() {
    for (; pendingCount < MAX_PENDING_COUNT && !remainingNodes.isEmpty(); pendingCount++) {
      context
          .pool()
          .getEndpoint(remainingNodes.remove().id())
          .send(
              Request.ReadClock::new,
              response -> {
                pendingCount--;
                connectNextNodes();
              });
    }
    if (!hasEnded) {
      endTimer.scheduleAfter(pendingCount == 0 ? 0 : MAX_SILENCE_NANOS);
    }
  }
}
