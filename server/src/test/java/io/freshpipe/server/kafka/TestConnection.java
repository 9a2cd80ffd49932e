package io.freshpipe.server.kafka;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;

/** A {@link KafkaConnection} that runs on the test's thread. */
final class TestConnection {
  private final EmbeddedChannel channel = new EmbeddedChannel();

  TestConnection(FakeBackend backend) {
    this(backend, new BytePermits(KafkaLimits.DEFAULT.maxBufferedBytes()));
  }

  TestConnection(FakeBackend backend, BytePermits bytePermits) {
    this(backend, bytePermits, KafkaAuthenticator.ALLOW_ALL);
  }

  TestConnection(FakeBackend backend, BytePermits bytePermits, KafkaAuthenticator authenticator) {
    channel
        .pipeline()
        .addLast(
            new KafkaConnection(channel, backend, authenticator, KafkaLimits.DEFAULT, bytePermits));
  }

  /** Returns a frame with its length prefix. */
  static ByteBuf encodeRequest(ApiMessage body, int version) {
    RequestHeader header =
        new RequestHeader(ApiKeys.forId(body.apiKey()), (short) version, "switch", 1);
    ByteBuffer frame =
        RequestUtils.serialize(header.data(), header.headerVersion(), body, (short) version);
    return Unpooled.buffer().writeInt(frame.remaining()).writeBytes(frame);
  }

  void sendRequest(ApiMessage body, int version) {
    sendBytes(encodeRequest(body, version));
  }

  void sendBytes(ByteBuf bytes) {
    channel.writeInbound(bytes);
  }

  /** Returns the body of the next response, or null. */
  ByteBuffer pollResponse() {
    channel.runPendingTasks();
    ByteBuf frame = channel.readOutbound();
    return frame == null || !frame.isReadable()
        ? null
        : ByteBuffer.wrap(
            ByteBufUtil.getBytes(
                frame.skipBytes(Math.min(frame.readableBytes(), 2 * Integer.BYTES))));
  }
}
