package io.freshpipe.server.network;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Limits a listener's connections. At the limit, a new connection replaces an unauthenticated or an
 * idle one, so that neither a caller with no token nor a client that leaks connections locks others
 * out. It is thread-safe.
 */
public final class ConnectionLimiter {
  private static final AttributeKey<ConnectionLimiter> LIMITER_KEY =
      AttributeKey.valueOf(ConnectionLimiter.class, "limiter");

  /** Such a connection can hold up to an eighth of this in buffers and decoded headers. */
  private static final long HEAP_BYTES_PER_UNAUTHENTICATED_CONNECTION = 1 << 20;

  private final int maxCount;
  private final long maxUnauthenticatedCount;
  private final Set<Channel> connections = new HashSet<>();
  private final SequencedSet<Channel> idleConnections = new LinkedHashSet<>();
  private final Map<Channel, InetAddress> unauthenticatedAddresses = new HashMap<>();
  private final Map<InetAddress, SequencedSet<Channel>> unauthenticatedByAddress =
      new LinkedHashMap<>();

  /** Unauthenticated connections may take an eighth of the heap, and of the file descriptors. */
  public ConnectionLimiter(int maxCount) {
    this(
        maxCount,
        Math.min(
            Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_UNAUTHENTICATED_CONNECTION,
            ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                    .getMaxFileDescriptorCount()
                / 8));
  }

  ConnectionLimiter(int maxCount, long maxUnauthenticatedCount) {
    this.maxCount = maxCount;
    this.maxUnauthenticatedCount = maxUnauthenticatedCount;
  }

  /**
   * Tells the limiter that admitted {@code channel} whether its caller has valid credentials. Until
   * the first call, it counts as authenticated.
   */
  public static void setAuthenticated(Channel channel, boolean isAuthenticated) {
    ConnectionLimiter limiter = channel.attr(LIMITER_KEY).get();
    if (limiter != null && isAuthenticated) {
      limiter.removeUnauthenticated(channel);
    } else if (limiter != null) {
      limiter.addUnauthenticated(channel);
    }
  }

  /** Returns false if the limit is reached, and no connection is unauthenticated or idle. */
  public synchronized boolean admitConnection(Channel channel) {
    if (connections.size() == maxCount) {
      // Beside many leaked connections, a few logins must not replace each other.
      if (idleConnections.size() > unauthenticatedAddresses.size()) {
        evictConnection(idleConnections.getFirst());
      } else if (!unauthenticatedAddresses.isEmpty()) {
        evictUnauthenticated();
      } else {
        return false;
      }
    }
    connections.add(channel);
    channel.attr(LIMITER_KEY).set(this);
    var _ = channel.closeFuture().addListener(_ -> removeConnection(channel));
    return true;
  }

  /** Records whether an authenticated connection is idle, and so may be replaced. */
  public synchronized void recordActivity(Channel channel, boolean isServing) {
    if (isServing) {
      idleConnections.remove(channel);
    } else if (connections.contains(channel) && !unauthenticatedAddresses.containsKey(channel)) {
      idleConnections.addLast(channel);
    }
  }

  private synchronized void addUnauthenticated(Channel channel) {
    if (connections.contains(channel)
        && channel.remoteAddress() instanceof InetSocketAddress remote) {
      unauthenticatedAddresses.put(channel, remote.getAddress());
      unauthenticatedByAddress
          .computeIfAbsent(remote.getAddress(), _ -> new LinkedHashSet<>())
          .add(channel);
      if (unauthenticatedAddresses.size() > maxUnauthenticatedCount) {
        evictUnauthenticated();
      }
    }
  }

  private synchronized void removeUnauthenticated(Channel channel) {
    InetAddress address = unauthenticatedAddresses.remove(channel);
    if (address != null) {
      Set<Channel> channels = Objects.requireNonNull(unauthenticatedByAddress.get(address));
      channels.remove(channel);
      if (channels.isEmpty()) {
        unauthenticatedByAddress.remove(address);
      }
    }
  }

  /** Evicts the oldest of the address that has the most, so that a flood replaces only its own. */
  private void evictUnauthenticated() {
    evictConnection(
        Collections.max(unauthenticatedByAddress.values(), Comparator.comparingInt(Set::size))
            .getFirst());
  }

  private void evictConnection(Channel channel) {
    removeConnection(channel);
    var _ = channel.close();
  }

  private synchronized void removeConnection(Channel channel) {
    connections.remove(channel);
    idleConnections.remove(channel);
    removeUnauthenticated(channel);
  }
}
