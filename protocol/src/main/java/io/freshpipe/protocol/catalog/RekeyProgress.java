package io.freshpipe.protocol.catalog;

import java.util.List;

/**
 * How far each partition's history has been copied to an added key.
 *
 * @param startVersion the metadata version that started the copies. A restarted rekey has another.
 */
public record RekeyProgress(long startVersion, List<Partition> partitions) {
  /**
   * The progress of one source partition.
   *
   * @param copiedOffset the copies of the events through this offset are acknowledged
   * @param endOffset every later event was written with the added key
   * @param eventCount the events through {@code copiedOffset} that have the key
   */
  public record Partition(long copiedOffset, long endOffset, long eventCount) {
    public static final Partition UNSTARTED = new Partition(0, Long.MAX_VALUE, 0);

    public boolean isComplete() {
      return copiedOffset >= endOffset;
    }

    public double computeFraction() {
      return isComplete() ? 1 : (double) copiedOffset / endOffset;
    }

    /** Combines the progress of two nodes, in any order. */
    public Partition mergeWith(Partition other) {
      return new Partition(
          Math.max(copiedOffset, other.copiedOffset),
          Math.min(endOffset, other.endOffset),
          Math.max(eventCount, other.eventCount));
    }
  }

  public boolean isComplete() {
    return partitions.stream().allMatch(Partition::isComplete);
  }

  /** Returns the mean share of a partition's offsets that is copied. */
  public double computeFraction() {
    return partitions.stream().mapToDouble(Partition::computeFraction).average().orElse(0);
  }

  public long countEvents() {
    return partitions.stream().mapToLong(Partition::eventCount).sum();
  }
}
