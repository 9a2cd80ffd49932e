package io.freshpipe.server.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class UnauthenticatedRequestsTest {
  private static final int PERMIT_COUNT = 1 << 20;

  private final BytePermits bytePermits = new BytePermits(PERMIT_COUNT);
  private final EmbeddedChannel channel = new EmbeddedChannel();

  UnauthenticatedRequestsTest() {
    channel
        .pipeline()
        .addLast(
            new KafkaConnection(
                channel,
                new FakeBackend(),
                _ -> "the token is unknown",
                KafkaLimits.DEFAULT,
                bytePermits));
  }

  @AfterEach
  void closeChannel() {
    channel.finishAndReleaseAll();
  }

  @Test
  void incompleteRequestHoldsNoPermits() {
    channel.writeInbound(Unpooled.copyInt(KafkaLimits.MAX_UNAUTHENTICATED_REQUEST_BYTES));

    assertThat(channel.isOpen()).isTrue();
    assertThat(bytePermits.getAvailableCount()).isEqualTo(PERMIT_COUNT);
  }

  @Test
  void pipelinedRequestsAreAnsweredUpToTheLimit() {
    ByteBuf requests = Unpooled.buffer();
    for (int correlationId = 0; correlationId < 1000; correlationId++) {
      requests
          .writeInt(10)
          .writeShort(ApiKeys.API_VERSIONS.id)
          .writeShort(0)
          .writeInt(correlationId)
          .writeShort(0);
    }

    channel.writeInbound(requests);

    assertThat(channel.outboundMessages()).hasSize(KafkaLimits.MAX_UNAUTHENTICATED_REQUESTS);
    assertThat(channel.isOpen()).isFalse();
    assertThat(bytePermits.getAvailableCount()).isEqualTo(PERMIT_COUNT);
  }
}
