package io.freshpipe.bench.check;

import io.freshpipe.bench.oracle.LoggedEvent;
import io.freshpipe.bench.oracle.ViewOracle;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The events of one key whose feature values are checked. */
final class SampledKey {
  /** Every subset of the events that an answer may or may not include is tried, up to this many. */
  private static final int MAX_AMBIGUOUS_COUNT = 4;

  private static final int MIN_SETTLING_SIZE = 128;

  /** An event that has been acknowledged for longer than the budget is in every FRESH answer. */
  private static final long SETTLING_NANOS =
      TimeUnit.MILLISECONDS.toNanos(Answer.BUDGET_MILLIS + 100);

  /** A busy key's answers are compared at most once in this time for each recent event. */
  private static final long INTERVAL_NANOS_PER_EVENT = 50_000;

  private final Map<Integer, ViewOracle> oraclesByView;
  private final Map<Integer, ViewOracle.KeyState> settledByView = new HashMap<>();
  private final List<KeyWrite> recent = new ArrayList<>();
  private final List<Answer> pendingAnswers = new ArrayList<>();
  private long settledOffset = OffsetHistory.NONE;
  private int settlingSize = MIN_SETTLING_SIZE;
  private long nextComparisonNanos;

  SampledKey(Map<Integer, ViewOracle> oraclesByView) {
    this.oraclesByView = oraclesByView;
  }

  void addWrite(KeyWrite write) {
    recent.add(write);
    if (recent.size() >= settlingSize) {
      long oldestNeeded = write.firstSentNanos;
      for (Answer answer : pendingAnswers) {
        oldestNeeded = Math.min(oldestNeeded, answer.sentNanos());
      }
      settleEvents(oldestNeeded - SETTLING_NANOS);
      settlingSize = Math.max(MIN_SETTLING_SIZE, recent.size() * 3 / 2);
    }
  }

  private void settleEvents(long beforeNanos) {
    Predicate<KeyWrite> isSettled = write -> write.firstAcknowledgedNanos < beforeNanos;
    List<LoggedEvent> events =
        recent.stream().filter(isSettled).map(KeyWrite::toLoggedEvent).toList();
    recent.removeIf(isSettled);
    for (LoggedEvent event : events) {
      settledOffset = Math.max(settledOffset, event.offset());
    }
    oraclesByView.forEach(
        (viewId, oracle) ->
            settledByView.computeIfAbsent(viewId, _ -> oracle.createKeyState()).addEvents(events));
  }

  /** Returns whether the answer was selected for {@link #compareAnswer}. */
  boolean offerAnswer(Answer answer) {
    if (!answer.latest()
        && recent.size() > MIN_SETTLING_SIZE
        && answer.sentNanos() < nextComparisonNanos) {
      return false;
    }
    nextComparisonNanos = answer.sentNanos() + recent.size() * INTERVAL_NANOS_PER_EVENT;
    pendingAnswers.add(answer);
    return true;
  }

  /** Returns the newest write that the answer may include and that still has no outcome. */
  @Nullable KeyWrite findUnresolvedWrite(Answer answer) {
    for (KeyWrite write : recent.reversed()) {
      if (!write.isResolved() && write.firstSentNanos <= answer.receivedNanos()) {
        return write;
      }
    }
    return null;
  }

  /** Returns the answer's wrong values, or nothing if the events that it includes are not known. */
  Optional<List<String>> compareAnswer(Answer answer) {
    pendingAnswers.remove(answer);
    List<LoggedEvent> included = new ArrayList<>();
    List<LoggedEvent> ambiguous = new ArrayList<>();
    for (KeyWrite write : recent) {
      if (write.offset <= answer.offset()) {
        included.add(write.toLoggedEvent());
      } else if (!write.exactOffset
          && !write.rejected
          && write.firstSentNanos <= answer.receivedNanos()) {
        boolean required = write.firstAcknowledgedNanos < answer.computeCoveredNanos();
        (required ? included : ambiguous).add(write.toLoggedEvent());
      }
    }
    if (answer.offset() < settledOffset || ambiguous.size() > MAX_AMBIGUOUS_COUNT) {
      return Optional.empty();
    }
    return Optional.of(findClosestMatch(answer, included, ambiguous));
  }

  private List<String> findClosestMatch(
      Answer answer, List<LoggedEvent> included, List<LoggedEvent> ambiguous) {
    ViewOracle.KeyState settled = settledByView.get(answer.view().id());
    if (settled == null) {
      settled = Objects.requireNonNull(oraclesByView.get(answer.view().id())).createKeyState();
    }
    Map<String, @Nullable Object> actual = answer.features().get();
    List<String> closest = settled.findMismatches(included, answer.evaluatedAt(), actual);
    for (int subset = 1; subset < 1 << ambiguous.size() && !closest.isEmpty(); subset++) {
      List<LoggedEvent> events = new ArrayList<>(included);
      BitSet.valueOf(new long[] {subset}).stream().forEach(bit -> events.add(ambiguous.get(bit)));
      List<String> mismatches = settled.findMismatches(events, answer.evaluatedAt(), actual);
      closest = mismatches.size() < closest.size() ? mismatches : closest;
    }
    return closest;
  }
}
