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
 *
 * <p>A value is superseded once a newer live value has been displaced from the main section.
 * Without that mark, a backfill row that displaced the newer value could rank below this one.
 */
final class CappedValues extends RowSection {
  private static final int ENTRY_HEAP_BYTES = 56;

  /**
   * One value.
   *
   * @param rank the {@link Updates#computeRank} of the order time, which is even if the value is
   *     superseded
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
  record Entry(long rank, long eventTime, byte[] taggedValue) {
    boolean isSuperseded() {
      return (rank & 1) == 0;
    }
  }

  private final Input input;
  private final Window window;
  private final int limit;
  private final boolean prefersOldest;
  // In log order.
  private List<Entry> entries = new ArrayList<>(0);
  private int prunedCount;
  // The number of leading entries that are known to be superseded.
  private int supersededCount;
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

  /** Returns the {@link #selectEntries entries} before the first superseded one. */
  List<Entry> selectCandidates(long evaluatedAt) {
    if (entries.isEmpty()) {
      return List.of();
    }
    long minEventTime = window.computeMinEventTime(evaluatedAt);
    // Once the order time has left the window, the superseding value may have left it too.
    return selectEntries(evaluatedAt).stream()
        .takeWhile(
            entry -> !entry.isSuperseded() || Updates.extractEventTime(entry.rank()) < minEventTime)
        .toList();
  }

  /** Marks the values up to {@code liveRank} as superseded. Without a window, it removes them. */
  void supersedeEntries(long liveRank) {
    if (window.isUnbounded()) {
      while (!entries.isEmpty() && entries.getFirst().rank() <= liveRank) {
        valueBytes -= entries.removeFirst().taggedValue().length;
      }
      return;
    }
    for (; supersededCount < entries.size(); supersededCount++) {
      Entry entry = entries.get(supersededCount);
      if (entry.rank() > liveRank) {
        return;
      }
      entries.set(
          supersededCount, new Entry(entry.rank() & ~1L, entry.eventTime(), entry.taggedValue()));
    }
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  @Override
  void reset(long newEvictionTime) {
    entries.clear();
    prunedCount = 0;
    supersededCount = 0;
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
    supersededCount = 0;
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
