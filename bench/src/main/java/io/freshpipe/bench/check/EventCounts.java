package io.freshpipe.bench.check;

import io.freshpipe.bench.workload.KeySpace;
import io.freshpipe.bench.workload.SeededCounts;
import io.freshpipe.bench.workload.TotalFeature;
import io.freshpipe.bench.workload.ViewModel;
import io.freshpipe.bench.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Counts the events sent and acknowledged for every key, to compare with the final read-back. */
final class EventCounts {
  /** The read-back's answers are never further out of order than this, by {@code evaluated_at}. */
  private static final long MAX_REORDERING_MILLIS = 10_000;

  private static final int SENT_COLUMN = 0;
  private static final int ACKNOWLEDGED_COLUMN = 1;

  private final Shard shard;
  private final int streamCount;
  private final Duration window;
  private final boolean expiresEvents;
  private long recordCount;
  private @Nullable SeededCounts seededCounts;

  /** For each key space: for each key and stream, the sent count and the acknowledged count. */
  private final List<int[]> counts = new ArrayList<>();

  /** For each key space and column: the indexes in {@code counts} to decrement, by bucket. */
  private final List<NavigableMap<Long, IntStream.Builder>> expirations = new ArrayList<>();

  private final List<List<TotalFeature>> totalsByView = new ArrayList<>();

  EventCounts(Workload workload, Shard shard) {
    this.shard = shard;
    streamCount = workload.getStreams().size();
    window = workload.getFile().load().computeHistoryLength();
    expiresEvents = workload.getFile().load().expiryWindow() != null;
    for (KeySpace keySpace : workload.getKeySpaces()) {
      expirations.add(new TreeMap<>());
      expirations.add(new TreeMap<>());
      counts.add(new int[Math.multiplyExact(shard.countKeys(keySpace), 2 * streamCount)]);
    }
    for (ViewModel view : workload.getViews()) {
      totalsByView.add(TotalFeature.findAll(workload, view));
    }
  }

  void setSeededCounts(SeededCounts seededCounts) {
    this.seededCounts = seededCounts;
  }

  void countSent(KeyWrite write) {
    incrementCount(write, SENT_COLUMN);
  }

  void countAcknowledged(KeyWrite write) {
    incrementCount(write, ACKNOWLEDGED_COLUMN);
    recordCount++;
  }

  /** Returns the acknowledged records: one for each key of each event. */
  long getRecordCount() {
    return recordCount;
  }

  private void incrementCount(KeyWrite write, int column) {
    int keySpaceId = write.keySpace.getId();
    int index = locateCounts(write.keyIndex, write.event.stream().id()) + column;
    counts.get(keySpaceId)[index]++;
    if (expiresEvents) {
      expirations
          .get(2 * keySpaceId + column)
          .computeIfAbsent(computeBucket(write.event.eventTime()), _ -> IntStream.builder())
          .add(index);
      expireCounts(keySpaceId, write.event.eventTime());
    }
  }

  /**
   * Removes the events that are outside the window at {@code nowMillis} from the lower limits, and
   * those that no later answer can include from the upper limits.
   */
  private void expireCounts(int keySpaceId, long nowMillis) {
    int[] keyCounts = counts.get(keySpaceId);
    for (int column = SENT_COLUMN; column <= ACKNOWLEDGED_COLUMN; column++) {
      long timeMillis = column == SENT_COLUMN ? nowMillis - MAX_REORDERING_MILLIS : nowMillis;
      long firstBucket = computeBucket(timeMillis - window.toMillis() + 1);
      NavigableMap<Long, IntStream.Builder> buckets = expirations.get(2 * keySpaceId + column);
      while (!buckets.isEmpty() && buckets.firstKey() < firstBucket) {
        buckets.pollFirstEntry().getValue().build().forEach(index -> keyCounts[index]--);
      }
    }
  }

  private long computeBucket(long timeMillis) {
    return TotalFeature.computeBucketStart(window, timeMillis);
  }

  private int locateCounts(int keyIndex, int streamId) {
    return 2 * (shard.toLocalIndex(keyIndex) * streamCount + streamId);
  }

  /** Checks a {@code latest} answer that was requested after the last write ended. */
  void checkTotals(Answer answer, Consumer<Violation> violations) {
    expireCounts(answer.view().keySpace().getId(), answer.evaluatedAt());
    int[] keyCounts = counts.get(answer.view().keySpace().getId());
    Map<String, @Nullable Object> features = answer.features().get();
    for (TotalFeature total : totalsByView.get(answer.view().id())) {
      int position = locateCounts(answer.keyIndex(), total.stream().id());
      long seededCount =
          seededCounts == null
              ? 0
              : seededCounts.countEvents(
                  answer.view(),
                  answer.keyIndex(),
                  answer.version(),
                  total.stream().name(),
                  total.computeWindowStart(answer.evaluatedAt()));
      long sentCount = seededCount + keyCounts[position + SENT_COLUMN];
      long acknowledgedCount = seededCount + keyCounts[position + ACKNOWLEDGED_COLUMN];
      long actual = features.get(total.name()) instanceof Long count ? count : -1;
      if (actual < acknowledgedCount || actual > sentCount) {
        violations.accept(
            new Violation(
                actual > sentCount ? Violation.Kind.DOUBLE_COUNT : Violation.Kind.LOST_WRITE,
                "%s: %s is %d, but %d events were sent and %d acknowledged"
                    .formatted(
                        answer.describe(), total.name(), actual, sentCount, acknowledgedCount)));
      }
    }
  }
}
