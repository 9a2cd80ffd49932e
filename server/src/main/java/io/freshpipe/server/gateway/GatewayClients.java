package io.freshpipe.server.gateway;

import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.FreshpipeException;
import io.freshpipe.protocol.message.RoutingTable;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The event loops of a process's HTTP connections. Each has a client of its own. */
public record GatewayClients(EventLoopGroup eventLoops, List<FreshpipeClient> clients) {
  public static GatewayClients create(
      EventLoopGroup eventLoops, Function<EventLoop, FreshpipeClient> clientFactory) {
    List<FreshpipeClient> clients = new ArrayList<>();
    eventLoops.forEach(loop -> clients.add(clientFactory.apply((EventLoop) loop)));
    return new GatewayClients(eventLoops, List.copyOf(clients));
  }

  public static GatewayClients of(FreshpipeClient client) {
    return new GatewayClients(client.getEventLoop(), List.of(client));
  }

  /** Returns null before the client has its first table. */
  public static @Nullable RoutingTable findCachedTable(FreshpipeClient client) {
    try {
      return client.getRoutingTable();
    } catch (FreshpipeException e) {
      return null;
    }
  }

  /** Returns the client for all work but HTTP's decisions and events. */
  public FreshpipeClient getMainClient() {
    return clients.getFirst();
  }

  /** Returns the calling event loop's client, or any client on another thread. */
  public FreshpipeClient selectClient() {
    for (FreshpipeClient client : clients) {
      if (client.getEventLoop().inEventLoop()) {
        return client;
      }
    }
    return clients.get(ThreadLocalRandom.current().nextInt(clients.size()));
  }

  /**
   * Returns one client for all decisions of {@code clientId}, so that the logs of their keys have
   * them in the same order.
   */
  public FreshpipeClient selectDecisionClient(@Nullable String clientId) {
    return clientId == null
        ? selectClient()
        : clients.get(Math.floorMod(clientId.hashCode(), clients.size()));
  }

  public void setMaxPendingAnswerBytes(long totalBytes) {
    clients.forEach(client -> client.setMaxPendingAnswerBytes(totalBytes / clients.size()));
  }
}
