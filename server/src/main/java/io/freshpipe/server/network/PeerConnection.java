package io.freshpipe.server.network;

import io.freshpipe.core.consensus.transport.PeerIdentity;
import io.freshpipe.protocol.MalformedDataException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollSocketChannel;
import java.util.zip.CRC32C;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * A connection that carries peer frames in both directions, each followed by its CRC32C. An empty
 * frame is a keepalive: it answers traffic that gets no other answer, so silence means a failure.
 * Time is counted in maintenance ticks, which do not advance while this process is paused.
 */
final class PeerConnection extends FrameHandler {
  static final int MAX_PEER_FRAME_BYTES = 128 << 20;
  private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(1 << 20, 2 << 20);
  private static final long MAX_UNSENT_BYTES = 32 << 20;
  private static final int KEEPALIVE_TICKS = 2;
  private static final int SILENCE_TIMEOUT_TICKS = 7;
  static final int HANDSHAKE_TIMEOUT_TICKS = 20;
  private static final int IDLE_TIMEOUT_TICKS = 300;
  private static final int MAX_ROUND_TRIP_MILLIS = 3000;

  private final PeerSession session;
  private final int roundTripTicks;
  private final RetransmissionRate retransmissions = new RetransmissionRate();
  private boolean established;
  private @Nullable PeerIdentity identity;

  /** Ticks since the first frame that the peer has not followed with any bytes, or -1. */
  private int silentTicks = -1;

  /** Ticks since the first frame bytes that this end has not followed with any frame, or -1. */
  private int unansweredTicks = -1;

  /** Ticks since the last bytes arrived. */
  private int idleTicks;

  /** Creates an end that is {@code established} if it accepted the hello, or awaits the reply. */
  PeerConnection(Channel channel, PeerSession session, boolean established, int roundTripMillis) {
    super(channel);
    this.session = session;
    this.established = established;
    this.roundTripTicks =
        Math.min(roundTripMillis, MAX_ROUND_TRIP_MILLIS) / NettyPeerTransport.TICK_MILLIS;
    this.silentTicks = established ? -1 : 0;
    channel.config().setWriteBufferWaterMark(WATER_MARK);
    RetransmissionOptions.selectCubic(channel);
  }

  boolean isLosingPackets() {
    return retransmissions.isHigh();
  }

  boolean isUsable() {
    return established && !isClosed();
  }

  void setIdentity(@Nullable PeerIdentity identity) {
    this.identity = identity;
  }

  @Nullable PeerIdentity getIdentity() {
    return identity;
  }

  /** Returns whether the connection is open, and to another process than {@code other}. */
  boolean isToOtherProcess(@Nullable PeerIdentity other) {
    return isUsable()
        && identity != null
        && (other == null || other.incarnation() != identity.incarnation());
  }

  boolean hasRecentTraffic() {
    return idleTicks < HANDSHAKE_TIMEOUT_TICKS;
  }

  /** Returns whether the peer has sent bytes within the last {@code tickCount} ticks. */
  boolean hasSentWithin(int tickCount) {
    // The last bytes may have been under way for a round trip, and ticks are rounded.
    return idleTicks + roundTripTicks + 1 < tickCount;
  }

  /** Sends a frame, or drops it if the send queue is full. */
  void sendPeerFrame(byte[] frame) {
    silentTicks = Math.max(silentTicks, 0);
    if (channel.bytesBeforeWritable() < MAX_UNSENT_BYTES) {
      unansweredTicks = -1;
      sendBuffer(
          allocateFrame(frame.length + Integer.BYTES)
              .writeBytes(frame)
              .writeInt(computeChecksum(frame)));
    }
  }

  void onTick() {
    int timeoutTicks =
        (established ? SILENCE_TIMEOUT_TICKS : HANDSHAKE_TIMEOUT_TICKS) + 2 * roundTripTicks;
    if (isClosed()) {
      return;
    }
    if (channel instanceof EpollSocketChannel socket && socket.isActive()) {
      retransmissions.addSample(RetransmissionRate.Totals.readFrom(socket));
    }
    if (++idleTicks >= IDLE_TIMEOUT_TICKS && silentTicks < 0) {
      // Otherwise every node that ever sent a request to the metadata leader would stay connected.
      closeConnection();
    } else if (silentTicks >= 0 && ++silentTicks >= timeoutTicks) {
      session.reportFailure("silent for " + silentTicks * NettyPeerTransport.TICK_MILLIS + " ms");
      // A reset discards the unsent bytes, which the kernel would otherwise keep retransmitting.
      channel.config().setOption(ChannelOption.SO_LINGER, 0);
      closeConnection();
    } else if (unansweredTicks >= 0 && ++unansweredTicks >= KEEPALIVE_TICKS) {
      unansweredTicks = -1;
      sendBuffer(allocateFrame(0));
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    silentTicks = -1;
    idleTicks = 0;
    super.channelRead(context, message);
    if (established && actualReadableBytes() >= Integer.BYTES) {
      // A large frame can take longer to arrive than the sender's silence timeout.
      unansweredTicks = Math.max(unansweredTicks, 0);
    }
  }

  @Override
  int getMaxFrameBytes() {
    return established ? MAX_PEER_FRAME_BYTES + Integer.BYTES : MAX_HANDSHAKE_BYTES;
  }

  @Override
  void onFrame(byte[] payload) {
    PeerHello.Reply reply = PeerHello.Reply.decodeReply(payload);
    if (!closeIfRefused(session.checkReply(reply))) {
      identity = reply.identity();
      established = true;
      session.onEstablished(identity);
    }
  }

  @Override
  void readFrame(ByteBuf input, int payloadBytes) {
    if (!established) {
      super.readFrame(input, payloadBytes);
    } else if (payloadBytes > 0) {
      byte[] frame = new byte[Math.max(0, payloadBytes - Integer.BYTES)];
      if (payloadBytes < Integer.BYTES
          || input.readBytes(frame).readInt() != computeChecksum(frame)) {
        throw new MalformedDataException(
            "a peer frame of " + payloadBytes + " bytes fails its checksum");
      }
      unansweredTicks = Math.max(unansweredTicks, 0);
      // This node may have received its first metadata since the hello.
      if (!closeIfRefused(session.findRefusal(identity))) {
        session.deliverFrame(frame);
      }
    }
  }

  @Override
  void onTlsFailure(SSLException failure) {
    session.reportFailure("TLS: " + failure.getMessage());
  }

  private boolean closeIfRefused(@Nullable String refusalReason) {
    if (refusalReason != null) {
      session.reportFailure("refused: " + refusalReason);
      closeConnection();
    }
    return refusalReason != null;
  }

  private static int computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
