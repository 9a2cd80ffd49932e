package io.freshpipe.server.network;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.message.Handshake;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.WireCodec;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A client's connection. Its responses of one loop turn share a frame. While the client does not
 * read them, the node does not read its requests.
 */
final class ClientConnection extends FrameHandler {
  static final int MAX_OUTSTANDING_REQUESTS = 65_536;
  private static final Logger LOGGER = LoggerFactory.getLogger(ClientConnection.class);
  private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(1 << 20, 4 << 20);
  private static final long MAX_UNSENT_BYTES = 32 << 20;
  private static final int TARGET_FRAME_BYTES = 256 << 10;
  private static final long HANDSHAKE_TIMEOUT_SECONDS = 10;

  private final NodeLoop loop;
  private final BiConsumer<Request, Consumer<Response>> requestHandler;
  private final Consumer<Response> responder = this::addResponse;
  private final Runnable flushAction = this::flushResponses;
  private final Future<?> handshakeTimeout;
  private ByteWriter responses = new ByteWriter();
  private boolean established;
  private boolean flushScheduled;
  private int outstandingCount;

  ClientConnection(
      Channel channel, NodeLoop loop, BiConsumer<Request, Consumer<Response>> requestHandler) {
    super(channel);
    this.loop = loop;
    this.requestHandler = requestHandler;
    channel.config().setWriteBufferWaterMark(WATER_MARK);
    handshakeTimeout =
        channel
            .eventLoop()
            .schedule(this::closeConnection, HANDSHAKE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  int getMaxFrameBytes() {
    return established ? WireCodec.MAX_FRAME_BYTES : MAX_HANDSHAKE_BYTES;
  }

  @Override
  void onFrame(byte[] payload) {
    ByteReader reader = new ByteReader(payload);
    if (!established) {
      answerHandshake(reader);
      return;
    }
    while (reader.hasRemaining() && !isClosed()) {
      Request request = WireCodec.readRequest(reader);
      if (++outstandingCount > MAX_OUTSTANDING_REQUESTS) {
        // Refusing one write could let a later one of the same key overtake it.
        throw new MalformedDataException(
            "more than " + MAX_OUTSTANDING_REQUESTS + " requests are outstanding");
      }
      loop.runCallback(() -> requestHandler.accept(request, responder));
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    channel.config().setAutoRead(channel.isWritable());
  }

  private void answerHandshake(ByteReader reader) {
    ByteWriter reply = new ByteWriter();
    try {
      Handshake.readHello(reader);
    } catch (MalformedDataException exception) {
      Handshake.writeReply(exception.getMessage(), reply);
      sendLastFrame(reply);
      return;
    }
    handshakeTimeout.cancel(false);
    established = true;
    Handshake.writeReply(null, reply);
    sendFrame(reply);
  }

  private void addResponse(Response response) {
    outstandingCount--;
    if (isClosed()) {
      return;
    }
    WireCodec.writeResponse(response, responses);
    if (responses.getSize() >= TARGET_FRAME_BYTES) {
      sendResponses();
      responses = new ByteWriter();
    } else if (!flushScheduled) {
      flushScheduled = true;
      loop.scheduleFlush(flushAction);
    }
  }

  private void flushResponses() {
    flushScheduled = false;
    if (responses.getSize() > 0 && !isClosed()) {
      sendResponses();
    }
  }

  private void sendResponses() {
    if (channel.bytesBeforeWritable() > MAX_UNSENT_BYTES) {
      LOGGER.warn(
          "Closing the connection with {}: it has not read {} bytes of responses",
          channel.remoteAddress(),
          MAX_UNSENT_BYTES);
      closeConnection();
    } else {
      sendFrame(responses);
    }
    responses.truncate(0);
  }
}
