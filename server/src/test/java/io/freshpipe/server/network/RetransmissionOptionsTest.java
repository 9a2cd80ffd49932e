package io.freshpipe.server.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.IntegerUnixChannelOption;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RetransmissionOptionsTest {
  @BeforeEach
  void requireEpoll() {
    assumeTrue(Epoll.isAvailable());
  }

  @Test
  void acceptedConnectionHasLinearTimeouts() throws Exception {
    EventLoopGroup loops = Sockets.createEventLoops("test", 1);
    CompletableFuture<Integer> value = new CompletableFuture<>();
    Channel listener =
        Sockets.bindListener(
            loops,
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            channel ->
                value.complete(
                    channel.config().getOption(RetransmissionOptions.THIN_LINEAR_TIMEOUTS)));
    try (Socket socket = new Socket()) {
      socket.connect(listener.localAddress());
      assertThat(value.get(10, TimeUnit.SECONDS)).isEqualTo(1);
    } finally {
      loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
    }
  }

  @Test
  void optionThatTheKernelLacksIsOmitted() {
    ChannelOption<Integer> unknown = new IntegerUnixChannelOption("TCP_UNKNOWN", 6, 9999);
    assertThat(
            RetransmissionOptions.selectSupported(
                Map.of(unknown, 1, RetransmissionOptions.THIN_LINEAR_TIMEOUTS, 1)))
        .containsOnlyKeys(RetransmissionOptions.THIN_LINEAR_TIMEOUTS);
  }
}
