package io.freshpipe.bench.check;

import io.freshpipe.bench.oracle.ViewOracle;
import io.freshpipe.bench.workload.KeySpace;
import io.freshpipe.bench.workload.ViewModel;
import io.freshpipe.bench.workload.Workload;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Compares the answers for sampled keys with the oracle, once the writes in flight have outcomes.
 */
final class ValueChecker {
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private record Pending(
      Answer answer, SampledKey key, long dueNanos, @Nullable KeyWrite blocker) {}

  private final List<Map<Integer, ViewOracle>> oraclesByKeySpace = new ArrayList<>();
  private final List<Map<Integer, SampledKey>> keysByKeySpace = new ArrayList<>();
  private final List<ViewOracle> oracles = new ArrayList<>();
  private final Queue<Pending> pending = new ArrayDeque<>();
  private final Set<String> checkedVersions = new HashSet<>();
  private final Consumer<Violation> violations;
  private long comparedAnswerCount;
  private long comparedValueCount;
  private long undecidedAnswerCount;

  ValueChecker(Workload workload, Consumer<Violation> violations) {
    this.violations = violations;
    for (int id = 0; id < workload.getKeySpaces().size(); id++) {
      oraclesByKeySpace.add(new TreeMap<>());
      keysByKeySpace.add(new HashMap<>());
    }
    for (ViewModel view : workload.getViews()) {
      oracles.add(new ViewOracle(workload, view));
      oraclesByKeySpace.get(view.keySpace().getId()).put(view.id(), oracles.getLast());
    }
  }

  SampledKey getKey(KeySpace keySpace, int keyIndex) {
    return keysByKeySpace
        .get(keySpace.getId())
        .computeIfAbsent(keyIndex, _ -> new SampledKey(oraclesByKeySpace.get(keySpace.getId())));
  }

  void offerAnswer(Answer answer) {
    SampledKey key = getKey(answer.view().keySpace(), answer.keyIndex());
    if (key.offerAnswer(answer)) {
      pending.add(new Pending(answer, key, answer.receivedNanos() + RETRY_NANOS, null));
    }
  }

  /** Compares the answers that are due at {@code nowNanos}. */
  void compareDueAnswers(long nowNanos) {
    while (!pending.isEmpty() && pending.element().dueNanos <= nowNanos) {
      Pending next = pending.remove();
      KeyWrite blocker =
          (next.blocker != null && !next.blocker.isResolved())
              ? next.blocker
              : next.key.findUnresolvedWrite(next.answer);
      if (blocker != null && nowNanos - next.answer.receivedNanos() < MAX_WAIT_NANOS) {
        pending.add(new Pending(next.answer, next.key, nowNanos + RETRY_NANOS, blocker));
      } else {
        compareAnswer(next.answer, next.key);
      }
    }
  }

  private void compareAnswer(Answer answer, SampledKey key) {
    Optional<List<String>> mismatches = key.compareAnswer(answer);
    if (mismatches.isEmpty()) {
      undecidedAnswerCount++;
      return;
    }
    comparedAnswerCount++;
    comparedValueCount += oracles.get(answer.view().id()).getValueCount();
    checkedVersions.add(answer.view().name() + "/" + answer.version());
    if (!mismatches.get().isEmpty()) {
      violations.accept(
          new Violation(
              Violation.Kind.WRONG_VALUE,
              answer.describe() + ": " + String.join("; ", mismatches.get())));
    }
  }

  void exportCounts(Map<String, Long> counts) {
    counts.put("value_checked_answer_count", comparedAnswerCount);
    counts.put("checked_value_count", comparedValueCount);
    counts.put("undecided_answer_count", undecidedAnswerCount);
  }

  Set<String> getCheckedVersions() {
    return Set.copyOf(checkedVersions);
  }
}
