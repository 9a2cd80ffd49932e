package io.freshpipe.bench.check;

import io.freshpipe.bench.workload.StreamModel;
import io.freshpipe.bench.workload.TotalFeature;
import io.freshpipe.bench.workload.Workload;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks bounds against Kafka's acknowledgments, which have no offset in the cluster: each of an
 * answer's totals must count the key's events that were acknowledged more than the bound before the
 * read.
 */
final class CountChecker {
  private final Shard shard;
  private final int streamCount;
  private final List<List<TotalFeature>> totalsByView;

  /** By key space, the acknowledged count of each key and stream over time. */
  private final List<OffsetHistory> histories;

  CountChecker(Workload workload, Shard shard, int ringCapacity) {
    this.shard = shard;
    streamCount = workload.getStreams().size();
    totalsByView =
        workload.getViews().stream().map(view -> TotalFeature.findAll(workload, view)).toList();
    histories =
        workload.getKeySpaces().stream()
            .map(keys -> new OffsetHistory(shard.countKeys(keys) * streamCount, ringCapacity))
            .toList();
  }

  /** Records an event's first acknowledgment. */
  void countAcknowledgment(KeyWrite write, long receivedNanos) {
    OffsetHistory history = histories.get(write.keySpace.getId());
    int index = locateCount(write.keyIndex, write.event.stream());
    history.recordOffset(
        index, receivedNanos, Math.max(0, history.findOffsetAbove(index, 0, Long.MAX_VALUE)) + 1);
  }

  void checkAnswer(Answer answer, Consumer<Violation> violations) {
    Map<String, @Nullable Object> features = answer.features().get();
    for (TotalFeature total : totalsByView.get(answer.view().id())) {
      long actualCount = features.get(total.name()) instanceof Long count ? count : 0;
      long requiredCount =
          histories
              .get(answer.view().keySpace().getId())
              .findOffsetAbove(
                  locateCount(answer.keyIndex(), total.stream()),
                  actualCount,
                  answer.computeCoveredNanos());
      if (requiredCount != OffsetHistory.NONE) {
        violations.accept(
            new Violation(
                Violation.Kind.FALSE_BOUND,
                "%s: %s is %d, but %d events were acknowledged before %.3f s"
                    .formatted(
                        answer.describe(),
                        total.name(),
                        actualCount,
                        requiredCount,
                        answer.computeCoveredNanos() / 1e9)));
      }
    }
  }

  private int locateCount(int keyIndex, StreamModel stream) {
    return shard.toLocalIndex(keyIndex) * streamCount + stream.id();
  }
}
