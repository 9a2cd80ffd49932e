package io.freshpipe.core.compute.feature;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.Map;
import java.util.TreeMap;

/** For each input of one stream, the highest event time at which its evaluation failed. */
final class FailureTimes extends RowSection {
  private static final int ENTRY_HEAP_BYTES = 80;

  private final Input[] inputs;
  private final Map<Integer, Long> timesByInputIndex = new TreeMap<>();
  private long evictionTime;

  FailureTimes(Input[] inputs) {
    this.inputs = inputs;
  }

  /** Returns whether an event at or after {@code minEventTime} failed for {@code input}. */
  boolean hasFailure(Input input, long minEventTime) {
    Long time = timesByInputIndex.get(input.index());
    return time != null && time >= minEventTime;
  }

  @Override
  void reset(long newEvictionTime) {
    timesByInputIndex.clear();
    evictionTime = newEvictionTime;
  }

  @Override
  void setEvictionTime(long newEvictionTime) {
    evictionTime = newEvictionTime;
  }

  @Override
  void addUpdates(Updates updates, int start, int end, SectionScratch scratch) {
    for (int i = start; i < end; i++) {
      UpdateExtension extension = updates.extensions[i];
      if (extension != null) {
        long eventTime = Updates.extractEventTime(updates.ranks[i]);
        extension.failedInputs.stream()
            .forEach(inputIndex -> timesByInputIndex.merge(inputIndex, eventTime, Math::max));
      }
    }
  }

  @Override
  long removeExpired(SectionScratch scratch) {
    timesByInputIndex
        .entrySet()
        .removeIf(
            entry ->
                Window.computeAge(entry.getValue(), evictionTime)
                    > inputs[entry.getKey()].maxAge());
    return (long) Long.BYTES * timesByInputIndex.size();
  }

  @Override
  void writeTo(ByteWriter output, SectionScratch scratch) {
    timesByInputIndex.forEach(
        (inputIndex, eventTime) -> {
          output.writeVarLong(inputIndex);
          output.writeSignedVarLong(eventTime);
        });
  }

  @Override
  void readFrom(ByteReader input) {
    while (input.hasRemaining()) {
      timesByInputIndex.put(input.readVarInt(), input.readSignedVarLong());
    }
  }

  @Override
  long estimateHeapBytes() {
    return (long) ENTRY_HEAP_BYTES * timesByInputIndex.size();
  }
}
