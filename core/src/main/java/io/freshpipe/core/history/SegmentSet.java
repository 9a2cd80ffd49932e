package io.freshpipe.core.history;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A partition's current segments, and the superseded ones that await deletion. Event loop only. */
final class SegmentSet {
  private static final Comparator<Segment> ORDER =
      Comparator.<Segment>comparingLong(segment -> segment.getName().firstOffset())
          .thenComparingLong(segment -> -segment.getName().sequence());

  private final SegmentDirectory directory;
  private final List<Segment> segments = new ArrayList<>();
  private final List<Segment> superseded = new ArrayList<>();
  private Coverage coverage = Coverage.resolve(List.of());
  private final LinkedHashSet<Segment> verificationOrder = new LinkedHashSet<>();
  private long nextSequence = 1;
  private long changeCount;
  private long timeMillis;

  SegmentSet(SegmentDirectory directory) {
    this.directory = directory;
  }

  SegmentDirectory getDirectory() {
    return directory;
  }

  long allocateSequence() {
    return nextSequence++;
  }

  void setTimeMillis(long logTimeMillis) {
    timeMillis = logTimeMillis;
  }

  /** Adds a file that has just been written or verified. */
  void addSegment(Segment segment) {
    segment.setVerifiedMillis(timeMillis);
    changeCount++;
    addSegments(List.of(segment));
  }

  /**
   * Adds the files on the disk. Those of unknown verification time are scrubbed in random order.
   */
  void addLoadedSegments(List<Segment> loaded, RandomGenerator random) {
    Collections.shuffle(loaded, random);
    loaded.sort(Comparator.comparingLong(Segment::getVerifiedMillis));
    changeCount += loaded.stream().filter(segment -> segment.getVerifiedMillis() == 0).count();
    addSegments(loaded);
  }

  @Nullable Segment findLeastRecentlyVerified() {
    return verificationOrder.isEmpty() ? null : verificationOrder.getFirst();
  }

  /** Returns the least recently verified segment, which becomes the most recently verified. */
  Segment rotateLeastRecentlyVerified(long nowMillis) {
    Segment segment = verificationOrder.getFirst();
    segment.setVerifiedMillis(nowMillis);
    verificationOrder.addLast(segment);
    changeCount++;
    return segment;
  }

  /** Returns how many manifest entries have been added or changed since the start. */
  long getChangeCount() {
    return changeCount;
  }

  private void addSegments(List<Segment> added) {
    verificationOrder.addAll(added);
    for (Segment segment : added) {
      nextSequence = Math.max(nextSequence, segment.getName().sequence() + 1);
      segments.add(segment);
    }
    segments.sort(ORDER);
    updateCoverage();
  }

  /** Returns the coverage, after applying the damage that other threads have reported. */
  Coverage refreshCoverage() {
    if (directory.consumeHealthChange()) {
      updateCoverage();
    }
    return coverage;
  }

  /** Returns the coverage that the last {@link #refreshCoverage} returned, or a newer one. */
  Coverage getCoverage() {
    return coverage;
  }

  List<Segment> getSegments() {
    return segments;
  }

  /** Removes and returns a superseded segment whose file may be deleted, if there is one. */
  @Nullable Segment pollDeletable(boolean ignoresPins) {
    for (int i = 0; i < superseded.size(); i++) {
      if (ignoresPins || !superseded.get(i).isPinned()) {
        return superseded.remove(i);
      }
    }
    return null;
  }

  void retryDeletion(Segment segment) {
    superseded.add(segment);
  }

  long getDiskBytes() {
    return Stream.concat(segments.stream(), superseded.stream())
        .mapToLong(Segment::getSizeBytes)
        .sum();
  }

  private void updateCoverage() {
    coverage = Coverage.resolve(segments);
    Set<Segment> used = new HashSet<>();
    coverage.ranges().forEach(range -> used.add(range.getSegment()));
    segments.removeIf(
        segment ->
            !used.contains(segment)
                && coverage.covers(segment.getName().getOffsets())
                && superseded.add(segment)
                && verificationOrder.remove(segment));
  }
}
