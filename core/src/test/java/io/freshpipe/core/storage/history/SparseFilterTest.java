package io.freshpipe.core.storage.history;

import static io.freshpipe.core.storage.history.TestLog.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.StampedLock;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class SparseFilterTest {
  private static final int SEGMENT_COUNT = 4;

  private final TestLog log = new TestLog();
  private final TestReplica replica = new TestReplica();

  @BeforeEach
  void sealTwoSectionsWithLateEvents() {
    SplittableRandom random = new SplittableRandom(1);
    for (int segment = 0; segment < SEGMENT_COUNT; segment++) {
      long time = START_MILLIS + segment * 60_000L;
      List<TestEvent> events =
          IntStream.range(0, 1500)
              .mapToObj(
                  i ->
                      new TestEvent(
                          1 + i % 2,
                          1,
                          "k" + i % 7,
                          "e" + random.nextLong(),
                          time - random.nextLong(i % 51 == 0 ? 86_400_000 : 60_000),
                          List.of()))
              .toList();
      replica.sealBatches(log.appendBatch(time, false, events));
    }
  }

  @Test
  void cachedFiltersHideNoEventOfAnotherSectionOrTime() {
    assertThat(replica.findDuplicates(log.events).cardinality()).isEqualTo(log.events.size());
    assertThat(listSegments()).allMatch(segment -> segment.getCachedFilters().size() == 2);

    assertThat(log.events).allMatch(event -> replica.findMatch(event, false) != null);
  }

  @Test
  void fullCacheKeepsTheFilterThatIsInUse() throws IOException {
    LookupCache cache = new LookupCache(_ -> 400);
    SparseFilter used = loadFirstFilter(cache, listSegments().getFirst());
    for (Segment segment : listSegments()) {
      used.getPage(0);
      loadFirstFilter(cache, segment);
    }

    assertThat(listSegments())
        .extracting(segment -> segment.getCachedFilters().size())
        .containsExactly(1, 0, 0, 1);
  }

  @Test
  void lowerCapacityEvictsWithoutAnotherAddition() throws IOException {
    AtomicLong capacityBytes = new AtomicLong(1 << 20);
    LookupCache cache = new LookupCache(_ -> capacityBytes.get());
    Segment segment = listSegments().getFirst();
    loadFirstFilter(cache, segment);
    cache.trimToCapacity();
    assertThat(segment.getCachedFilters()).hasSize(1);

    capacityBytes.set(1);
    cache.trimToCapacity();

    assertThat(segment.getCachedFilters()).isEmpty();
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void descheduledLockHolderBlocksNoLookup() throws IOException {
    // This lock is not reentrant, so the test's thread can stand for another holder.
    StampedLock lock = new StampedLock();
    LookupCache cache = new LookupCache(_ -> 1 << 20, lock.asWriteLock());
    Segment deleted = listSegments().getFirst();
    Segment other = listSegments().getLast();
    loadFirstFilter(cache, deleted);
    long stamp = lock.writeLock();

    assertThat(loadFirstFilter(cache, other)).isNotNull();
    cache.putValue(other, 0, "page", 1);
    assertThat(cache.findValue(other, 0, String.class)).isNull();
    cache.removeSparseFilters(deleted);

    lock.unlockWrite(stamp);
    cache.putValue(other, 0, "page", 1);
    assertThat(cache.findValue(other, 0, String.class)).isEqualTo("page");
    assertThat(deleted.getCachedFilters()).isEmpty();
  }

  private static SparseFilter loadFirstFilter(LookupCache cache, Segment segment)
      throws IOException {
    SectionSummary section = segment.getSummary().sections().getFirst();
    try (SegmentFile file = new SegmentFile(segment)) {
      return cache.loadSparseFilter(segment, section, section.filters().getFirst(), file);
    }
  }

  private List<Segment> listSegments() {
    return replica.getRanges(0, log.getLastOffset()).stream()
        .map(SegmentRange::getSegment)
        .toList();
  }
}
