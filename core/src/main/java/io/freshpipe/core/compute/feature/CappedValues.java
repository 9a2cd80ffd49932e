package io.freshpipe.core.compute.feature;

import io.freshpipe.core.compute.expression.Value;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;

/**
 * The values of a {@code first}, {@code last} or {@code last_n} whose order time is capped by their
 * log append time. An answer merges them with the feature's main section.
 *
 * <p>Capped values arrive in their order, except for a rekey's copies, and precede any other value
 * of the same rank, so {@link OrderTies} adds the earlier ones of that rank here. They leave the
 * window by event time, so a value is removed only when {@code limit} preferred ones stay in the
 * window at least as long.
 *
 * <p>The section also keeps the rank of the newest live value that was displaced from the main
 * section. Otherwise the backfill row that displaced it could rank below an older capped value. In
 * the encoding, that rank is a suffix of the first value, which an earlier release ignores. Under
 * an added key, the capped value can arrive after the displacement. The rank is then kept without
 * one too, and is encoded before the values.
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

  /** Precedes the displaced rank of an added key. A value's rank is odd. */
  private static final long DISPLACED_RANK_MARKER = 0;

  private final Input input;
  private final Window window;
  private final int limit;
  private final boolean prefersOldest;
  private final boolean isAddedKey;
  // By rank, and then in log order.
  private List<Entry> entries = new ArrayList<>(0);
  private int prunedCount;
  private long valueBytes;
  private long evictionTime;
  private long displacedLiveRank = RecentValues.NO_RANK;

  CappedValues(Input input, Window window, int limit, boolean prefersOldest, boolean isAddedKey) {
    this.input = input;
    this.window = window;
    this.limit = limit;
    this.prefersOldest = prefersOldest;
    this.isAddedKey = isAddedKey;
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

  /** Returns the displaced live rank if it is in the window, or {@link RecentValues#NO_RANK}. */
  long getDisplacedLiveRank(long evaluatedAt) {
    return entries.isEmpty()
            || Updates.extractEventTime(displacedLiveRank) < window.computeMinEventTime(evaluatedAt)
        ? RecentValues.NO_RANK
        : displacedLiveRank;
  }

  /** Without a window, no answer can have the values up to {@code rank}, so they are removed. */
  void recordDisplacedLiveRank(long rank) {
    while (window.isUnbounded() && hasEntryUpTo(rank)) {
      valueBytes -= entries.removeFirst().taggedValue().length;
    }
    displacedLiveRank = Math.max(displacedLiveRank, rank);
  }

  /**
   * Replaces a displaced live rank that equals {@code rank} by an entry, so that later values of
   * that rank follow it. No answer has the entry's null, since the values that displaced it are
   * newer and stay in the window as long.
   */
  void convertDisplacedRank(long rank) {
    if (displacedLiveRank == rank) {
      displacedLiveRank = RecentValues.NO_RANK;
      Value value = new Value();
      value.setNull();
      addValue(rank, Updates.extractEventTime(rank), value);
    }
  }

  /** Adds a value after all others of its rank. */
  void addValue(long rank, long eventTime, Value value) {
    ByteWriter tagged = new ByteWriter(Long.BYTES + 1);
    ValueCodec.writeTagged(input.type(), value, tagged);
    addEntry(new Entry(rank, eventTime, tagged.toByteArray()));
  }

  boolean isEmpty() {
    return entries.isEmpty() && !hasSeparateRank();
  }

  boolean isAddedKey() {
    return isAddedKey;
  }

  @Override
  void reset(long newEvictionTime) {
    entries.clear();
    prunedCount = 0;
    displacedLiveRank = RecentValues.NO_RANK;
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
        addValue(updates.computeOrderRank(i), Updates.extractEventTime(updates.ranks[i]), value);
        if (entries.size() > 2 * Math.max(limit, prunedCount)) {
          removeExpired(scratch);
        }
      }
    }
  }

  @Override
  long removeExpired(SectionScratch scratch) {
    if (hasSeparateRank()
        && Updates.extractEventTime(displacedLiveRank) < window.computeMinEventTime(evictionTime)) {
      displacedLiveRank = RecentValues.NO_RANK;
    }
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
    if (hasSeparateRank()) {
      output.writeVarLong(DISPLACED_RANK_MARKER);
      output.writeVarLong(displacedLiveRank);
    }
    for (int i = 0; i < entries.size(); i++) {
      Entry entry = entries.get(i);
      output.writeVarLong(entry.rank());
      output.writeVarLong(entry.eventTime() - Updates.extractEventTime(entry.rank()));
      output.writeBytes(
          i == 0 && hasEntryUpTo(displacedLiveRank)
              ? appendDisplacedRank(entry.taggedValue())
              : entry.taggedValue());
    }
  }

  @Override
  void readFrom(ByteReader source) {
    while (source.hasRemaining()) {
      long rank = source.readVarLong();
      if (rank == DISPLACED_RANK_MARKER) {
        displacedLiveRank = source.readVarLong();
        continue;
      }
      long eventTime = Updates.extractEventTime(rank) + source.readVarLong();
      byte[] bytes = source.readBytes();
      addEntry(new Entry(rank, eventTime, entries.isEmpty() ? takeDisplacedRank(bytes) : bytes));
    }
    prunedCount = entries.size();
  }

  @Override
  long estimateHeapBytes() {
    return (long) ENTRY_HEAP_BYTES * entries.size() + valueBytes;
  }

  private boolean hasSeparateRank() {
    return isAddedKey && displacedLiveRank != RecentValues.NO_RANK;
  }

  private boolean hasEntryUpTo(long rank) {
    return !entries.isEmpty() && entries.getFirst().rank() <= rank;
  }

  private byte[] appendDisplacedRank(byte[] taggedValue) {
    ByteWriter writer = new ByteWriter();
    writer.writeRaw(taggedValue, 0, taggedValue.length);
    writer.writeVarLong(displacedLiveRank);
    return writer.toByteArray();
  }

  /** Loads the suffix of {@link #appendDisplacedRank}, if any, and returns the value before it. */
  private byte[] takeDisplacedRank(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    new Value().readTagged(reader);
    if (!reader.hasRemaining()) {
      return bytes;
    }
    byte[] taggedValue = Arrays.copyOf(bytes, reader.getPosition());
    displacedLiveRank = reader.readVarLong();
    return taggedValue;
  }

  private void addEntry(Entry entry) {
    int index = entries.size();
    while (index > 0 && entries.get(index - 1).rank() > entry.rank()) {
      index--;
    }
    entries.add(index, entry);
    valueBytes += entry.taggedValue().length;
  }
}
