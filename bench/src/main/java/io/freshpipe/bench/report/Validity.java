package io.freshpipe.bench.report;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Decides whether a run carried its whole load, without which its latencies are too low. */
public final class Validity {
  public static final String REPLAY_MULTIPLE = "replay_multiple";
  public static final String REQUIRED_REPLAY_MULTIPLE = "required_replay_multiple";
  public static final String UNPROMOTED_VIEWS = "unpromoted_views";
  static final String DUE_COUNT = "due_event_count";
  static final String ARRIVED_COUNT = "arrived_acknowledgment_count";

  /** Allows for the writes that are in flight at the end of the measured time. */
  private static final double MIN_ARRIVED_SHARE = 0.99;

  private Validity() {}

  static List<String> findInvalidReasons(RunResult result) {
    List<String> reasons = new ArrayList<>();
    if (result.getViolationCount() > 0) {
      reasons.add("the checker found " + result.getViolationCount() + " violations");
    }
    long dueCount = result.counts().getOrDefault(DUE_COUNT, 0L);
    long arrivedCount = result.counts().getOrDefault(ARRIVED_COUNT, 0L);
    if (arrivedCount < dueCount * MIN_ARRIVED_SHARE) {
      reasons.add(arrivedCount + " acknowledgments arrived while " + dueCount + " events were due");
    }
    if (result.facts().get(REQUIRED_REPLAY_MULTIPLE) instanceof Double required
        && result.facts().get(REPLAY_MULTIPLE) instanceof Double actual
        && actual < required) {
      reasons.add(
          String.format(
              Locale.ROOT, "the slowest replay reached %.2fx, expected %.2fx", actual, required));
    }
    if (result.facts().get(UNPROMOTED_VIEWS) instanceof List<?> views && !views.isEmpty()) {
      reasons.add("no version of " + views + " was promoted");
    }
    return reasons;
  }
}
