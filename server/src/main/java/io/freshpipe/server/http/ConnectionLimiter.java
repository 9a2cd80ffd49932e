package io.freshpipe.server.http;

import io.netty.channel.Channel;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Limits a listener's connections, on its event loop. At the limit, a new connection replaces the
 * longest idle one, so that a client that leaks connections locks nobody out.
 */
final class ConnectionLimiter {
  private final int maxConnections;
  private final Set<Channel> connections = new HashSet<>();
  private final SequencedSet<Channel> idleConnections = new LinkedHashSet<>();

  ConnectionLimiter(int maxConnections) {
    this.maxConnections = maxConnections;
  }

  /** Returns false if the limit is reached and every connection has a request in service. */
  boolean admitConnection(Channel channel) {
    if (connections.size() == maxConnections) {
      if (idleConnections.isEmpty()) {
        return false;
      }
      Channel evicted = idleConnections.getFirst();
      removeConnection(evicted);
      var _ = evicted.close();
    }
    connections.add(channel);
    idleConnections.add(channel);
    return true;
  }

  void recordActivity(Channel channel, boolean isServing) {
    if (isServing) {
      idleConnections.remove(channel);
    } else if (connections.contains(channel)) {
      idleConnections.addLast(channel);
    }
  }

  void removeConnection(Channel channel) {
    connections.remove(channel);
    idleConnections.remove(channel);
  }
}
