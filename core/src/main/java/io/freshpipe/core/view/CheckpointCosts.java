package io.freshpipe.core.view;

/**
 * When a checkpoint costs less than the folding that it saves. Each ratio is in bytes of row memory
 * for each record. See journal/fold-once.md for the measurements.
 */
final class CheckpointCosts {
  /** Folding a record takes about as long as loading this many bytes of rows, times four. */
  private static final long RESTART_BYTES_PER_RECORD = 25;

  /** Up to this ratio, one write, two copies and two loads cost less than two more folds. */
  private static final long SHIPPED_BYTES_PER_RECORD = 80;

  /** A copy that only guards against the builder's failure must cost a small share of the fold. */
  private static final long STANDBY_BYTES_PER_RECORD = 4;

  /** Below this share of a minimal checkpoint, syncs and connections cost more than the fold. */
  private static final int MIN_SHIPPED_DIVISOR = 16;

  /** Peers are asked for their checkpoint if that could save this many minimal checkpoints. */
  private static final int PEER_COPY_FACTOR = 4;

  private CheckpointCosts() {}

  /** Returns whether a checkpoint is worth writing to spare a restart {@code recordCount} folds. */
  static boolean shouldWrite(long recordCount, long rowBytes, long minCheckpointRecords) {
    return recordCount >= minCheckpointRecords
        && recordCount >= rowBytes / RESTART_BYTES_PER_RECORD;
  }

  /** Returns whether shipping a checkpoint costs less than folding on each replica. */
  static boolean shouldTransferCheckpoint(
      long recordCount, long rowBytes, long minCheckpointRecords) {
    return recordCount > minCheckpointRecords / MIN_SHIPPED_DIVISOR
        && recordCount >= rowBytes / SHIPPED_BYTES_PER_RECORD;
  }

  /** Returns whether a waiting replica should copy a checkpoint of an unfinished build. */
  static boolean shouldCopyAsStandby(long recordCount, long rowBytes, long minCheckpointRecords) {
    return recordCount >= minCheckpointRecords
        && recordCount >= rowBytes / STANDBY_BYTES_PER_RECORD;
  }

  /** Returns by how many offsets a peer's checkpoint must lead, if it is searched for. */
  static long computeMinPeerGain(long minCheckpointRecords) {
    return PEER_COPY_FACTOR * minCheckpointRecords;
  }
}
