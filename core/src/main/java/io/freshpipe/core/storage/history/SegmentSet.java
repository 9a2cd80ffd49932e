package io.freshpipe.core.storage.history;

import io.freshpipe.core.storage.objects.AcceptedLosses;
import io.freshpipe.protocol.catalog.Erasures;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A partition's current segments, and the superseded ones that await deletion. Event loop only. */
final class SegmentSet {
  private final SegmentDirectory directory;
  // Least recently verified first.
  private final LinkedHashSet<Segment> segments = new LinkedHashSet<>();
  private final List<Segment> damaged = new ArrayList<>();
  private final Deque<Segment> superseded = new ArrayDeque<>();
  // Each open snapshot, with the superseded segments that wait for it to be closed.
  private final Map<HistorySnapshot, List<Segment>> retainedBySnapshot = new LinkedHashMap<>();
  private final OldestEventTimes oldestEventTimes = new OldestEventTimes();
  private Coverage coverage = Coverage.EMPTY;
  private long nextSequence = 1;
  private long diskBytes;
  private long changeCount;
  private long timeMillis;
  private boolean isCatalogCurrent;
  private long purgedErasureId;
  private long acceptedLossId;

  SegmentSet(SegmentDirectory directory) {
    this.directory = directory;
  }

  SegmentDirectory getDirectory() {
    return directory;
  }

  OldestEventTimes getOldestEventTimes() {
    return oldestEventTimes;
  }

  long allocateSequence() {
    return nextSequence++;
  }

  /** See {@link HistoryContext#isCatalogCurrent}. */
  boolean isCatalogCurrent() {
    return isCatalogCurrent;
  }

  void setCatalogCurrent(boolean isCurrent) {
    isCatalogCurrent = isCurrent;
  }

  void updateAcceptedLosses(Erasures erasures) {
    if (purgedErasureId != erasures.progress().purgedId()) {
      purgedErasureId = erasures.progress().purgedId();
      acceptedLossId = AcceptedLosses.findLastPurgedId(erasures);
    }
  }

  /**
   * Returns whether {@code segment} is from an old disk that missed the batch of an accepted loss.
   * It can have records that no other replica has, so a follower replaces it by the stored object.
   */
  boolean precedesAcceptedLoss(Segment segment) {
    return segment.getSummary().erasureId() < acceptedLossId;
  }

  void setTimeMillis(long logTimeMillis) {
    timeMillis = logTimeMillis;
  }

  /** Adds a file that has just been written. It visits only the segments that the file overlaps. */
  void addSegment(Segment segment) {
    segment.setVerifiedMillis(timeMillis);
    changeCount++;
    OffsetRange offsets = segment.getName().getOffsets();
    Set<Segment> affected = new LinkedHashSet<>(List.of(segment));
    refreshCoverage().findRanges(offsets).forEach(range -> affected.add(range.getSegment()));
    registerSegment(segment);
    coverage = coverage.reassignOffsets(offsets, affected);
    affected.addAll(damaged);
    affected.forEach(this::supersedeIfUnused);
  }

  /**
   * Adds the files on the disk. Those of unknown verification time are scrubbed in random order.
   */
  void addLoadedSegments(List<Segment> loaded, RandomGenerator random) {
    Collections.shuffle(loaded, random);
    loaded.sort(Comparator.comparingLong(Segment::getVerifiedMillis));
    changeCount += loaded.stream().filter(segment -> segment.getVerifiedMillis() == 0).count();
    loaded.forEach(this::registerSegment);
    rebuildCoverage();
  }

  @Nullable Segment findLeastRecentlyVerified() {
    return segments.isEmpty() ? null : segments.getFirst();
  }

  /** Returns the least recently verified segment, which becomes the most recently verified. */
  Segment rotateLeastRecentlyVerified(long nowMillis) {
    Segment segment = segments.getFirst();
    segment.setVerifiedMillis(nowMillis);
    segments.addLast(segment);
    changeCount++;
    return segment;
  }

  /** Returns how many manifest entries have been added or changed since the start. */
  long getChangeCount() {
    return changeCount;
  }

  /** Returns the coverage, after applying the damage that other threads have reported. */
  Coverage refreshCoverage() {
    if (directory.consumeHealthChange()) {
      rebuildCoverage();
    }
    return coverage;
  }

  /** Returns the coverage that the last {@link #refreshCoverage} returned, or a newer one. */
  Coverage getCoverage() {
    return coverage;
  }

  HistorySnapshot pinSnapshot() {
    releaseSnapshots(HistorySnapshot::isClosed);
    HistorySnapshot snapshot = new HistorySnapshot(coverage);
    retainedBySnapshot.put(snapshot, new ArrayList<>());
    return snapshot;
  }

  int getSegmentCount() {
    return segments.size();
  }

  List<Segment> getDamagedSegments() {
    refreshCoverage();
    return damaged;
  }

  /** Removes and returns a superseded segment whose file may be deleted, if there is one. */
  @Nullable Segment pollDeletable(boolean ignoresPins) {
    releaseSnapshots(snapshot -> ignoresPins || snapshot.isClosed());
    for (int remainingCount = superseded.size(); remainingCount > 0; remainingCount--) {
      Segment segment = superseded.remove();
      if (ignoresPins || !retainIfPinned(segment)) {
        diskBytes -= segment.getSizeBytes();
        return segment;
      }
    }
    return null;
  }

  /** Returns whether a file that supplies no offsets may lack an erasure. */
  boolean hasUnerasedUnusedFiles() {
    return !damaged.isEmpty()
        || directory.hasAbandonedFiles()
        || Stream.concat(
                superseded.stream(), retainedBySnapshot.values().stream().flatMap(List::stream))
            .anyMatch(segment -> !segment.isIntact() || segment.needsErasure());
  }

  void retryDeletion(Segment segment) {
    superseded.add(segment);
    diskBytes += segment.getSizeBytes();
  }

  long getDiskBytes() {
    return diskBytes;
  }

  private void registerSegment(Segment segment) {
    nextSequence = Math.max(nextSequence, segment.getName().sequence() + 1);
    diskBytes += segment.getSizeBytes();
    segments.add(segment);
    trackEventTimes(segment);
  }

  private void trackEventTimes(Segment segment) {
    for (SectionSummary section : segment.getSummary().sections()) {
      oldestEventTimes.addTime(SegmentFormat.getStreamId(section.sectionId()), section.minTime());
    }
  }

  private void rebuildCoverage() {
    // A segment that has become readable has a new summary.
    segments.forEach(this::trackEventTimes);
    coverage = Coverage.EMPTY.reassignOffsets(OffsetRange.ALL, segments);
    Set<Segment> unused = new LinkedHashSet<>(segments);
    coverage.findRanges(OffsetRange.ALL).forEach(range -> unused.remove(range.getSegment()));
    damaged.clear();
    unused.stream().filter(segment -> !segment.isIntact()).forEach(damaged::add);
    unused.forEach(this::supersedeIfUnused);
  }

  private void supersedeIfUnused(Segment segment) {
    if (coverage.covers(segment.getName().getOffsets()) && !coverage.usesSegment(segment)) {
      segments.remove(segment);
      damaged.remove(segment);
      superseded.add(segment);
    }
  }

  private boolean retainIfPinned(Segment segment) {
    for (Map.Entry<HistorySnapshot, List<Segment>> entry : retainedBySnapshot.entrySet()) {
      if (entry.getKey().getCoverage().usesSegment(segment)) {
        entry.getKey().markSegmentSuperseded();
        return entry.getValue().add(segment);
      }
    }
    return segment.isPinned() && superseded.add(segment);
  }

  private void releaseSnapshots(Predicate<HistorySnapshot> isReleased) {
    if (retainedBySnapshot.isEmpty()) {
      return;
    }
    retainedBySnapshot.forEach(
        (snapshot, retained) -> {
          if (isReleased.test(snapshot)) {
            superseded.addAll(retained);
            retained.clear();
          }
        });
    retainedBySnapshot
        .entrySet()
        .removeIf(entry -> entry.getKey().isClosed() && entry.getValue().isEmpty());
  }
}
