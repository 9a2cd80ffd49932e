package io.freshpipe.core.storage.history;

import java.util.stream.Stream;

/** The offsets above {@code afterOffset}, up to and including {@code throughOffset}. */
record OffsetRange(long afterOffset, long throughOffset) {
  static final OffsetRange ALL = new OffsetRange(0, Long.MAX_VALUE);

  boolean isEmpty() {
    return throughOffset <= afterOffset;
  }

  boolean contains(long offset) {
    return offset > afterOffset && offset <= throughOffset;
  }

  boolean overlaps(OffsetRange other) {
    return !intersect(other).isEmpty();
  }

  /** Returns the parts outside {@code other}, in order. */
  Stream<OffsetRange> subtract(OffsetRange other) {
    return Stream.of(
            new OffsetRange(afterOffset, Math.min(throughOffset, other.afterOffset)),
            new OffsetRange(Math.max(afterOffset, other.throughOffset), throughOffset))
        .filter(part -> !part.isEmpty());
  }

  OffsetRange intersect(OffsetRange other) {
    return new OffsetRange(
        Math.max(afterOffset, other.afterOffset), Math.min(throughOffset, other.throughOffset));
  }
}
