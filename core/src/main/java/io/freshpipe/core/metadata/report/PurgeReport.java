package io.freshpipe.core.metadata.report;

import org.jspecify.annotations.Nullable;

/**
 * Describes the files of a node that belong to none of its current replicas and index copies.
 *
 * @param erasureId they have no key of the erasures through this id
 * @param waitReason why they may still have one of a later erasure, or null
 */
public record PurgeReport(long erasureId, @Nullable String waitReason) {
  /** Returns the report of two shards together. */
  public PurgeReport mergeReport(PurgeReport other) {
    return new PurgeReport(
        Math.min(erasureId, other.erasureId), waitReason == null ? other.waitReason : waitReason);
  }
}
