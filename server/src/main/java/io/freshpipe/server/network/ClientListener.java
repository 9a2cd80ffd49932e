package io.freshpipe.server.network;

import io.freshpipe.core.base.runtime.HeapBudget;
import io.freshpipe.core.metadata.report.EarlierClient;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.server.security.NodeSecurity;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Accepts connections of the binary client protocol. */
public final class ClientListener {
  private static final int MAX_CONNECTION_COUNT = 16_384;

  private ClientListener() {}

  /** Listens on {@code address}. {@code requestHandler} answers each request once, on the loop. */
  public static Channel bindListener(
      NodeLoop loop,
      InetSocketAddress address,
      String clusterId,
      NodeSecurity security,
      BiConsumer<Request, Consumer<Response>> requestHandler)
      throws IOException {
    HeapBudget budget = new HeapBudget(Runtime.getRuntime().maxMemory());
    return bindListener(
        List.of(loop),
        address,
        clusterId,
        security,
        () -> Catalog.EMPTY,
        budget,
        ConcurrentHashMap.newKeySet(),
        _ -> requestHandler);
  }

  /**
   * Listens with the limits of {@code budget}. The connections take turns among {@code loops},
   * which must be all of one group.
   */
  public static Channel bindListener(
      List<NodeLoop> loops,
      InetSocketAddress address,
      String clusterId,
      NodeSecurity security,
      Supplier<Catalog> catalogSupplier,
      HeapBudget budget,
      Set<EarlierClient> earlierClients,
      Function<NodeLoop, BiConsumer<Request, Consumer<Response>>> handlerFactory)
      throws IOException {
    RequestAuthorizer authorizer = new RequestAuthorizer(catalogSupplier);
    UnansweredRequests unansweredRequests = new UnansweredRequests(budget);
    AtomicLong freeUnsentBytes = new AtomicLong(computeMaxUnsentBytes(budget.getHeapBytes()));
    Map<EventLoop, Function<Channel, ClientConnection>> connectionFactories = new HashMap<>();
    for (NodeLoop loop : loops) {
      // Frames are in direct memory, which the JVM limits to the size of the heap.
      var memory =
          new ClientConnection.SharedMemory(
              new IncompleteFrames(budget.getHeapBytes() / 4 / loops.size()),
              unansweredRequests,
              freeUnsentBytes);
      BiConsumer<Request, Consumer<Response>> handler = handlerFactory.apply(loop);
      connectionFactories.put(
          loop.getEventLoop(),
          channel ->
              new ClientConnection(
                  channel,
                  loop,
                  memory,
                  clusterId,
                  security,
                  authorizer,
                  earlierClients,
                  new ResponseBatch(loop, handler)));
    }
    EventLoop first = loops.getFirst().getEventLoop();
    return PauseGuard.bindListener(
        loops.size() == 1 ? first : first.parent(),
        address,
        Sockets.limitConnections(
            MAX_CONNECTION_COUNT,
            channel -> {
              security.transport().acceptClientConnection(channel.pipeline());
              channel
                  .pipeline()
                  .addLast(
                      Objects.requireNonNull(connectionFactories.get(channel.eventLoop()))
                          .apply(channel));
            }));
  }

  static long computeMaxUnsentBytes(long directMemoryBytes) {
    return Math.clamp(directMemoryBytes / 8, 32 << 20, 128 << 20);
  }
}
