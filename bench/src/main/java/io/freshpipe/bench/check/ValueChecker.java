package io.freshpipe.bench.check;

import io.freshpipe.bench.oracle.ViewOracle;
import io.freshpipe.bench.workload.KeySpace;
import io.freshpipe.bench.workload.ViewModel;
import io.freshpipe.bench.workload.Workload;
import java.util.ArrayDeque;
import java.util.ArrayList;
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
 * Compares the answers for sampled keys with the oracle, once no answer with a lower offset can
 * arrive.
 */
final class ValueChecker {

  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(30);

  private record Pending(SampledKey key, long offset, long receivedNanos, long dueNanos) {}

  private final List<Map<Integer, ViewOracle>> oraclesByKeySpace = new ArrayList<>();
  private final List<@Nullable SampledKey[]> keysByKeySpace = new ArrayList<>();
  private final List<ViewOracle> oracles = new ArrayList<>();
  private final Queue<Pending> pending = new ArrayDeque<>();
  private final Set<String> checkedVersions = new HashSet<>();
  private final Consumer<Violation> violations;
  private long comparedAnswerCount;
  private long comparedValueCount;
  private long undecidedAnswerCount;
  private long incompleteAnswerCount;

  ValueChecker(Workload workload, Consumer<Violation> violations) {
    this.violations = violations;
    for (KeySpace keySpace : workload.getKeySpaces()) {
      oraclesByKeySpace.add(new TreeMap<>());
      keysByKeySpace.add(new SampledKey[keySpace.toSampleIndex(keySpace.getSize()) + 1]);
    }
    for (ViewModel view : workload.getViews()) {
      oracles.add(new ViewOracle(workload, view));
      oraclesByKeySpace.get(view.keySpace().getId()).put(view.id(), oracles.getLast());
    }
  }

  SampledKey getKey(KeySpace keySpace, int keyIndex) {
    @Nullable SampledKey[] keys = keysByKeySpace.get(keySpace.getId());
    int sampleIndex = keySpace.toSampleIndex(keyIndex);
    SampledKey key = keys[sampleIndex];
    if (key == null) {
      key = new SampledKey(oraclesByKeySpace.get(keySpace.getId()));
      keys[sampleIndex] = key;
    }
    return key;
  }

  void offerAnswer(Answer answer) {
    SampledKey key = getKey(answer.view().keySpace(), answer.keyIndex());
    key.addAnswer(answer);
    pending.add(
        new Pending(
            key,
            answer.offset(),
            answer.receivedNanos(),
            answer.receivedNanos() + SampledKey.SETTLING_NANOS));
  }

  /** Compares the answers that are due at {@code nowNanos}. */
  void compareDueAnswers(long nowNanos) {
    while (!pending.isEmpty() && pending.element().dueNanos <= nowNanos) {
      Pending next = pending.remove();
      if (!next.key.hasAnswer(next.offset)) {
        continue;
      }
      if (nowNanos - next.receivedNanos < MAX_WAIT_NANOS
          && next.key.hasWriteInFlight(next.receivedNanos)) {
        pending.add(
            new Pending(
                next.key, next.offset, next.receivedNanos, nowNanos + SampledKey.SETTLING_NANOS));
        continue;
      }
      while (next.key.hasAnswer(next.offset)) {
        Answer answer = next.key.removeLowestAnswer();
        recordComparison(
            answer,
            next.key.compareAnswer(answer, Math.min(next.receivedNanos, answer.receivedNanos())));
      }
    }
  }

  private void recordComparison(Answer answer, Optional<List<String>> mismatches) {
    if (mismatches.isEmpty()) {
      undecidedAnswerCount++;
      return;
    }
    comparedAnswerCount++;
    if (answer.features().get().containsKey(ViewOracle.INCOMPLETE_FEATURES)) {
      incompleteAnswerCount++;
    }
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
    counts.put("incomplete_answer_count", incompleteAnswerCount);
  }

  Set<String> getCheckedVersions() {
    return Set.copyOf(checkedVersions);
  }
}
