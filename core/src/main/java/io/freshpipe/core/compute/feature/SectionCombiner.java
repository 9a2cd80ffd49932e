package io.freshpipe.core.compute.feature;

import java.util.function.Supplier;

/** Reduces the updates of many keys to partial aggregates of one {@link RowSection}. */
interface SectionCombiner {
  /** Called before the runs among the updates from {@code start} to {@code end - 1}. */
  default void prepareUpdates(Updates updates, int start, int end) {}

  /** Adds one key's updates from {@code start} to {@code end - 1}. */
  void addRun(int keyId, Updates updates, int start, int end, SectionScratch scratch);

  /**
   * Moves the key's oldest partial aggregate to {@code section}. Returns false if it has none, in
   * which case the section is not opened.
   */
  boolean movePartial(int keyId, Supplier<RowSection> section, SectionScratch scratch);

  /** Returns the mean time of {@link #movePartial}, relative to that of a bucket of sums. */
  default int getMoveCost() {
    return 1;
  }

  long getHeapBytes();
}
