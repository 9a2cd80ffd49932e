package io.freshpipe.server.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;

class UnauthenticatedConnectionsTest {
  @Test
  void producerCanStartItsLoginWhileUnauthenticatedConnectionsFillTheLimit() throws IOException {
    InetAddress address = InetAddress.getLoopbackAddress();
    Duration timeout = Duration.ofMinutes(5);
    try (KafkaServer server =
            new KafkaServer(
                new InetSocketAddress(address, 0),
                new FakeBackend(),
                _ -> "the token is unknown",
                _ -> {},
                new KafkaLimits(1000, 1000, 1000, 1, timeout, timeout));
        Socket unauthenticated = new Socket(address, server.getPort())) {
      assertThat(isApiVersionsAnswered(unauthenticated)).isTrue();

      try (Socket producer = new Socket(address, server.getPort())) {
        if (!isApiVersionsAnswered(producer)) {
          throw new ClosedChannelException();
        }
      }
    }
  }

  private static boolean isApiVersionsAnswered(Socket socket) throws IOException {
    socket.setSoTimeout(30_000);
    try {
      socket
          .getOutputStream()
          .write(ByteBuffer.allocate(14).putInt(10).putShort(ApiKeys.API_VERSIONS.id).array());
      return socket.getInputStream().read() >= 0;
    } catch (SocketException connectionReset) {
      return false;
    }
  }
}
