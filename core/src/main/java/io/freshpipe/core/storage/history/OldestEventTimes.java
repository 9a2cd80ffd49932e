package io.freshpipe.core.storage.history;

import java.util.Arrays;

/** The lowest event time of each stream among all records added so far. Event loop only. */
public final class OldestEventTimes {
  // Pairs of a stream id and its time. Every appended record comes here, and a map of boxed values
  // would miss the cache three times.
  private long[] entries = {};

  public void addTime(int streamId, long eventTime) {
    int index = findIndex(streamId);
    if (index == entries.length) {
      entries = Arrays.copyOf(entries, index + 2);
      entries[index] = streamId;
      entries[index + 1] = eventTime;
    }
    entries[index + 1] = Math.min(entries[index + 1], eventTime);
  }

  public boolean hasEventBefore(int streamId, long timeMillis) {
    int index = findIndex(streamId);
    return index < entries.length && entries[index + 1] < timeMillis;
  }

  private int findIndex(int streamId) {
    int index = 0;
    while (index < entries.length && entries[index] != streamId) {
      index += 2;
    }
    return index;
  }
}
