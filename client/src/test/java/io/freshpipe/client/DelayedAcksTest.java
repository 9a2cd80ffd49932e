package io.freshpipe.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelOption;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.channels.SocketChannel;
import jdk.net.ExtendedSocketOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class DelayedAcksTest {
  @Test
  @EnabledOnOs(OS.LINUX)
  void enableTurnsQuickAcksOff() throws IOException {
    ChannelOption<Boolean> quickAck = NioChannelOption.of(ExtendedSocketOptions.TCP_QUICKACK);
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        SocketChannel socket = SocketChannel.open(listener.getLocalSocketAddress())) {
      NioSocketChannel channel = new NioSocketChannel(socket);
      assertThat(channel.config().getOption(quickAck)).isTrue();

      DelayedAcks.enable(channel);

      assertThat(channel.config().getOption(quickAck)).isFalse();
    }
  }
}
