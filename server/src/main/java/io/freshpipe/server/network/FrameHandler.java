package io.freshpipe.server.network;

import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.util.List;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One end of a connection whose frames are a 4-byte big-endian length and a payload. A frame above
 * the limit, or a {@link MalformedDataException} from {@link #onFrame}, closes the connection.
 */
abstract class FrameHandler extends ByteToMessageDecoder {
  static final int MAX_HANDSHAKE_BYTES = 32 << 10;
  private static final Logger LOGGER = LoggerFactory.getLogger(FrameHandler.class);

  final Channel channel;
  private boolean closed;

  FrameHandler(Channel channel) {
    this.channel = channel;
  }

  abstract int getMaxFrameBytes();

  abstract void onFrame(byte[] payload);

  /** Consumes a payload. A subclass can avoid the array that {@link #onFrame} needs. */
  void readFrame(ByteBuf input, int payloadBytes) {
    byte[] payload = new byte[payloadBytes];
    input.readBytes(payload);
    onFrame(payload);
  }

  /** Reports the memory of the incomplete frame, which is 0 without one, and what it lacks. */
  void onReadComplete(int bufferBytes, long missingBytes) {}

  /** A listener ignores this, since anyone who can reach its port could fill the log. */
  void onTlsFailure(SSLException failure) {}

  /** Returns a buffer with a frame's length, and capacity for its payload. */
  final ByteBuf allocateFrame(int payloadBytes) {
    return channel.alloc().ioBuffer(Integer.BYTES + payloadBytes).writeInt(payloadBytes);
  }

  final void sendFrame(ByteWriter payload) {
    sendBuffer(
        allocateFrame(payload.getSize()).writeBytes(payload.getArray(), 0, payload.getSize()));
  }

  final void sendBuffer(ByteBuf frame) {
    // With the void promise, a failed write reaches exceptionCaught.
    ChannelFuture _ = channel.writeAndFlush(frame, channel.voidPromise());
  }

  final void sendLastFrame(ByteWriter payload) {
    closed = true;
    ByteBuf frame =
        allocateFrame(payload.getSize()).writeBytes(payload.getArray(), 0, payload.getSize());
    ChannelFuture _ = channel.writeAndFlush(frame).addListener(ChannelFutureListener.CLOSE);
  }

  final void closeConnection() {
    closed = true;
    ChannelFuture _ = channel.close();
  }

  final boolean isClosed() {
    return closed || !channel.isOpen();
  }

  @Override
  protected final void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    if (closed) {
      input.skipBytes(input.readableBytes());
      return;
    }
    if (input.readableBytes() < Integer.BYTES) {
      return;
    }
    long payloadBytes = input.getUnsignedInt(input.readerIndex());
    if (payloadBytes > getMaxFrameBytes()) {
      throw new MalformedDataException(
          "a frame of " + payloadBytes + " bytes exceeds the limit of " + getMaxFrameBytes());
    }
    if (input.readableBytes() - Integer.BYTES >= payloadBytes) {
      readFrame(input.skipBytes(Integer.BYTES), (int) payloadBytes);
    }
  }

  /**
   * The inherited method requests another read whenever {@link #decode} has no output, which is
   * always, and so would defeat {@code setAutoRead(false)}.
   */
  @Override
  public final void channelReadComplete(ChannelHandlerContext context) {
    discardSomeReadBytes();
    ByteBuf buffer = internalBuffer();
    int receivedBytes = buffer.readableBytes() - Integer.BYTES;
    onReadComplete(
        buffer.capacity(),
        (receivedBytes < 0 ? 0 : buffer.getUnsignedInt(buffer.readerIndex())) - receivedBytes);
    context.fireChannelReadComplete();
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    Throwable cause =
        failure instanceof DecoderException && failure.getCause() != null
            ? failure.getCause()
            : failure;
    if (cause instanceof SSLException tlsFailure) {
      onTlsFailure(tlsFailure);
    } else if (!closed && !(cause instanceof IOException)) {
      LOGGER.warn(
          "Closing the connection with {}: {}", channel.remoteAddress(), String.valueOf(cause));
    }
    closeConnection();
  }
}
