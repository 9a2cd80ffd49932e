package io.freshpipe.core.feature;

import io.freshpipe.core.expression.Value;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;

/**
 * The values of a {@code first}, {@code last} or {@code last_n} whose order time is capped by their
 * source time. An answer merges them with the feature's main section.
 *
 * <p>Source times never decrease, so capped values arrive in their order, and precede any other
 * value of the same rank. They leave the window by event time, so a value is removed only when
 * {@code limit} preferred ones stay in the window at least as long.
 */
final class CappedValues extends RowSection {
  private static final int ENTRY_HEAP_BYTES = 56;

  /**
   * One value.
   *
   * @param rank the {@link Updates#computeRank} of the order time
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
  record Entry(long rank, long eventTime, byte[] taggedValue) {}

  private final Input input;
  private final Window window;
  private final int limit;
  private final boolean prefersOldest;
  // In log order.
  private List<Entry> entries = new ArrayList<>(0);
  private int prunedCount;
  private long valueBytes;
  private long evictionTime;

  CappedValues(Input input, Window window, int limit, boolean prefersOldest) {
    this.input = input;
    this.window = window;
    this.limit = limit;
    this.prefersOldest = prefersOldest;
  }

  /** Returns the values in the window at {@code evaluatedAt}, the preferred one first. */
  List<Entry> selectEntries(long evaluatedAt) {
    if (entries.isEmpty()) {
      return List.of();
    }
    long minEventTime = window.computeMinEventTime(evaluatedAt);
    return (prefersOldest ? entries : entries.reversed())
        .stream().filter(entry -> entry.eventTime() >= minEventTime).toList();
  }

  @Override
  void reset(long newEvictionTime) {
    entries.clear();
    prunedCount = 0;
    valueBytes = 0;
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
      if (extension != null && extension.isOrderTimeCapped && updates.hasValueOrNull(input, i)) {
        Value value = new Value();
        updates.loadValue(input, i, value);
        ByteWriter tagged = new ByteWriter(Long.BYTES + 1);
        ValueCodec.writeTagged(input.type(), value, tagged);
        long eventTime = Updates.extractEventTime(updates.ranks[i]);
        long rank = Updates.computeRank(eventTime - extension.skewMillis, false);
        addEntry(new Entry(rank, eventTime, tagged.toByteArray()));
        if (entries.size() > 2 * Math.max(limit, prunedCount)) {
          removeExpired(scratch);
        }
      }
    }
  }

  @Override
  long removeExpired(SectionScratch scratch) {
    if (entries.isEmpty()) {
      return 0;
    }
    // The highest buckets of the entries that are preferred to the current one.
    PriorityQueue<Long> buckets = new PriorityQueue<>();
    List<Entry> keptEntries = new ArrayList<>();
    for (Entry entry : selectEntries(evictionTime)) {
      long bucket = window.isUnbounded() ? 0 : window.computeBucket(entry.eventTime());
      if (buckets.size() < limit || bucket > buckets.element()) {
        keptEntries.add(entry);
        buckets.add(bucket);
      }
      if (buckets.size() > limit) {
        buckets.remove();
      }
    }
    entries = new ArrayList<>(prefersOldest ? keptEntries : keptEntries.reversed());
    prunedCount = entries.size();
    valueBytes = entries.stream().mapToLong(entry -> entry.taggedValue().length).sum();
    return valueBytes;
  }

  @Override
  void writeTo(ByteWriter output, SectionScratch scratch) {
    for (Entry entry : entries) {
      output.writeVarLong(entry.rank());
      output.writeVarLong(entry.eventTime() - Updates.extractEventTime(entry.rank()));
      output.writeBytes(entry.taggedValue());
    }
  }

  @Override
  void readFrom(ByteReader source) {
    while (source.hasRemaining()) {
      long rank = source.readVarLong();
      addEntry(
          new Entry(
              rank, Updates.extractEventTime(rank) + source.readVarLong(), source.readBytes()));
    }
    prunedCount = entries.size();
  }

  @Override
  long estimateHeapBytes() {
    return (long) ENTRY_HEAP_BYTES * entries.size() + valueBytes;
  }

  private void addEntry(Entry entry) {
    entries.add(entry);
    valueBytes += entry.taggedValue().length;
  }
}
