package io.freshpipe.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.NodeClock;
import io.freshpipe.core.base.runtime.ReplicationCallback;
import io.freshpipe.protocol.message.Request;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class NodeLoopOrderTest {
  private static final long MILLISECOND = 1_000_000;

  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final List<String> events = new ArrayList<>();
  private final List<Long> cycleDeadlines = new ArrayList<>();
  private long urgentDeadlineNanos = Long.MAX_VALUE;
  private final ManualClock clock = new ManualClock();
  private final NodeLoop loop =
      new NodeLoop(channel.eventLoop(), clock, failure -> events.add(failure.toString()));

  static final class ManualClock implements NodeClock {
    long nowNanos = MILLISECOND;

    @Override
    public long getMonotonicNanos() {
      return nowNanos;
    }

    @Override
    public long getWallMillis() {
      return 0;
    }

    @Override
    public long getThreadCpuNanos() {
      return 0;
    }
  }

  @BeforeEach
  void startNode() {
    loop.startNode(
        new DutyCycle() {
          @Override
          public long runCycle() {
            events.add("cycle");
            return cycleDeadlines.isEmpty() ? Long.MAX_VALUE : cycleDeadlines.removeFirst();
          }

          @Override
          public void runUrgentWork() {
            events.add("urgent work");
            urgentDeadlineNanos = Long.MAX_VALUE;
          }

          @Override
          public long getUrgentDeadlineNanos() {
            return urgentDeadlineNanos;
          }
        });
    runLoop();
    events.clear();
  }

  @Test
  void readOvertakesQueuedCallbacksAndIsFlushedBeforeThem() {
    enqueueFrame("first", 0);
    enqueueFrame("second", 0);
    loop.runCallback(() -> loop.scheduleFlush(() -> events.add("answer")));

    runLoop();

    assertThat(events).containsExactly("answer", "first", "second", "cycle", "flush", "flush");
  }

  @Test
  void longCallbackEndsTheSliceAndTheCycleFollowsTheLast() {
    enqueueFrame("first", MILLISECOND);
    enqueueFrame("second", MILLISECOND);

    runLoop();

    assertThat(events).containsExactly("first", "flush", "second", "flush", "cycle");
  }

  @Test
  void slicesStayBoundedWhileCallbacksAreOverdue() {
    enqueueFrame("first", MILLISECOND);
    clock.nowNanos += 100 * MILLISECOND;
    enqueueFrame("second", MILLISECOND);

    runLoop();

    assertThat(events).containsExactly("first", "flush", "second", "flush", "cycle");
  }

  @Test
  void callbackWaitsForTheCycleWorkThatWasDueBeforeIt() {
    cycleDeadlines.addAll(List.of(clock.nowNanos, clock.nowNanos));
    loop.runCallback(() -> {});
    clock.nowNanos++;
    enqueueFrame("write", 0);

    runLoop();

    assertThat(events).containsExactly("cycle", "cycle", "cycle", "write", "cycle", "flush");
  }

  @Test
  void backlogOfReadsSharesTheLoopWithFrames() {
    for (int i = 0; i < 12; i++) {
      loop.submitRead(
          new Request.Read(i, 0, "view", 1, new byte[1], 0, false, 0),
          _ -> {},
          (_, _) -> {
            events.add("read");
            clock.nowNanos += MILLISECOND;
          });
    }
    enqueueFrame("first", MILLISECOND);
    enqueueFrame("second", MILLISECOND);
    runLoop();

    events.removeAll(List.of("cycle", "flush"));
    assertThat(events).hasSize(14);
    assertThat(events.indexOf("first")).isEqualTo(4);
    assertThat(events.indexOf("second")).isEqualTo(9);
  }

  @Test
  void loopThatIsBehindRunsTheLaterStepsOfDecisionsFirst() {
    enqueueEachKind(20 * MILLISECOND);

    assertThat(events).containsExactly("sync", "urgent work", "decision", "write", "cycle");
  }

  @Test
  void loopThatIsOnTimeKeepsTheOrderOfArrival() {
    enqueueEachKind(1000);

    assertThat(events).containsExactly("write", "decision", "sync", "cycle");
  }

  @Test
  void loopThatIsOnTimeTakesFramesAndDecisionsBeforeADueFlush() {
    loop.runCallback(() -> {});
    clock.nowNanos++;

    enqueueEachKind(1000);

    assertThat(events).containsExactly("write", "decision", "sync", "cycle");
  }

  @Test
  void decisionsDoNotStarveOtherWork() {
    enqueueEachKind(300 * MILLISECOND);

    assertThat(events).startsWith("write", "decision", "sync");
  }

  /** The end of the sync makes the cycle's urgent work due. */
  private void enqueueEachKind(long gapNanos) {
    loop.enqueueCallback(() -> events.add("write"));
    clock.nowNanos += gapNanos;
    loop.enqueueDecisions(() -> events.add("decision"));
    clock.nowNanos += gapNanos;
    loop.enqueueCallback(
        (ReplicationCallback)
            () -> {
              events.add("sync");
              urgentDeadlineNanos = clock.nowNanos;
            });
    runLoop();
  }

  private void enqueueFrame(String name, long durationNanos) {
    loop.enqueueCallback(
        () -> {
          events.add(name);
          clock.nowNanos += durationNanos;
          loop.scheduleFlush(() -> events.add("flush"));
        });
  }

  private void runLoop() {
    for (int i = 0; i < 10; i++) {
      channel.runPendingTasks();
    }
  }
}
