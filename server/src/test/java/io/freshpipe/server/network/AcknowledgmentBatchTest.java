package io.freshpipe.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.message.AppendRound;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.HistoryId;
import io.freshpipe.protocol.message.ReadEvent;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AcknowledgmentBatchTest {
  private static final AppendRound ROUND = new AppendRound(0, 96_000_000);

  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final List<Consumer<Response>> replies = new ArrayList<>();
  private final List<Long> answeredIds = new ArrayList<>();

  private final AcknowledgmentBatch batch =
      new AcknowledgmentBatch(
          new NodeLoop(channel.eventLoop(), new NodeLoopOrderTest.ManualClock(), _ -> {}),
          (_, reply) -> replies.add(reply));

  @BeforeEach
  void sendThreeWrites() {
    channel.freezeTime();
    for (int id = 0; id < 3; id++) {
      batch.accept(
          new Request.Write(id, id, 0, HistoryId.INITIAL, false, new byte[0]),
          response -> answeredIds.add(response.requestId()));
    }
  }

  @Test
  void pacedAcknowledgmentsLeaveWithTheLast() {
    acknowledgeWrite(1, ROUND);
    acknowledgeWrite(0, ROUND);
    assertThat(answeredIds).isEmpty();

    acknowledgeWrite(2, ROUND);

    assertThat(answeredIds).containsExactly(1L, 0L, 2L);
  }

  @Test
  void stalledWriteDelaysTheOthersByAnEighthOfTheInterval() {
    acknowledgeWrite(0, ROUND);
    advanceMillis(11);
    acknowledgeWrite(1, ROUND);
    assertThat(answeredIds).isEmpty();

    advanceMillis(1);

    assertThat(answeredIds).containsExactly(0L, 1L);
  }

  @Test
  void unpacedAcknowledgmentLeavesAtOnceAndAfterTheEarlierOnes() {
    acknowledgeWrite(0, ROUND);
    acknowledgeWrite(1, null);

    assertThat(answeredIds).containsExactly(0L, 1L);
  }

  @Test
  void decisionsAcknowledgmentLeavesWithItsAnswer() {
    sendDecision();
    acknowledgeWrite(4, null);
    assertThat(answeredIds).isEmpty();

    replies.get(3).accept(new Response.Failure(3, ErrorCode.BEHIND, 0, 0, ""));

    assertThat(answeredIds).containsExactly(4L, 3L);
  }

  @Test
  void slowAnswerDelaysADecisionsAcknowledgmentByEightMilliseconds() {
    sendDecision();
    acknowledgeWrite(4, null);

    advanceMillis(8);

    assertThat(answeredIds).containsExactly(4L);
  }

  /** Sends a position's read with id 3, and its write with id 4. */
  private void sendDecision() {
    ReadEvent event = new ReadEvent(new byte[0], ReadEvent.Position.BEFORE_NEXT_WRITE);
    List.of(
            new Request.Read(3, 0, "card", 1, new byte[1], 0, false, 0).withEvent(event),
            new Request.Write(
                4,
                0,
                0,
                HistoryId.INITIAL,
                false,
                new byte[0],
                false,
                false,
                List.of(),
                0,
                1,
                true,
                0,
                List.of(),
                List.of(),
                false,
                false))
        .forEach(
            request -> batch.accept(request, response -> answeredIds.add(response.requestId())));
  }

  private void acknowledgeWrite(int id, AppendRound round) {
    replies
        .get(id)
        .accept(new Response.Written(id, 1, 1, new BitSet(), List.of(), new BitSet(), round));
  }

  private void advanceMillis(long millis) {
    channel.advanceTimeBy(millis, TimeUnit.MILLISECONDS);
    channel.runScheduledPendingTasks();
  }
}
