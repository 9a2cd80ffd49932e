package io.freshpipe.server.http;

import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.server.network.Sockets;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;

/** A client whose only bootstrap address accepts connections and never answers. */
record UnreachableCluster(ServerSocket silentNode, FreshpipeClient client)
    implements AutoCloseable {
  static UnreachableCluster createCluster(UnaryOperator<FreshpipeClient.Builder> settings)
      throws IOException {
    ServerSocket socket = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    return new UnreachableCluster(
        socket,
        settings
            .apply(
                FreshpipeClient.builder()
                    .eventLoop(Sockets.createEventLoops("test-client", 1).next()))
            .bootstrap("localhost:" + socket.getLocalPort())
            .build());
  }

  @Override
  public void close() throws IOException {
    client.close();
    client.getEventLoop().shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    silentNode.close();
  }
}
