package io.freshpipe.core.feature;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;

/**
 * The decoded state of some features of a row. An answer at or after the eviction time must not
 * depend on whether, or when, expired entries were removed.
 */
interface RowSection {
  void clear();

  /** Sets the time whose window later calls keep. It decreases only after {@link #clear}. */
  void setEvictionTime(long evictionTime);

  /** Folds an update of the section's stream, in amortized constant or logarithmic time. */
  void addUpdate(Update update);

  void removeExpired();

  void writeTo(ByteWriter output);

  /** Loads what {@link #writeTo} wrote into a cleared section. */
  void readFrom(ByteReader input);

  /** Returns the number of buckets or values, each of which takes at least a byte to encode. */
  int getEntryCount();

  long estimateHeapBytes();
}
