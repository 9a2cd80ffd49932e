package io.freshpipe.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PauseGuardTest {
  private long nowSeconds;
  private final PauseGuard guard = new PauseGuard(() -> TimeUnit.SECONDS.toNanos(nowSeconds));

  @Test
  void onlyInputThatMayHaveWaitedThroughALongPauseIsDiscarded() {
    EmbeddedChannel earlier = acceptConnection();
    nowSeconds += 20;
    assertThat(earlier.writeInbound("request")).isTrue();
    earlier.releaseInbound();

    nowSeconds += 130;
    assertThat(acceptConnection().writeInbound("request")).isFalse();
    nowSeconds += 2;
    assertThat(earlier.writeInbound("request")).isFalse();
    assertThat(earlier.isOpen()).isFalse();
    assertThat(acceptConnection().writeInbound("request")).isTrue();
  }

  private EmbeddedChannel acceptConnection() {
    EmbeddedChannel channel = new EmbeddedChannel();
    guard.addHandler(channel);
    return channel;
  }
}
