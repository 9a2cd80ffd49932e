package io.freshpipe.server.kafka;

import io.freshpipe.server.network.ConnectionLimiter;
import io.freshpipe.server.network.PauseGuard;
import io.freshpipe.server.network.Sockets;
import io.netty.channel.Channel;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's listener for the Kafka produce protocol. It decompresses and parses on event loops of
 * its own, so that producers never delay replication or reads.
 */
public final class KafkaServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(KafkaServer.class);
  private static final int MAX_EVENT_LOOP_COUNT = 4;

  private final EventLoopGroup eventLoops =
      Sockets.createEventLoops(
          "freshpipe-kafka",
          Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_EVENT_LOOP_COUNT));
  private final KafkaBackend backend;
  private final KafkaAuthenticator authenticator;
  private final Consumer<ChannelPipeline> transportSecurity;
  private final KafkaLimits limits;
  private final ConnectionLimiter connections;
  private final BytePermits bytePermits;
  private final int port;

  /**
   * Starts to listen on {@code address}.
   *
   * @param transportSecurity adds a TLS handler, or nothing, to a new connection's empty pipeline
   */
  public KafkaServer(
      InetSocketAddress address,
      KafkaBackend backend,
      KafkaAuthenticator authenticator,
      Consumer<ChannelPipeline> transportSecurity,
      KafkaLimits limits)
      throws IOException {
    this.backend = backend;
    this.authenticator = authenticator;
    this.transportSecurity = transportSecurity;
    this.limits = limits;
    connections = new ConnectionLimiter(limits.maxConnections());
    bytePermits = new BytePermits(limits.maxBufferedBytes());
    try {
      Channel listener = PauseGuard.bindListener(eventLoops, address, this::acceptConnection);
      port = ((InetSocketAddress) listener.localAddress()).getPort();
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  public int getPort() {
    return port;
  }

  @Override
  public void close() {
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failed close leaves nothing to do.
  private void acceptConnection(Channel channel) {
    if (!connections.admitConnection(channel)) {
      LOGGER.warn(
          "Refused the Kafka connection from {}: the limit is {} connections",
          channel.remoteAddress(),
          limits.maxConnections());
      channel.close();
      return;
    }
    transportSecurity.accept(channel.pipeline());
    channel
        .pipeline()
        .addLast(
            new IdleStateHandler(0, 0, limits.idleTimeout().toMillis(), TimeUnit.MILLISECONDS),
            new KafkaConnection(channel, backend, authenticator, limits, bytePermits));
  }
}
