package io.freshpipe.protocol.catalog;

/**
 * The period after the restore of a cold copy in which a stream's retention horizon does not rise.
 *
 * @param restoreEpoch that of the restore
 * @param startTime the cluster time at which the period began, or 0 if there is none
 */
public record RetentionSuspension(int restoreEpoch, long startTime) {}
