package io.freshpipe.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.NodeClock;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

/** Runs a loop in virtual time. */
class NodeLoopTest implements NodeClock {
  private static final long MILLISECOND = 1_000_000;

  private long nowNanos = MILLISECOND;
  private long maxDelayNanos;

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  @Override
  public long getWallMillis() {
    return 0;
  }

  @Test
  void slowPollsDoNotStarveThePeersFrames() {
    EmbeddedChannel channel = new EmbeddedChannel();
    NodeLoop loop =
        new NodeLoop(
            channel.eventLoop(),
            this,
            failure -> {
              throw new AssertionError(failure);
            });
    loop.startNode(() -> Long.MAX_VALUE);

    // A poll takes 5 ms. A frame arrives each millisecond, and takes half of one.
    for (long arrivalNanos = nowNanos; nowNanos < 30_000 * MILLISECOND; ) {
      nowNanos += 5 * MILLISECOND;
      for (; arrivalNanos < nowNanos; arrivalNanos += MILLISECOND) {
        loop.enqueueCallback(() -> applyFrame(loop));
      }
      channel.runPendingTasks();
    }

    assertThat(maxDelayNanos / MILLISECOND).isBetween(50L, 200L);
  }

  private void applyFrame(NodeLoop loop) {
    maxDelayNanos = Math.max(maxDelayNanos, loop.getQueueDelayNanos());
    nowNanos += MILLISECOND / 2;
  }
}
