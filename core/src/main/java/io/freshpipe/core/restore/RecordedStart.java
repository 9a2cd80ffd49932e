package io.freshpipe.core.restore;

/**
 * What the metadata records of a partition's log.
 *
 * @param id that of its newest recorded {@link LogStart}
 * @param lossCount how often the log may have lost committed entries
 */
public record RecordedStart(long id, int lossCount) {
  public static final RecordedStart NONE = new RecordedStart(LogStart.NONE.id(), 0);
}
