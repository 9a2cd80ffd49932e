package io.freshpipe.client;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.SocketOption;
import java.nio.channels.SocketChannel;
import org.jspecify.annotations.Nullable;

/**
 * Lets the next request carry the TCP acknowledgment of a response. On a connection that is often
 * idle, as in a large cluster, Linux would send it at once as a packet of its own.
 */
final class DelayedAcks {
  // Found by name, since it exists only on Linux and with the module jdk.net.
  private static final @Nullable ChannelOption<Boolean> NIO_QUICK_ACK = findNioOption();

  private DelayedAcks() {}

  /** Delays the acknowledgments until the kernel's timer next expires, which resets the option. */
  static void enable(Channel channel) {
    ChannelOption<Boolean> option =
        channel instanceof NioSocketChannel ? NIO_QUICK_ACK : EpollChannelOption.TCP_QUICKACK;
    if (option != null && channel.isActive()) {
      channel.config().setOption(option, false);
    }
  }

  @SuppressWarnings("unchecked") // TCP_QUICKACK is a Boolean option.
  private static @Nullable ChannelOption<Boolean> findNioOption() {
    try (SocketChannel socket = SocketChannel.open()) {
      return socket.supportedOptions().stream()
          .filter(option -> option.name().equals("TCP_QUICKACK"))
          .map(option -> NioChannelOption.of((SocketOption<Boolean>) option))
          .findFirst()
          .orElse(null);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot list the socket options", e);
    }
  }
}
