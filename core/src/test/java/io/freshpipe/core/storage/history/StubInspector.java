package io.freshpipe.core.storage.history;

import io.freshpipe.core.base.runtime.FileStore;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Tells the stubs on a simulated disk from whole segments. */
public final class StubInspector {
  private StubInspector() {}

  /** Returns how many offsets of a partition have their records only in the store. */
  public static long countEvictedOffsets(FileStore files, int partition) {
    try {
      return OfflineHistory.listRanges(files, partition).stream()
          .filter(range -> range.getSegment().isStub())
          .mapToLong(range -> range.getLastOffset() - range.getFirstOffset() + 1)
          .sum();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
