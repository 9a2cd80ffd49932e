package io.freshpipe.server.network;

import io.freshpipe.core.runtime.HeapBudget;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.server.security.NodeSecurity;
import io.netty.channel.Channel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Accepts connections of the binary client protocol, on the node's event loop. */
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
    return bindListener(loop, address, clusterId, security, budget, requestHandler);
  }

  /** Listens with the limits of {@code budget}. */
  public static Channel bindListener(
      NodeLoop loop,
      InetSocketAddress address,
      String clusterId,
      NodeSecurity security,
      HeapBudget budget,
      BiConsumer<Request, Consumer<Response>> requestHandler)
      throws IOException {
    // Frames are in direct memory, which the JVM limits to the size of the heap.
    ClientConnection.SharedMemory memory =
        new ClientConnection.SharedMemory(
            new IncompleteFrames(budget.getHeapBytes() / 4),
            new UnansweredRequests(budget),
            new AtomicLong(computeMaxUnsentBytes(budget.getHeapBytes())));
    return PauseGuard.bindListener(
        loop.getEventLoop(),
        address,
        Sockets.limitConnections(
            MAX_CONNECTION_COUNT,
            channel -> {
              security.transport().acceptClientConnection(channel.pipeline());
              channel
                  .pipeline()
                  .addLast(
                      new ClientConnection(
                          channel, loop, memory, clusterId, security, requestHandler));
            }));
  }

  static long computeMaxUnsentBytes(long directMemoryBytes) {
    return Math.clamp(directMemoryBytes / 8, 32 << 20, 128 << 20);
  }
}
