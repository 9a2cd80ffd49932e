package io.freshpipe.core.log.write;

import io.freshpipe.protocol.catalog.ErasedEvents;
import io.freshpipe.protocol.catalog.ResendFilter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Divides a partition's erased ids into the parts that one report and one metadata delta take. */
final class ErasedIdPages {
  /** A page has about 2 MB. */
  static final int MAX_PAGE_ID_COUNT = 100_000;

  /** Keeps the metadata well below the limit of a peer frame, which must hold all of it. */
  static final int MAX_FILTER_ID_COUNT = 4_000_000;

  /** The next ids to add. {@code omittedCount} is 0 unless no further page can follow. */
  record Page(List<ErasedEvents> events, boolean isLast, long omittedCount) {
    static final Page NONE = new Page(List.of(), false, 0);
  }

  private ErasedIdPages() {}

  /**
   * Returns the first of {@code events} that {@code filter} lacks. Short lists come first, so that
   * a busy key costs no other key its ids.
   */
  static Page selectPage(List<ErasedEvents> events, ResendFilter filter) {
    List<ErasedEvents> missing = new ArrayList<>(filter.selectMissingEvents(events));
    missing.sort(Comparator.comparingInt(erased -> erased.idHashes().size()));
    long excessCount = countIds(missing) - MAX_PAGE_ID_COUNT;
    if (excessCount <= 0) {
      return new Page(missing, true, 0);
    }
    List<ErasedEvents> page = new ArrayList<>();
    int remainingCount = MAX_PAGE_ID_COUNT;
    for (ErasedEvents erased : missing) {
      page.add(erased.limitIds(remainingCount));
      remainingCount -= page.getLast().idHashes().size();
    }
    boolean isLast = countIds(filter.entries()) + MAX_PAGE_ID_COUNT >= MAX_FILTER_ID_COUNT;
    return new Page(page, isLast, isLast ? excessCount : 0);
  }

  static long countIds(List<ErasedEvents> events) {
    return events.stream().mapToLong(erased -> erased.idHashes().size()).sum();
  }
}
