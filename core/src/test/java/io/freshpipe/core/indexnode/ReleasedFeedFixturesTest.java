package io.freshpipe.core.indexnode;

import static io.freshpipe.core.transport.ReleasedPeerMessages.assertRoundTrip;
import static io.freshpipe.core.transport.ReleasedPeerMessages.listFixtureNames;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.serving.UpdateBatchPool;
import io.freshpipe.core.transport.PeerChannel;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ReleasedFeedFixturesTest {
  static Stream<String> listFeedFixtures() {
    return Stream.of(FeedMessage.class, FeedMessage.Payload.class)
        .flatMap(type -> listFixtureNames(PeerChannel.FEED, type))
        .filter(name -> !name.equals("FEED.Delivery"));
  }

  @ParameterizedTest
  @MethodSource("listFeedFixtures")
  void feedMessageKeepsItsBytes(String name) {
    assertRoundTrip(
        name,
        (reader, writer) -> {
          FeedMessage message = FeedMessageCodec.readMessage(reader, new UpdateBatchPool());
          Object content =
              message instanceof FeedMessage.Delivery delivery ? delivery.payload() : message;
          assertThat(name).endsWith("." + content.getClass().getSimpleName());
          FeedMessageCodec.writeMessage(message, writer);
        });
  }
}
