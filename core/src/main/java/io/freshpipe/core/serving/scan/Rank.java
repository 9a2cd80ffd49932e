package io.freshpipe.core.serving.scan;

/**
 * A record's position in the order of a fold.
 *
 * @param sequence its offset, its event time, or the time at which it became known. Records with
 *     equal values do not see each other.
 */
record Rank(long sequence, long offset) implements Comparable<Rank> {
  static final Rank START = new Rank(Long.MIN_VALUE, 0);
  static final Rank END = new Rank(Long.MAX_VALUE, Long.MAX_VALUE);

  boolean isBefore(Rank other) {
    return compareTo(other) < 0;
  }

  @Override
  public int compareTo(Rank other) {
    return sequence == other.sequence
        ? Long.compare(offset, other.offset)
        : Long.compare(sequence, other.sequence);
  }
}
