package io.freshpipe.server.network;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The share of a connection's recent segments that the kernel has retransmitted. Only the kernel
 * knows their number: it depends on the MTU, and frames share segments while they wait.
 */
final class RetransmissionRate {
  // The offsets of tcpi_total_retrans and tcpi_data_segs_out in Linux's struct tcp_info.
  private static final int RETRANSMISSIONS_OFFSET = 100;
  private static final int DATA_SEGMENTS_OFFSET = 156;

  /** Netty's own {@code EpollTcpInfo} has no count of segments. */
  private static final ChannelOption<ByteBuffer> TCP_INFO =
      new RawUnixChannelOption(
          "TCP_INFO", RetransmissionOptions.IPPROTO_TCP, 11, DATA_SEGMENTS_OFFSET + Integer.BYTES);

  /** Makes the counts cover about ten samples, in which a paced shard sends 30 frames. */
  private static final double DECAY = 0.9;

  /** At 5% loss, no write took over 250 ms (journal/one-node-failure.md). */
  private static final double HIGH_RATE = 0.1;

  /** One lost segment can be retransmitted twice. */
  private static final int MIN_RETRANSMISSION_COUNT = 3;

  private double segmentCount;
  private double retransmissionCount;
  private Totals sampledTotals = new Totals(0, 0);

  /** A connection's segments with data, and the retransmissions among them. Both may overflow. */
  record Totals(int segmentCount, int retransmissionCount) {
    /** {@code channel} must be an active epoll socket. */
    static Totals readFrom(Channel channel) {
      ByteBuffer info = channel.config().getOption(TCP_INFO).order(ByteOrder.nativeOrder());
      return new Totals(info.getInt(DATA_SEGMENTS_OFFSET), info.getInt(RETRANSMISSIONS_OFFSET));
    }
  }

  void addSample(Totals totals) {
    segmentCount = DECAY * segmentCount + (totals.segmentCount() - sampledTotals.segmentCount());
    retransmissionCount =
        DECAY * retransmissionCount
            + (totals.retransmissionCount() - sampledTotals.retransmissionCount());
    sampledTotals = totals;
  }

  boolean isHigh() {
    return retransmissionCount > Math.max(MIN_RETRANSMISSION_COUNT, HIGH_RATE * segmentCount);
  }
}
