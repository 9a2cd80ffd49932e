package io.freshpipe.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.message.AppendRound;
import io.freshpipe.protocol.message.ClockBaselines;
import io.freshpipe.protocol.message.ColdRanks;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.HistoryId;
import io.freshpipe.protocol.message.ReadEvent;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.Stage;
import io.freshpipe.protocol.message.ViewFingerprint;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResponseBatchTest {
  private static final int BUSY_PERCENT = 60;
  private static final AppendRound ROUND = new AppendRound(0, 96_000_000);

  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final List<Consumer<Response>> replies = new ArrayList<>();
  private final List<Long> answeredIds = new ArrayList<>();

  private final ResponseBatch batch =
      new ResponseBatch(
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

  @Test
  void busyShardsAnswersOfAboutOneAgeLeaveTogether() {
    sendDecision();
    advanceMillis(7);
    sendDecision();
    advanceMillis(10);
    answerDecision(3, BUSY_PERCENT);
    assertThat(answeredIds).isEmpty();

    answerDecision(5, BUSY_PERCENT);

    assertThat(answeredIds).containsExactly(4L, 3L, 6L, 5L);
  }

  @Test
  void stalledDecisionDelaysAnotherByEightMillisecondsFromItsAcknowledgment() {
    sendDecision();
    sendDecision();
    acknowledgeWrite(6, null);
    advanceMillis(7);
    answerPosition(5, BUSY_PERCENT);
    assertThat(answeredIds).isEmpty();

    advanceMillis(1);

    assertThat(answeredIds).containsExactly(6L, 5L);
  }

  @ParameterizedTest
  @CsvSource({"8, 10, 60", "0, 30, 60", "0, 10, 40"})
  void answerDoesNotWaitForAMuchYoungerOneOrWhenOldOrOnAShardWithSpareTime(
      int gapMillis, int latencyMillis, int loadPercent) {
    sendDecision();
    advanceMillis(gapMillis);
    sendDecision();
    advanceMillis(latencyMillis);

    answerDecision(3, loadPercent);

    assertThat(answeredIds).containsExactly(4L, 3L);
  }

  private void answerDecision(int readId, int loadPercent) {
    acknowledgeWrite(readId + 1, null);
    answerPosition(readId, loadPercent);
  }

  private void answerPosition(int id, int loadPercent) {
    replies
        .get(id)
        .accept(
            new Response.Context(
                id,
                0,
                0,
                0,
                0,
                0,
                Stage.LOG,
                null,
                new byte[0],
                ViewFingerprint.NONE,
                ClockBaselines.NONE,
                HistoryId.INITIAL,
                List.of(),
                loadPercent,
                ColdRanks.NONE));
  }

  /** Sends a position's read and its write, with the next two ids. */
  private void sendDecision() {
    int id = replies.size();
    ReadEvent event = new ReadEvent(new byte[0], ReadEvent.Position.BEFORE_NEXT_WRITE);
    List.of(
            new Request.Read(id, 0, "card", 1, new byte[1], 0, false, 0).withEvent(event),
            new Request.Write(
                id + 1,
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
