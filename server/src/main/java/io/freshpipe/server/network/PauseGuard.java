package io.freshpipe.server.network;

import io.freshpipe.client.routing.RoutingCore;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Discards the input that waited in the kernel during a long pause of the process. Its producers
 * have resent it elsewhere, possibly with new event times that the log no longer recognizes.
 */
public final class PauseGuard {
  /** In this time after a pause, new connections may come from the kernel's accept queue. */
  private static final long ACCEPT_QUEUE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final LongSupplier nanoClock;
  private long lastRunningNanos;
  private long minAcceptedNanos;

  PauseGuard(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    lastRunningNanos = nanoClock.getAsLong();
    minAcceptedNanos = lastRunningNanos;
  }

  /** Calls {@link Sockets#bindListener}, and guards every accepted connection. */
  public static Channel bindListener(
      EventLoopGroup eventLoops, InetSocketAddress address, Consumer<Channel> initializer)
      throws IOException {
    PauseGuard guard = new PauseGuard(System::nanoTime);
    Channel listener =
        Sockets.bindListener(eventLoops, address, initializer.andThen(guard::addHandler));
    guard.startTimer(listener);
    return listener;
  }

  /** Guards every connection of a listener that a library will register and bind. */
  public static ServerChannel guardListener(ServerChannel listener) {
    PauseGuard guard = new PauseGuard(System::nanoTime);
    listener
        .pipeline()
        .addFirst(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelActive(ChannelHandlerContext context) {
                guard.startTimer(listener);
                context.fireChannelActive();
              }

              @Override
              public void channelRead(ChannelHandlerContext context, Object connection) {
                guard.addHandler((Channel) connection);
                context.fireChannelRead(connection);
              }
            });
    return listener;
  }

  private void startTimer(Channel listener) {
    Future<?> timer =
        listener.eventLoop().scheduleWithFixedDelay(this::detectPause, 1, 1, TimeUnit.SECONDS);
    var _ = listener.closeFuture().addListener(_ -> timer.cancel(false));
  }

  void addHandler(Channel channel) {
    long acceptedNanos = nanoClock.getAsLong();
    channel
        .pipeline()
        .addFirst(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object message) {
                if (acceptedNanos - detectPause() >= 0) {
                  context.fireChannelRead(message);
                } else {
                  ReferenceCountUtil.release(message);
                  var _ = context.close();
                }
              }
            });
  }

  /** Returns the instant from which accepted connections have no input from a pause. */
  private synchronized long detectPause() {
    long nowNanos = nanoClock.getAsLong();
    if (nowNanos - lastRunningNanos > RoutingCore.LONG_PAUSE_NANOS) {
      minAcceptedNanos = nowNanos + ACCEPT_QUEUE_NANOS;
    }
    lastRunningNanos = nowNanos;
    return minAcceptedNanos;
  }
}
