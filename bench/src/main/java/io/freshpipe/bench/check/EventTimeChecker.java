package io.freshpipe.bench.check;

import io.freshpipe.bench.workload.Workload;
import io.freshpipe.bench.workload.WorkloadFile;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Checks the bound against {@code event_time}, as declared sources promise: an answer includes
 * every event that happened more than its bound before the read, even one that was sent after the
 * read. Answers therefore wait until such events have had time to arrive.
 */
final class EventTimeChecker {
  /** The allowed difference between cluster time and the generator's clock. */
  static final long CLOCK_TOLERANCE_MILLIS = 10;

  static final long DEFERRAL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int MAX_EVENTS_PER_KEY = 1 << 16;

  private final Workload workload;
  private final long originMillis;
  private final Consumer<Violation> violations;
  private final ArrayDeque<Answer> pendingAnswers = new ArrayDeque<>();

  /** For each key, the highest offset up to each event time. Both increase along a map. */
  private final Map<StreamKey, TreeMap<Long, Long>> offsetsByKey = new HashMap<>();

  private long checkedCount;

  private record StreamKey(int streamId, int keySpaceId, int keyIndex) {}

  /** {@code originMillis} is the producers' wall time at instant 0 of the run. */
  EventTimeChecker(Workload workload, long originMillis, Consumer<Violation> violations) {
    this.workload = workload;
    this.originMillis = originMillis;
    this.violations = violations;
  }

  /** Records the exact offset of an ACCEPTED event. */
  void recordWrite(KeyWrite write, long offset) {
    if (!write.event.backfill() && write.keySpace.isSampled(write.keyIndex)) {
      StreamKey key =
          new StreamKey(write.event.stream().id(), write.keySpace.getId(), write.keyIndex);
      addOffset(
          offsetsByKey.computeIfAbsent(key, _ -> new TreeMap<>()), write.event.eventTime(), offset);
    }
  }

  private static void addOffset(NavigableMap<Long, Long> offsets, long eventTime, long offset) {
    Map.Entry<Long, Long> earlier = offsets.floorEntry(eventTime);
    if (earlier == null || earlier.getValue() < offset) {
      offsets.tailMap(eventTime, false).values().removeIf(later -> later <= offset);
      offsets.put(eventTime, offset);
      if (offsets.size() > MAX_EVENTS_PER_KEY) {
        offsets.pollFirstEntry();
      }
    }
  }

  void offerAnswer(Answer answer) {
    pendingAnswers.addLast(answer);
  }

  void checkDueAnswers(long nowNanos) {
    while (!pendingAnswers.isEmpty()
        && pendingAnswers.getFirst().receivedNanos() < nowNanos - DEFERRAL_NANOS) {
      checkAnswer(pendingAnswers.removeFirst());
    }
  }

  long getCheckedCount() {
    return checkedCount;
  }

  private void checkAnswer(Answer answer) {
    checkedCount++;
    long coveredTime =
        originMillis
            + TimeUnit.NANOSECONDS.toMillis(answer.sentNanos())
            - answer.boundMillis()
            - CLOCK_TOLERANCE_MILLIS;
    for (String stream :
        answer.view().spec().features().values().stream()
            .map(WorkloadFile.FeatureSpec::stream)
            .distinct()
            .toList()) {
      TreeMap<Long, Long> offsets =
          offsetsByKey.get(
              new StreamKey(
                  workload.getStream(stream).id(),
                  answer.view().keySpace().getId(),
                  answer.keyIndex()));
      Map.Entry<Long, Long> required = offsets == null ? null : offsets.floorEntry(coveredTime);
      if (required != null && required.getValue() > answer.offset()) {
        violations.accept(
            new Violation(
                Violation.Kind.FALSE_EVENT_TIME_BOUND,
                "%s: it lacks the %s event at offset %d with event_time %d, but its bound covers event_time %d"
                    .formatted(
                        answer.describe(),
                        stream,
                        required.getValue(),
                        required.getKey(),
                        coveredTime)));
      }
    }
  }
}
