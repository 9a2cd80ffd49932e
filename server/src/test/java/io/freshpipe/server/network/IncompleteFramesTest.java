package io.freshpipe.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class IncompleteFramesTest {
  private final IncompleteFrames frames = new IncompleteFrames(200);

  @Test
  void frameThatLacksTheMostBytesIsEvicted() {
    assertThat(List.of(addFrame(1, 0), addFrame(50, 0), addFrame(2, 0)))
        .extracting(FrameHandler::isClosed)
        .containsExactly(false, true, false);
  }

  @Test
  void stalledFrameIsEvictedFirst() {
    assertThat(List.of(addFrame(1, 0), addFrame(50, 1), addFrame(2, 1)))
        .extracting(FrameHandler::isClosed)
        .containsExactly(true, false, false);
  }

  private FrameHandler addFrame(int missingBytes, int nowSeconds) {
    FrameHandler connection =
        new FrameHandler(new EmbeddedChannel()) {
          @Override
          int getMaxFrameBytes() {
            return 100;
          }

          @Override
          void onFrame(byte[] payload) {}
        };
    frames.recordBuffer(connection, 100, missingBytes, TimeUnit.SECONDS.toNanos(nowSeconds));
    return connection;
  }
}
