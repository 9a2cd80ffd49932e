package io.freshpipe.core.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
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
  private long nextSequence = 1;

  SegmentSet(SegmentDirectory directory) {
    this.directory = directory;
  }

  SegmentDirectory getDirectory() {
    return directory;
  }

  long allocateSequence() {
    return nextSequence++;
  }

  void addSegments(List<Segment> added) {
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
    long precedingLastOffset = 0;
    int index = 0;
    while (index < segments.size()) {
      Segment segment = segments.get(index);
      long firstOffset = segment.getName().firstOffset();
      boolean isFirstOffsetShared =
          precedingLastOffset >= firstOffset
              || (index + 1 < segments.size()
                  && segments.get(index + 1).getName().firstOffset() == firstOffset);
      if (isFirstOffsetShared && isSuperseded(segment)) {
        superseded.add(segments.remove(index));
      } else {
        precedingLastOffset = Math.max(precedingLastOffset, segment.getName().lastOffset());
        index++;
      }
    }
    coverage = Coverage.resolve(segments);
  }

  /**
   * An intact segment yields only to newer files: an older one may have been found damaged, or have
   * had its expired records removed, before a restart.
   */
  private boolean isSuperseded(Segment segment) {
    SegmentName name = segment.getName();
    long minSequence = segment.isIntact() ? name.sequence() + 1 : 0;
    long coveredOffset = name.firstOffset() - 1;
    for (Segment other : segments) {
      SegmentName otherName = other.getName();
      if (other.isIntact()
          && !otherName.equals(name)
          && otherName.sequence() >= minSequence
          && otherName.firstOffset() <= coveredOffset + 1) {
        coveredOffset = Math.max(coveredOffset, otherName.lastOffset());
      }
    }
    return coveredOffset >= name.lastOffset();
  }
}
