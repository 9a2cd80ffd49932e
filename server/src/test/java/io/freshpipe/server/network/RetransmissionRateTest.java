package io.freshpipe.server.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.freshpipe.server.network.RetransmissionRate.Totals;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetransmissionRateTest {
  private final RetransmissionRate rate = new RetransmissionRate();
  private Totals totals = new Totals(0, 0);

  @ParameterizedTest
  @CsvSource({"10, 2, true", "100, 5, false", "700, 2, false", "600000000, 120000000, true"})
  void rateIsHighWhileATenthOfTheSegmentsIsRetransmitted(
      int segmentCount, int retransmissionCount, boolean expectsHighRate) {
    addSamples(segmentCount, retransmissionCount);
    assertThat(rate.isHigh()).isEqualTo(expectsHighRate);

    addSamples(segmentCount, 0);
    assertThat(rate.isHigh()).isFalse();
  }

  /** A segment on the loopback interface holds several of Ethernet's size. */
  @Test
  void segmentsAreCountedAtTheirRealSize() throws Exception {
    assumeTrue(Epoll.isAvailable());
    EventLoopGroup loops = Sockets.createEventLoops("test", 1);
    CompletableFuture<Channel> accepted = new CompletableFuture<>();
    Channel listener =
        Sockets.bindListener(
            loops, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), accepted::complete);
    try (Socket socket = new Socket()) {
      socket.connect(listener.localAddress());
      Channel channel = accepted.get(10, TimeUnit.SECONDS);
      for (int i = 0; i < 3; i++) {
        channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[8000])).sync();
        assertThat(socket.getInputStream().readNBytes(8000)).hasSize(8000);
      }

      Totals kernelTotals = Totals.readFrom(channel);

      assertThat(kernelTotals.segmentCount() - kernelTotals.retransmissionCount()).isEqualTo(3);
    } finally {
      loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
    }
  }

  private void addSamples(int segmentCount, int retransmissionCount) {
    for (int sampleIndex = 0; sampleIndex < 5; sampleIndex++) {
      totals =
          new Totals(
              totals.segmentCount() + segmentCount,
              totals.retransmissionCount() + retransmissionCount);
      rate.addSample(totals);
    }
  }
}
