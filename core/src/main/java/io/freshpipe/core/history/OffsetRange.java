package io.freshpipe.core.history;

/** The offsets above {@code afterOffset}, up to and including {@code throughOffset}. */
record OffsetRange(long afterOffset, long throughOffset) {
  boolean isEmpty() {
    return throughOffset <= afterOffset;
  }

  boolean contains(long offset) {
    return offset > afterOffset && offset <= throughOffset;
  }

  boolean overlaps(OffsetRange other) {
    return !intersect(other).isEmpty();
  }

  OffsetRange intersect(OffsetRange other) {
    return new OffsetRange(
        Math.max(afterOffset, other.afterOffset), Math.min(throughOffset, other.throughOffset));
  }
}
