package io.freshpipe.server.network;

import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.netty.channel.Channel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Accepts connections of the binary client protocol, on the node's event loop. */
public final class ClientListener {
  private ClientListener() {}

  /** Listens on {@code address}. {@code requestHandler} answers each request once, on the loop. */
  public static Channel bindListener(
      NodeLoop loop,
      InetSocketAddress address,
      BiConsumer<Request, Consumer<Response>> requestHandler)
      throws IOException {
    // A TLS handler belongs first in this pipeline.
    return Sockets.bindListener(
        loop.getEventLoop(),
        address,
        channel -> channel.pipeline().addLast(new ClientConnection(channel, loop, requestHandler)));
  }
}
