package io.freshpipe.core.compute.feature;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The decoded state of some features of a row. An answer at or after the eviction time must not
 * depend on whether, or when, expired entries were removed.
 */
abstract class RowSection {
  /** Empties the section, after which the eviction time may be any value. */
  abstract void reset(long evictionTime);

  /** Raises the time whose window later calls keep. */
  abstract void setEvictionTime(long evictionTime);

  /**
   * Folds the updates from {@code start} to {@code end - 1}, each in amortized constant or
   * logarithmic time.
   */
  abstract void addUpdates(Updates updates, int start, int end, SectionScratch scratch);

  /**
   * Removes expired entries, and returns the cost of loading the encoding, in bytes. That can
   * exceed its size, since a bucket that equals its neighbors takes no space.
   */
  abstract long removeExpired(SectionScratch scratch);

  /** Writes the encoding, which has no bytes if the section is empty. */
  abstract void writeTo(ByteWriter output, SectionScratch scratch);

  /** Loads all of {@code input}, which {@link #writeTo} wrote, into an empty section. */
  abstract void readFrom(ByteReader input);

  /** Returns a new combiner for sections like this one, or null if they need each update. */
  @Nullable SectionCombiner createCombiner(long evictionTime) {
    return null;
  }

  /** Returns a value whose loads bring the newest entries into the CPU's cache. */
  long prefetchEntries() {
    return 0;
  }

  /** Frees what only later updates or loads would use, in a row that stays decoded. */
  void releaseSpareMemory() {}

  /** Returns how much more than other sections' an update can add to its heap. */
  int getExtraGrowthBytes() {
    return 0;
  }

  abstract long estimateHeapBytes();
}
