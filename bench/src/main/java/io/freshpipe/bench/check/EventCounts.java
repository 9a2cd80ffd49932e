package io.freshpipe.bench.check;

import io.freshpipe.bench.workload.Durations;
import io.freshpipe.bench.workload.KeySpace;
import io.freshpipe.bench.workload.ViewModel;
import io.freshpipe.bench.workload.Workload;
import io.freshpipe.bench.workload.WorkloadFile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Counts the events sent and acknowledged for every key, to compare with the final read-back. */
final class EventCounts {
  /** Every event of a run stays within a window of this length. */
  private static final Duration FULL_WINDOW = Duration.ofDays(30);

  private record TotalFeature(String name, int streamId) {}

  private final Shard shard;
  private final int streamCount;
  private long recordCount;

  /** For each key space: for each key and stream, the sent count and the acknowledged count. */
  private final List<int[]> counts = new ArrayList<>();

  private final List<List<TotalFeature>> totalsByView = new ArrayList<>();

  EventCounts(Workload workload, Shard shard) {
    this.shard = shard;
    streamCount = workload.getStreams().size();
    for (KeySpace keySpace : workload.getKeySpaces()) {
      counts.add(new int[Math.multiplyExact(shard.countKeys(keySpace), 2 * streamCount)]);
    }
    for (ViewModel view : workload.getViews()) {
      totalsByView.add(
          view.spec().features().entrySet().stream()
              .filter(feature -> countsAllEvents(feature.getValue()))
              .map(
                  f -> new TotalFeature(f.getKey(), workload.getStream(f.getValue().stream()).id()))
              .toList());
      if (totalsByView.getLast().isEmpty()) {
        throw new IllegalArgumentException(
            "view "
                + view.name()
                + " needs a count feature with a 30d window and no where or value, for the read-back");
      }
    }
  }

  private static boolean countsAllEvents(WorkloadFile.FeatureSpec spec) {
    return spec.function().equals("count")
        && spec.where() == null
        && spec.value() == null
        && spec.window() != null
        && Durations.parse(spec.window()).compareTo(FULL_WINDOW) >= 0;
  }

  void countSent(KeyWrite write) {
    incrementCount(write, 0);
  }

  void countAcknowledged(KeyWrite write) {
    incrementCount(write, 1);
    recordCount++;
  }

  /** Returns the acknowledged records: one for each key of each event. */
  long getRecordCount() {
    return recordCount;
  }

  private void incrementCount(KeyWrite write, int column) {
    counts
        .get(write.keySpace.getId())[
        locateCounts(write.keyIndex, write.event.stream().id()) + column]++;
  }

  private int locateCounts(int keyIndex, int streamId) {
    return 2 * (shard.toLocalIndex(keyIndex) * streamCount + streamId);
  }

  /** Checks a {@code latest} answer that was requested after the last write ended. */
  void checkTotals(Answer answer, Consumer<Violation> violations) {
    int[] keyCounts = counts.get(answer.view().keySpace().getId());
    Map<String, @Nullable Object> features = answer.features().get();
    for (TotalFeature total : totalsByView.get(answer.view().id())) {
      int position = locateCounts(answer.keyIndex(), total.streamId);
      int sentCount = keyCounts[position];
      int acknowledgedCount = keyCounts[position + 1];
      long actual = features.get(total.name) instanceof Long count ? count : -1;
      if (actual < acknowledgedCount || actual > sentCount) {
        violations.accept(
            new Violation(
                actual > sentCount ? Violation.Kind.DOUBLE_COUNT : Violation.Kind.LOST_WRITE,
                "%s: %s is %d, but %d events were sent and %d acknowledged"
                    .formatted(
                        answer.describe(), total.name, actual, sentCount, acknowledgedCount)));
      }
    }
  }
}
