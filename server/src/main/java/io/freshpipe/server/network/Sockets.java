package io.freshpipe.server.network;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Creates event loops and listeners, on epoll where it is available. */
public final class Sockets {
  private Sockets() {}

  public static EventLoopGroup createEventLoops(String threadName, int threadCount) {
    return createEventLoops(threadName, threadCount, () -> 0);
  }

  /** Creates loops that wake up at most once in each {@code pollIntervalNanos}. */
  static EventLoopGroup createEventLoops(
      String threadName, int threadCount, LongSupplier pollIntervalNanos) {
    IoHandlerFactory factory =
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    return new MultiThreadIoEventLoopGroup(
        threadCount,
        new DefaultThreadFactory(threadName, true),
        executor -> new PacedIoHandler(factory.newHandler(executor), pollIntervalNanos));
  }

  /** Listens on {@code address}, and passes each accepted connection to {@code initializer}. */
  public static Channel bindListener(
      EventLoopGroup eventLoops, InetSocketAddress address, Consumer<Channel> initializer)
      throws IOException {
    ServerBootstrap bootstrap =
        new ServerBootstrap()
            .group(eventLoops)
            .channelFactory(Sockets::createServerChannel)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(createInitializer(initializer));
    RetransmissionOptions.getSupportedOptions().forEach(bootstrap::childOption);
    ChannelFuture binding = bootstrap.bind(address).awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw describeBindFailure(address, binding.cause());
    }
    return binding.channel();
  }

  /** Creates an unbound listener for the loops of {@link #createEventLoops}. */
  public static ServerChannel createServerChannel() {
    return Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel();
  }

  public static IOException describeBindFailure(InetSocketAddress address, Throwable cause) {
    return new IOException(
        "cannot listen on " + address.getHostString() + ":" + address.getPort() + ": " + cause,
        cause);
  }

  /**
   * Returns an initializer that closes a new connection unless a {@link ConnectionLimiter} admits
   * it.
   */
  static Consumer<Channel> limitConnections(int maxCount, Consumer<Channel> initializer) {
    ConnectionLimiter limiter = new ConnectionLimiter(maxCount);
    return channel -> {
      if (limiter.admitConnection(channel)) {
        initializer.accept(channel);
      } else {
        ChannelFuture _ = channel.close();
      }
    };
  }

  /**
   * Moves {@code channel} from the calling loop to {@code target}, and runs {@code onMoved} there.
   */
  static void moveChannel(Channel channel, EventLoop target, Runnable onMoved) {
    if (target.inEventLoop()) {
      onMoved.run();
      return;
    }
    var _ =
        channel
            .deregister()
            .addListener(
                _ -> {
                  var _ =
                      target
                          .register(channel)
                          .addListener(
                              registration -> {
                                if (registration.isSuccess()) {
                                  onMoved.run();
                                }
                              });
                });
  }

  static Class<? extends SocketChannel> getSocketChannelClass() {
    return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
  }

  static ChannelInitializer<Channel> createInitializer(Consumer<Channel> initializer) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        initializer.accept(channel);
      }
    };
  }

  /** Parses {@code host:port} and resolves the host, which can block. */
  static InetSocketAddress resolveAddress(String hostAndPort) {
    int separator = hostAndPort.lastIndexOf(':');
    return new InetSocketAddress(
        hostAndPort.substring(0, separator),
        Integer.parseInt(hostAndPort.substring(separator + 1)));
  }
}
