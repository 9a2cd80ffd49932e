package io.freshpipe.protocol.catalog;

/**
 * The period after the restore of a cold copy in which a stream's retention horizon does not rise.
 *
 * @param restoreEpoch that of the restore
 * @param startTime the cluster time at which the period began, or 0 if there is none
 * @param holdsTopics whether new topics are held in that period. That needs a restore at feature
 *     level 4, since the period of an earlier one begins at the finalization, however late.
 */
public record RetentionSuspension(int restoreEpoch, long startTime, boolean holdsTopics) {
  /** That of a stream whose restore is recorded, until the period begins. */
  public static final RetentionSuspension PENDING =
      new RetentionSuspension(0, 0, /* holdsTopics= */ true);
}
