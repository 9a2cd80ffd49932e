package io.freshpipe.core.feature;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A section with one state for each bucket of one input. A state depends only on its bucket's
 * updates in log order, and so not on batches, merges or evictions.
 */
abstract class BucketedSection<S> extends RowSection {
  private static final int MAP_ENTRY_BYTES = 64;
  private static final int HEAP_BYTES_PER_ENCODED_BYTE = 16;

  final Input input;
  final Window window;
  final NavigableMap<Long, S> statesByBucket = new TreeMap<>();
  private long firstBucket;
  private long stateBytes;

  BucketedSection(Input input, Window window) {
    this.input = input;
    this.window = window;
  }

  abstract S createState();

  abstract void addUpdate(long bucket, S state, Updates updates, int index);

  abstract void writeState(S state, ByteWriter output);

  abstract void readState(S state, ByteReader source);

  abstract long estimateStateBytes(S state);

  /** Called after an expired bucket is removed. */
  void handleRemoval(long bucket, S state) {}

  @Override
  void reset(long evictionTime) {
    statesByBucket.clear();
    stateBytes = 0;
    setEvictionTime(evictionTime);
  }

  @Override
  final void setEvictionTime(long evictionTime) {
    firstBucket = window.computeFirstBucket(evictionTime);
    while (!statesByBucket.isEmpty() && statesByBucket.firstKey() < firstBucket) {
      Map.Entry<Long, S> oldest = statesByBucket.pollFirstEntry();
      stateBytes -= estimateStateBytes(oldest.getValue());
      handleRemoval(oldest.getKey(), oldest.getValue());
    }
  }

  @Override
  final void addUpdates(Updates updates, int start, int end, SectionScratch scratch) {
    S state = null;
    long stateBucket = 0;
    for (int i = start; i < end; i++) {
      long bucket = window.computeBucket(Updates.extractEventTime(updates.ranks[i]));
      if (updates.presence[input.index()][i] == 0 || bucket < firstBucket) {
        continue;
      }
      if (state == null || bucket != stateBucket) {
        stateBucket = bucket;
        state = statesByBucket.get(bucket);
        if (state == null) {
          state = createState();
          putState(bucket, state);
        }
      }
      stateBytes -= estimateStateBytes(state);
      addUpdate(bucket, state, updates, i);
      stateBytes += estimateStateBytes(state);
    }
  }

  @Override
  final long removeExpired(SectionScratch scratch) {
    return stateBytes / HEAP_BYTES_PER_ENCODED_BYTE;
  }

  /** Writes each bucket's difference from the previous one, and its state. */
  @Override
  final void writeTo(ByteWriter output, SectionScratch scratch) {
    long previousBucket = 0;
    for (Map.Entry<Long, S> entry : statesByBucket.entrySet()) {
      output.writeSignedVarLong(entry.getKey() - previousBucket);
      writeState(entry.getValue(), output);
      previousBucket = entry.getKey();
    }
  }

  @Override
  final void readFrom(ByteReader source) {
    long bucket = 0;
    while (source.hasRemaining()) {
      bucket += source.readSignedVarLong();
      S state = createState();
      readState(state, source);
      if (bucket >= firstBucket) {
        putState(bucket, state);
      }
    }
  }

  @Override
  long estimateHeapBytes() {
    return stateBytes + (long) statesByBucket.size() * MAP_ENTRY_BYTES;
  }

  @Override
  final int getExtraGrowthBytes() {
    return MAP_ENTRY_BYTES + (int) estimateStateBytes(createState());
  }

  private void putState(long bucket, S state) {
    statesByBucket.put(bucket, state);
    stateBytes += estimateStateBytes(state);
  }
}
