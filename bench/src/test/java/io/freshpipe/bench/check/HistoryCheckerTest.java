package io.freshpipe.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.bench.check.Violation.Kind;
import io.freshpipe.bench.check.WriteOutcome.Status;
import io.freshpipe.bench.workload.GeneratedEvent;
import io.freshpipe.bench.workload.Scale;
import io.freshpipe.bench.workload.Workload;
import io.freshpipe.bench.workload.WorkloadFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

class HistoryCheckerTest {
  private static final long NOW = 1_800_000_000_000L;
  private static final long MILLI = 1_000_000;
  private static final int KEY = 1;
  private static final int UNSAMPLED_KEY = 77;
  private static final Workload WORKLOAD =
      new Workload(
          WorkloadFile.parse(
              """
              load: {events_per_second_per_node: 10, decisions_per_second_per_node: 10}
              entities: {card: {keys_per_node: 100}}
              traffic: {payments: {share: 1, values: {amount: {min: 1, max: 9}}}}
              pipeline:
                streams:
                  payments: {retention: 35d, fields: {card_id: string, amount: long}, keys: {card: card_id}}
                views:
                  totals:
                    entity: card
                    features:
                      count: {stream: payments, function: count, window: 30d}
                      last: {stream: payments, function: last, value: amount}
              """),
          new Scale(1, 1, 0, 1, "", 1, 1));

  private final List<Violation> violations = new ArrayList<>();
  private final HistoryChecker checker =
      new HistoryChecker(WORKLOAD, new Shard(1, 2), 2, violations::add);

  private TrackedWrite sendEvent(
      int key, long amount, long eventTime, boolean backfill, long sentMillis) {
    GeneratedEvent event =
        new GeneratedEvent(
            WORKLOAD.getStreams().getFirst(),
            "id",
            eventTime,
            backfill,
            new int[] {key},
            new Object[] {"c", amount});
    TrackedWrite write = new TrackedWrite(event, sentMillis * MILLI);
    checker.recordSend(write);
    return write;
  }

  @Test
  void reportsEventThatArrivesAfterAnswerCoveredItsEventTime() {
    checker.enableEventTimeChecks(NOW);
    checker.checkAnswer(createAnswer(0, KEY, 1000, false, true, 600, 0, 0, null));
    checker.checkAnswer(createAnswer(1, KEY, 1000, false, true, 400, 0, 0, null));
    completeWrite(sendEvent(KEY, 5, NOW + 500, false, 3000), Status.ACCEPTED, 1, 3005);
    checker.advanceTime(Long.MAX_VALUE);

    assertThat(violations)
        .singleElement()
        .asString()
        .startsWith("FALSE_EVENT_TIME_BOUND")
        .contains("bound 400 ms");
  }

  private static WriteOutcome createOutcome(TrackedWrite write, Status status, long offset) {
    return new WriteOutcome(write, status, new long[] {offset}, "");
  }

  private void completeWrite(TrackedWrite write, Status status, long offset, long receivedMillis) {
    checker.checkBatch(
        List.of(createOutcome(write, status, offset)),
        write.keyWrites[0].firstSentNanos,
        receivedMillis * MILLI);
  }

  /** Writes a live event that is sent at {@code millis} and accepted 5 ms later. */
  private TrackedWrite writeEvent(int key, long amount, long offset, long millis) {
    TrackedWrite write = sendEvent(key, amount, NOW + millis, false, millis);
    completeWrite(write, Status.ACCEPTED, offset, millis + 5);
    return write;
  }

  private static Answer createAnswer(
      int client,
      int key,
      long sentMillis,
      boolean latest,
      boolean fresh,
      long bound,
      long offset,
      long count,
      Long last) {
    Map<String, Object> features = new HashMap<>();
    features.put("count", count);
    features.put("last", last);
    return new Answer(
        client,
        WORKLOAD.getViews().getFirst(),
        1,
        key,
        sentMillis * MILLI,
        (sentMillis + 1) * MILLI,
        latest,
        fresh,
        bound,
        offset,
        NOW + sentMillis,
        () -> features,
        null);
  }

  private void readKey(int key, long sentMillis, long bound, long offset, long count, Long last) {
    checker.checkAnswer(createAnswer(0, key, sentMillis, false, true, bound, offset, count, last));
  }

  private void readBackKey(int key, long offset, long count, Long last) {
    checker.checkReadBack(createAnswer(1, key, 100_000, true, true, 1, offset, count, last));
  }

  private List<Kind> finishChecks() {
    checker.advanceTime(Long.MAX_VALUE);
    return violations.stream().map(Violation::kind).toList();
  }

  @Test
  void passesALongCorrectHistoryWithLaggingReads() {
    for (int index = 1; index <= 3000; index++) {
      long millis = 10L * index;
      writeEvent(KEY, index, 2L * index, millis);
      if (index > 3) {
        // The answer omits the three newest events, the oldest of which was accepted 26 ms ago.
        readKey(KEY, millis + 6, 30, 2L * (index - 3) + 1, index - 3, index - 3L);
      }
      checker.advanceTime(millis * MILLI);
    }
    readBackKey(KEY, 6000, 3000, 3000L);

    assertThat(finishChecks()).isEmpty();
    assertThat(checker.getCounts())
        .containsEntry("checked_answer_count", 2998L)
        .containsEntry("incomplete_answer_count", 0L)
        .containsEntry("undecided_answer_count", 0L);
    assertThat(checker.getCounts().get("value_checked_answer_count")).isEqualTo(2998);
  }

  @Test
  void catchesAWrongValueAfterEventsAreSettled() {
    for (int index = 1; index <= 1000; index++) {
      writeEvent(KEY, index, index, 10L * index);
    }
    readKey(KEY, 20_000, 5, 1000, 999, 1000L);
    assertThat(finishChecks()).containsExactly(Kind.WRONG_VALUE);
  }

  @Test
  void comparesAnAnswerFromALaggingReplicaAfterNewerAnswers() {
    for (int index = 1; index <= 1000; index++) {
      long millis = 10L * index;
      writeEvent(KEY, index, index, millis);
      readKey(KEY, millis + 6, 5, index, index, (long) index);
      if (index > 190) {
        long count = index == 700 ? 0 : index - 190;
        checker.checkAnswer(
            createAnswer(1, KEY, millis + 6, false, true, 1950, index - 190, count, index - 190L));
      }
    }
    assertThat(finishChecks()).containsExactly(Kind.WRONG_VALUE);
    assertThat(checker.getCounts()).containsEntry("undecided_answer_count", 0L);
  }

  @Test
  void catchesAFalseBound() {
    writeEvent(UNSAMPLED_KEY, 7, 10, 0);
    readKey(UNSAMPLED_KEY, 100, 95, 9, 0, null);
    assertThat(finishChecks()).isEmpty();
    readKey(UNSAMPLED_KEY, 200, 194, 9, 0, null);
    assertThat(finishChecks()).containsExactly(Kind.FALSE_BOUND);
  }

  @Test
  void catchesAFalselyFreshAnswer() {
    checker.checkAnswer(createAnswer(0, KEY, 0, false, true, 2000, 0, 0, null));
    checker.checkAnswer(createAnswer(0, KEY, 5, false, false, 2001, 0, 0, null));
    assertThat(finishChecks()).isEmpty();
    checker.checkAnswer(createAnswer(0, KEY, 9, false, true, 2001, 0, 0, null));
    assertThat(finishChecks()).containsExactly(Kind.FALSELY_FRESH);
  }

  @Test
  void catchesABackwardReadOfOneClientOnly() {
    readKey(KEY, 10, 5, 8, 0, null);
    checker.checkAnswer(createAnswer(1, KEY, 20, false, true, 50, 7, 0, null));
    assertThat(finishChecks()).isEmpty();
    readKey(KEY, 20, 50, 7, 0, null);
    assertThat(finishChecks()).containsExactly(Kind.BACKWARD_READ);
  }

  @Test
  void catchesALostWriteWhoseOffsetWasReused() {
    writeEvent(UNSAMPLED_KEY, 7, 10, 0);
    readBackKey(UNSAMPLED_KEY, 50, 0, null);
    assertThat(finishChecks()).containsExactly(Kind.LOST_WRITE);
  }

  @Test
  void catchesADoubleCountInTheReadBack() {
    TrackedWrite write = writeEvent(UNSAMPLED_KEY, 7, 10, 0);
    completeWrite(write, Status.DUPLICATE, 12, 50);
    readBackKey(UNSAMPLED_KEY, 50, 2, 7L);
    assertThat(finishChecks()).containsExactly(Kind.DOUBLE_COUNT);
  }

  @Test
  void catchesAResendThatIsAcceptedAgain() {
    completeWrite(writeEvent(UNSAMPLED_KEY, 7, 10, 0), Status.ACCEPTED, 12, 50);
    assertThat(finishChecks()).containsExactly(Kind.DOUBLE_COUNT);
  }

  @Test
  void catchesALiveValueThatABackfillOverwrote() {
    writeEvent(KEY, 7, 1, 0);
    completeWrite(sendEvent(KEY, 3, NOW, true, 10), Status.ACCEPTED, 2, 15);
    readKey(KEY, 100, 5, 2, 2, 7L);
    assertThat(finishChecks()).isEmpty();
    readKey(KEY, 200, 5, 2, 2, 3L);
    assertThat(finishChecks()).containsExactly(Kind.WRONG_VALUE);
    assertThat(violations.getFirst().detail()).contains("key c-1", "last is 3");
  }

  @Test
  void catchesAnOffsetBelowAnEarlierAcknowledgment() {
    writeEvent(UNSAMPLED_KEY, 7, 10, 0);
    writeEvent(UNSAMPLED_KEY, 7, 9, 2);
    assertThat(finishChecks()).as("concurrent writes may take either order").isEmpty();
    writeEvent(UNSAMPLED_KEY, 7, 8, 20);
    assertThat(finishChecks()).containsExactly(Kind.WRITE_ORDER);
  }

  @Test
  void catchesADecisionThatIsNotJustBeforeItsEvent() {
    TrackedWrite write = sendEvent(UNSAMPLED_KEY, 1, NOW, false, 0);
    completeWrite(write, Status.ACCEPTED, 5, 10);
    LongFunction<Answer> createDecision =
        offset ->
            new Answer(
                0,
                WORKLOAD.getViews().getFirst(),
                1,
                UNSAMPLED_KEY,
                0,
                10 * MILLI,
                true,
                true,
                10,
                offset,
                NOW,
                Map::of,
                write);

    checker.checkBeforeWrite(createDecision.apply(4));
    assertThat(finishChecks()).isEmpty();
    checker.checkBeforeWrite(createDecision.apply(3));
    checker.checkBeforeWrite(createDecision.apply(5));
    assertThat(finishChecks()).containsExactly(Kind.WRONG_POSITION, Kind.WRONG_POSITION);
  }

  @Test
  void foldsEventsAfterAWriteThatHasAPositionButNoAcknowledgment() {
    TrackedWrite write = sendEvent(KEY, 1, NOW, false, 0);
    completeWrite(write, Status.UNKNOWN, 0, 5);
    Answer empty = createAnswer(0, KEY, 0, true, true, 1, 0, 0, null);
    checker.checkBeforeWrite(
        new Answer(
            0, empty.view(), 1, KEY, 0, 5 * MILLI, true, true, 5, 0, NOW, empty.features(), write));
    for (int offset = 2; offset <= 100; offset++) {
      writeEvent(KEY, offset, offset, 10L * offset);
    }

    readKey(KEY, 2000, 20, 100, 100, 100L);
    assertThat(finishChecks()).isEmpty();
    readKey(KEY, 3000, 20, 100, 99, 100L);
    assertThat(finishChecks()).containsExactly(Kind.WRONG_VALUE);
  }

  @Test
  void catchesAReorderedBatch() {
    WriteOutcome first = createOutcome(sendEvent(KEY, 1, NOW, false, 0), Status.ACCEPTED, 2);
    WriteOutcome second = createOutcome(sendEvent(KEY, 2, NOW, false, 0), Status.ACCEPTED, 1);
    checker.checkBatch(List.of(first, second), 0, MILLI);
    assertThat(finishChecks()).containsExactly(Kind.WRITE_ORDER);
  }

  @Test
  void treatsTheOffsetOfADuplicateAsAnUpperLimit() {
    completeWrite(sendEvent(KEY, 7, NOW, false, 0), Status.DUPLICATE, 20, 50);
    readKey(KEY, 10, 20, 4, 0, null);
    readKey(KEY, 20, 20, 5, 1, 7L);
    readKey(KEY, 100, 20, 6, 1, 7L);
    assertThat(finishChecks()).isEmpty();
    readKey(KEY, 200, 20, 6, 0, null);
    assertThat(finishChecks())
        .as("the event was acknowledged before the bound")
        .containsExactly(Kind.WRONG_VALUE);
  }

  @Test
  void allowsAnUnknownWriteAtMostOnce() {
    completeWrite(sendEvent(KEY, 7, NOW, false, 0), Status.UNKNOWN, 0, 50);
    readBackKey(KEY, 5, 0, null);
    readBackKey(KEY, 6, 1, 7L);
    assertThat(finishChecks()).isEmpty();
    readBackKey(KEY, 7, 2, 7L);
    assertThat(finishChecks()).containsExactly(Kind.DOUBLE_COUNT, Kind.WRONG_VALUE);
  }

  @Test
  void waitsForTheAcknowledgmentOfAWriteInFlight() {
    TrackedWrite write = sendEvent(KEY, 7, NOW, false, 0);
    readKey(KEY, 10, 20, 4, 1, 7L);
    checker.advanceTime(3000 * MILLI);
    completeWrite(write, Status.ACCEPTED, 5, 3500);
    assertThat(finishChecks())
        .as("the answer has an event above its offset")
        .containsExactly(Kind.WRONG_VALUE);
  }
}
