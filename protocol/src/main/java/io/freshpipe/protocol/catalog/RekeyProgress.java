package io.freshpipe.protocol.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far each partition's events have been copied to an added key.
 *
 * @param startVersion the metadata version that started the copies. A restarted rekey has another.
 * @param phase null in a catalog whose producers have written the key since the {@code apply}
 * @param phaseVersion the metadata version that started the phase
 */
public record RekeyProgress(
    long startVersion, List<Partition> partitions, @Nullable Phase phase, long phaseVersion) {
  /**
   * From feature level 5, a rekey passes from {@code COPYING} through the phases of the handover,
   * {@code OFFERING} to {@code CONFIRMING}, and ends. At level 4 it ends from {@code FINISHING},
   * and a hold that times out returns to {@code COPYING}.
   */
  public enum Phase {
    /** Producers write without the key, and the copies follow them. */
    COPYING,
    /** Leaders hold the stream's writes. A later leader may not know that yet. */
    FENCING,
    /** Every later leader holds them too, so the last events can be copied. */
    FINISHING,
    /** Producers begin to write the key, and leaders stage its records. */
    OFFERING,
    /** Leaders refuse a write that lacks the key. A later leader may not know that yet. */
    REQUIRING,
    /** Every later leader refuses it too, so the last events can be copied. */
    COMPLETING,
    /**
     * The copies are complete, and leaders append what they staged. A later one may still stage.
     */
    RELEASING,
    /** No later leader stages, so the rekey ends once no log has a pending record. */
    CONFIRMING
  }

  /**
   * The progress of one source partition.
   *
   * @param copiedOffset the copies of the events through this offset are acknowledged
   * @param endOffset the end of the history: an offset from soon after the start
   * @param eventCount the events through {@code copiedOffset} that have the key
   */
  public record Partition(long copiedOffset, long endOffset, long eventCount) {
    public static final Partition UNSTARTED = new Partition(0, Long.MAX_VALUE, 0);

    public boolean isHistoryCopied() {
      return copiedOffset >= endOffset;
    }

    public double computeFraction() {
      return isHistoryCopied() ? 1 : (double) copiedOffset / endOffset;
    }

    /** Combines the progress of two nodes, in any order. */
    public Partition mergeWith(Partition other) {
      return new Partition(
          Math.max(copiedOffset, other.copiedOffset),
          Math.min(endOffset, other.endOffset),
          Math.max(eventCount, other.eventCount));
    }
  }

  public boolean holdsWrites() {
    return phase == Phase.FENCING || phase == Phase.FINISHING;
  }

  /** Returns whether producers write the key, although the rekey has not ended. */
  public boolean isHandover() {
    return stagesRecords() || releasesRecords();
  }

  public boolean stagesRecords() {
    return phase == Phase.OFFERING || phase == Phase.REQUIRING || phase == Phase.COMPLETING;
  }

  public boolean releasesRecords() {
    return phase == Phase.RELEASING || phase == Phase.CONFIRMING;
  }

  public RekeyProgress withPartitions(List<Partition> newPartitions) {
    return new RekeyProgress(startVersion, newPartitions, phase, phaseVersion);
  }

  public RekeyProgress withPhase(Phase newPhase, long version) {
    return new RekeyProgress(startVersion, partitions, newPhase, version);
  }

  public boolean isHistoryCopied() {
    return partitions.stream().allMatch(Partition::isHistoryCopied);
  }

  /** Returns the mean share of a partition's history that is copied. */
  public double computeFraction() {
    return partitions.stream().mapToDouble(Partition::computeFraction).average().orElse(0);
  }

  public long countEvents() {
    return partitions.stream().mapToLong(Partition::eventCount).sum();
  }
}
