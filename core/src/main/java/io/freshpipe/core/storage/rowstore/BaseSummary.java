package io.freshpipe.core.storage.rowstore;

/**
 * What a base holds: one program's fold of a partition's log through {@code offset}.
 *
 * @param foldedCount the number of the program's input records in that fold
 * @param evictionTime answers before this time may lack events
 * @param needsMigration whether a release before 0.3.0 wrote it
 */
public record BaseSummary(
    int programId, long offset, long foldedCount, long evictionTime, boolean needsMigration) {
  public BaseSummary(int programId, long offset, long foldedCount, long evictionTime) {
    this(programId, offset, foldedCount, evictionTime, false);
  }
}
