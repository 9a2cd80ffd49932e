package io.freshpipe.bench.check;

import io.freshpipe.bench.oracle.LoggedEvent;
import io.freshpipe.bench.oracle.ViewOracle;
import io.freshpipe.bench.workload.GeneratedEvent;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The events and answers of one key whose feature values are checked. Answers are compared in
 * offset order, so each event is folded into the oracle's state once, however often the key is
 * read. No step scans the writes in flight, so a slow cluster does not slow the checker.
 */
final class SampledKey {
  /**
   * This long after an event is committed, every FRESH answer that omits it has been delivered: the
   * budget, which includes transit, and a margin for the hand-over between threads.
   */
  static final long SETTLING_NANOS = TimeUnit.MILLISECONDS.toNanos(Answer.BUDGET_MILLIS + 200);

  /** Every subset of the events that an answer may or may not include is tried, up to this many. */
  private static final int MAX_AMBIGUOUS_COUNT = 4;

  /** Fewer events take less memory than the oracle's state for them. */
  private static final int MIN_SETTLING_COUNT = 32;

  /** A write with its position as of its first outcome. */
  private record Completed(KeyWrite write, LoggedEvent logged) {}

  private final Map<Integer, ViewOracle> oraclesByView;
  private final Map<Integer, ViewOracle.KeyState> settledByView = new HashMap<>();

  /** The oldest write without an outcome, and every write that was recorded after it. */
  private final Queue<KeyWrite> inFlight = new ArrayDeque<>(2);

  private final Queue<Completed> unsettled =
      new PriorityQueue<>(2, Comparator.comparingLong(c -> c.logged.offset()));

  /** The unsettled writes whose offset is only an upper limit, in the order of their sends. */
  private final Map<KeyWrite, LoggedEvent> inexact = new LinkedHashMap<>();

  private final Queue<Answer> pendingAnswers =
      new PriorityQueue<>(1, Comparator.comparingLong(Answer::offset));
  private long settledOffset = OffsetHistory.NONE;
  private long writeCount;

  SampledKey(Map<Integer, ViewOracle> oraclesByView) {
    this.oraclesByView = oraclesByView;
  }

  void addWrite(KeyWrite write) {
    inFlight.add(write);
    if (++writeCount % MIN_SETTLING_COUNT == 0) {
      collectOutcomes();
      long maxOffset =
          pendingAnswers.isEmpty() ? Long.MAX_VALUE - 1 : pendingAnswers.element().offset();
      settleEvents(maxOffset, write.firstSentNanos - SETTLING_NANOS);
    }
  }

  void addAnswer(Answer answer) {
    pendingAnswers.add(answer);
  }

  /** Returns whether a pending answer has an offset of at most {@code maxOffset}. */
  boolean hasAnswer(long maxOffset) {
    return !pendingAnswers.isEmpty() && pendingAnswers.element().offset() <= maxOffset;
  }

  Answer removeLowestAnswer() {
    return pendingAnswers.remove();
  }

  /** Returns whether a write that was sent by {@code nanos} still has no outcome. */
  boolean hasWriteInFlight(long nanos) {
    collectOutcomes();
    return !inFlight.isEmpty() && inFlight.element().firstSentNanos <= nanos;
  }

  private void collectOutcomes() {
    while (!inFlight.isEmpty() && inFlight.element().hasOutcome) {
      KeyWrite write = inFlight.remove();
      if (!write.rejected) {
        LoggedEvent logged = write.toLoggedEvent();
        unsettled.add(new Completed(write, logged));
        if (!logged.exactOffset()) {
          inexact.put(write, logged);
        }
      }
    }
  }

  /**
   * Returns the answer's wrong values, or nothing if the events that it includes are not known. No
   * event that was sent after {@code lastSendNanos} can be at or below the answer's offset.
   */
  Optional<List<String>> compareAnswer(Answer answer, long lastSendNanos) {
    if (answer.offset() < settledOffset || hasWriteInFlight(lastSendNanos)) {
      return Optional.empty();
    }
    List<LoggedEvent> included = new ArrayList<>();
    if (writeCount >= MIN_SETTLING_COUNT) {
      settleEvents(answer.offset(), Long.MAX_VALUE);
    } else {
      unsettled.stream()
          .map(Completed::logged)
          .filter(event -> event.offset() <= answer.offset())
          .forEach(included::add);
    }
    List<LoggedEvent> ambiguous = new ArrayList<>();
    for (Map.Entry<KeyWrite, LoggedEvent> entry : inexact.entrySet()) {
      if (entry.getKey().firstSentNanos > lastSendNanos) {
        break;
      }
      if (entry.getValue().offset() > answer.offset()) {
        boolean required = entry.getKey().firstAcknowledgedNanos < answer.computeCoveredNanos();
        (required ? included : ambiguous).add(entry.getValue());
      }
      if (ambiguous.size() > MAX_AMBIGUOUS_COUNT) {
        return Optional.empty();
      }
    }
    return Optional.of(findClosestMatch(answer, included, ambiguous));
  }

  /**
   * Folds events in offset order, while they were acknowledged by {@code maxAcknowledgedNanos}.
   * {@code Long.MAX_VALUE} includes those whose offset only a {@code before_write} answer has
   * shown.
   */
  private void settleEvents(long maxOffset, long maxAcknowledgedNanos) {
    List<LoggedEvent> events = new ArrayList<>();
    while (!unsettled.isEmpty()
        && unsettled.element().logged.offset() <= maxOffset
        && unsettled.element().write.firstAcknowledgedNanos <= maxAcknowledgedNanos) {
      Completed next = unsettled.remove();
      events.add(next.logged);
      settledOffset = Math.max(settledOffset, next.logged.offset());
      if (!next.logged.exactOffset()) {
        inexact.remove(next.write);
      }
    }
    if (!events.isEmpty()) {
      oraclesByView.forEach(
          (viewId, oracle) ->
              settledByView
                  .computeIfAbsent(viewId, _ -> oracle.createKeyState())
                  .addEvents(events));
    }
  }

  private List<String> findClosestMatch(
      Answer answer, List<LoggedEvent> included, List<LoggedEvent> ambiguous) {
    ViewOracle.KeyState settled = settledByView.get(answer.view().id());
    if (settled == null) {
      settled = Objects.requireNonNull(oraclesByView.get(answer.view().id())).createKeyState();
    }
    Map<String, @Nullable Object> actual = answer.features().get();
    GeneratedEvent written = answer.written() == null ? null : answer.written().getEvent();
    List<String> closest = settled.findMismatches(included, answer.evaluatedAt(), written, actual);
    for (int subset = 1; subset < 1 << ambiguous.size() && !closest.isEmpty(); subset++) {
      List<LoggedEvent> events = new ArrayList<>(included);
      BitSet.valueOf(new long[] {subset}).stream().forEach(bit -> events.add(ambiguous.get(bit)));
      List<String> mismatches =
          settled.findMismatches(events, answer.evaluatedAt(), written, actual);
      closest = mismatches.size() < closest.size() ? mismatches : closest;
    }
    return closest;
  }
}
