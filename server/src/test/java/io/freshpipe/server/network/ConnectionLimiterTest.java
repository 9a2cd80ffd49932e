package io.freshpipe.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.DefaultChannelId;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConnectionLimiterTest {
  private final ConnectionLimiter limiter = new ConnectionLimiter(8, 4);

  @Test
  void floodReplacesOnlyTheConnectionsOfItsOwnAddress() {
    Channel authenticated = openIdleConnection();
    Channel login = openConnection("127.0.0.2");

    List<Channel> flood = Stream.generate(() -> openConnection("127.0.0.1")).limit(20).toList();

    assertThat(List.of(authenticated, login)).allMatch(Channel::isOpen);
    assertThat(flood).filteredOn(Channel::isOpen).isEqualTo(flood.subList(17, 20));
  }

  @Test
  void concurrentLoginsReplaceLeakedConnectionsAndNotEachOther() {
    List<Channel> leaked = Stream.generate(this::openIdleConnection).limit(8).toList();

    List<Channel> logins = Stream.generate(() -> openConnection("127.0.0.1")).limit(3).toList();

    assertThat(logins).allMatch(Channel::isOpen);
    assertThat(leaked).filteredOn(Channel::isOpen).isEqualTo(leaked.subList(3, 8));
  }

  private Channel openIdleConnection() {
    Channel channel = openConnection("127.0.0.1");
    ConnectionLimiter.setAuthenticated(channel, true);
    limiter.recordActivity(channel, false);
    return channel;
  }

  private Channel openConnection(String remoteHost) {
    Channel channel =
        new EmbeddedChannel(DefaultChannelId.newInstance()) {
          @Override
          protected SocketAddress remoteAddress0() {
            return new InetSocketAddress(remoteHost, 1);
          }
        };
    assertThat(limiter.admitConnection(channel)).isTrue();
    ConnectionLimiter.setAuthenticated(channel, false);
    return channel;
  }
}
