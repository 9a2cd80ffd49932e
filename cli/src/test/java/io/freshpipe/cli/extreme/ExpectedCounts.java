package io.freshpipe.cli.extreme;

import io.freshpipe.client.WriteStatus;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Records how many events each card must have, and may have. It is thread-safe. */
final class ExpectedCounts {
  record Range(long minCount, long maxCount) {}

  final Map<String, Range> rangesByCard = new ConcurrentHashMap<>();
  final Map<String, Long> acknowledgedCountsByInterface = new ConcurrentHashMap<>();

  void recordResult(String interfaceName, Map<String, Object> event, WriteStatus status) {
    boolean isAcknowledged = status == WriteStatus.ACCEPTED || status == WriteStatus.DUPLICATE;
    rangesByCard.merge(
        (String) event.get("card"),
        new Range(isAcknowledged ? 1 : 0, status == WriteStatus.REJECTED ? 0 : 1),
        (first, second) ->
            new Range(first.minCount + second.minCount, first.maxCount + second.maxCount));
    if (isAcknowledged) {
      acknowledgedCountsByInterface.merge(interfaceName, 1L, Long::sum);
    }
  }
}
