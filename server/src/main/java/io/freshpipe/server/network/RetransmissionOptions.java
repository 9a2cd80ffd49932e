package io.freshpipe.server.network;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Linux socket options that shorten TCP's stalls under packet loss. By default a retransmission
 * waits 200 ms and each further one twice as long, so three losses in a row stall a connection for
 * 1.4 s (journal/one-node-failure.md).
 */
final class RetransmissionOptions {
  private static final Logger LOGGER = LoggerFactory.getLogger(RetransmissionOptions.class);
  static final int IPPROTO_TCP = 6;

  /** The timeout does not double for the first retransmissions of fewer than four segments. */
  static final ChannelOption<Integer> THIN_LINEAR_TIMEOUTS =
      new IntegerUnixChannelOption("TCP_THIN_LINEAR_TIMEOUTS", IPPROTO_TCP, 16);

  /** The lowest retransmission timeout, from Linux 6.15. */
  static final ChannelOption<Integer> RTO_MIN_US =
      new IntegerUnixChannelOption("TCP_RTO_MIN_US", IPPROTO_TCP, 45);

  private static final String CUBIC = "cubic";
  private static final ChannelOption<ByteBuffer> CONGESTION =
      new RawUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, 13, CUBIC.length());

  /** Exceeds the 40 ms for which a Linux receiver usually delays an acknowledgment. */
  private static final int MIN_TIMEOUT_MICROS = 50_000;

  private static final Map<ChannelOption<Integer>, Integer> SUPPORTED_OPTIONS =
      Epoll.isAvailable()
          ? selectSupported(Map.of(THIN_LINEAR_TIMEOUTS, 1, RTO_MIN_US, MIN_TIMEOUT_MICROS))
          : Map.of();

  private RetransmissionOptions() {}

  /** Returns the options that this system accepts, with their values. */
  static Map<ChannelOption<Integer>, Integer> getSupportedOptions() {
    return SUPPORTED_OPTIONS;
  }

  /**
   * Selects the CUBIC congestion control, if the kernel permits it. After a rise in delay, BBR
   * keeps the window of the former round trip for up to 10 s
   * (journal/bugs/consensus-and-membership/slow-network-elects-no-leader.md).
   */
  static void selectCubic(Channel channel) {
    try {
      channel.config().setOption(CONGESTION, US_ASCII.encode(CUBIC));
    } catch (ChannelException e) {
      LOGGER.debug("The kernel does not permit the congestion control {}", CUBIC, e);
    }
  }

  static Map<ChannelOption<Integer>, Integer> selectSupported(
      Map<ChannelOption<Integer>, Integer> options) {
    Map<ChannelOption<Integer>, Integer> supported = new HashMap<>();
    Channel probe = new EpollSocketChannel();
    options.forEach(
        (option, value) -> {
          try {
            probe.config().setOption(option, value);
            supported.put(option, value);
          } catch (ChannelException e) {
            LOGGER.info("The kernel lacks {}, so packet loss delays writes for longer", option);
          }
        });
    probe.unsafe().closeForcibly();
    return Map.copyOf(supported);
  }
}
