package io.freshpipe.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.message.HistoryId;
import io.freshpipe.protocol.message.ReadArguments;
import io.freshpipe.protocol.message.ReadEvent;
import io.freshpipe.protocol.message.ReadEvent.Position;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.server.network.NodeLoopOrderTest.ManualClock;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Reads take 1 ms of a manual clock each, and arrive at twice the rate that a loop can serve. */
class DecisionOverloadTest {
  private static final int SERVED_READ_COUNT = 600;
  private static final long TIMELY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final ManualClock clock = new ManualClock();
  private final List<Throwable> failures = new ArrayList<>();
  private final NodeLoop loop = new NodeLoop(channel.eventLoop(), clock, failures::add);
  private final RequestDispatcher dispatcher =
      new RequestDispatcher(
          channel.eventLoop(), List.of(loop), _ -> 0, _ -> (request, _) -> serveRequest(request));
  private final List<Long> delays = new ArrayList<>();
  private final List<Long> queueDelays = new ArrayList<>();
  private final List<Long> reportedDelays = new ArrayList<>();
  private Position position = Position.CURRENT;
  private final List<Long> sendTimes = new ArrayList<>();
  private final List<Long> writtenIds = new ArrayList<>();
  private int overtakenReadCount;

  @Test
  void someDecisionsStayInTime() {
    runOverload(Position.CURRENT);

    assertThat(countTimelyReads()).isGreaterThan(SERVED_READ_COUNT / 4);
  }

  /** The shard sheds positions and drops expired reads by that delay. */
  @ParameterizedTest
  @EnumSource(names = {"CURRENT", "BEFORE_NEXT_WRITE"})
  void loopReportsEachReadsQueueDelay(Position readPosition) {
    runOverload(readPosition);

    // The dispatcher's own hop is not in the reported delay.
    assertThat(reportedDelays)
        .zipSatisfy(queueDelays, (reported, actual) -> assertThat(reported).isBetween(0L, actual));
    assertThat(reportedDelays).anyMatch(delayNanos -> delayNanos > TIMELY_NANOS / 2);
  }

  @Test
  void noWriteOvertakesTheReadOfItsPosition() {
    runOverload(Position.BEFORE_NEXT_WRITE);

    assertThat(overtakenReadCount).isZero();
  }

  private void runOverload(Position readPosition) {
    position = readPosition;
    channel.freezeTime();
    loop.startNode(() -> Long.MAX_VALUE);
    sendDecision();
    for (int turn = 0; turn < 10 * SERVED_READ_COUNT; turn++) {
      channel.runPendingTasks();
    }
    if (!failures.isEmpty() || delays.size() < SERVED_READ_COUNT) {
      throw new IllegalStateException(delays.size() + " reads were served; failures: " + failures);
    }
  }

  /** Counts in the second half of the overload. */
  private long countTimelyReads() {
    return delays.subList(SERVED_READ_COUNT / 2, SERVED_READ_COUNT).stream()
        .filter(delayNanos -> delayNanos <= TIMELY_NANOS)
        .count();
  }

  private void sendDecision() {
    int id = sendTimes.size();
    sendTimes.add(clock.getMonotonicNanos());
    ReadEvent event = new ReadEvent(new byte[0], position);
    int rank = id % Request.Read.RANK_COUNT;
    dispatcher.accept(
        new Request.Read(
            id,
            0,
            "view",
            1,
            new byte[1],
            0,
            false,
            0,
            ReadArguments.NONE,
            event,
            rank,
            Request.Read.NO_TIMEOUT),
        _ -> {});
    if (position == Position.BEFORE_NEXT_WRITE) {
      dispatcher.accept(
          new Request.Write(id, 0, 1, HistoryId.INITIAL, false, new byte[0]), _ -> {});
    }
  }

  private void serveRequest(Request request) {
    if (request instanceof Request.Write) {
      writtenIds.add(request.requestId());
      return;
    }
    overtakenReadCount += writtenIds.contains(request.requestId()) ? 1 : 0;
    queueDelays.add(clock.getMonotonicNanos() - sendTimes.get((int) request.requestId()));
    reportedDelays.add(loop.getQueueDelayNanos());
    clock.nowNanos += TimeUnit.MILLISECONDS.toNanos(1);
    delays.add(clock.getMonotonicNanos() - sendTimes.get((int) request.requestId()));
    if (delays.size() < SERVED_READ_COUNT) {
      sendDecision();
      sendDecision();
    }
  }
}
