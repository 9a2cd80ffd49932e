package io.freshpipe.core.history;

import java.util.HashMap;
import java.util.Map;

/** The lowest event time of each stream among all records added so far. Event loop only. */
public final class OldestEventTimes {
  private final Map<Integer, Long> timesByStreamId = new HashMap<>();

  public void addTime(int streamId, long eventTime) {
    if (!hasEventBefore(streamId, eventTime)) {
      timesByStreamId.put(streamId, eventTime);
    }
  }

  public boolean hasEventBefore(int streamId, long timeMillis) {
    Long oldestTime = timesByStreamId.get(streamId);
    return oldestTime != null && oldestTime < timeMillis;
  }
}
