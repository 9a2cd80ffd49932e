package io.freshpipe.core.serving.indexnode;

import io.freshpipe.core.storage.rowstore.BaseDirectory;
import org.jspecify.annotations.Nullable;

/**
 * A replica's answer to an index node that needs a view version's rows.
 *
 * @param offset that of a base from which the log continues, or {@link #NOT_READY}
 * @param foldedCount how many of the view's input records are folded so far
 * @param totalCount an estimate of how many there are
 * @param throttleReason why the replay or the merge is slowed or stopped on the replica
 */
public record BaseOffer(
    long offset, long foldedCount, long totalCount, @Nullable String throttleReason) {
  public static final long NOT_READY = -1;
  public static final BaseOffer NONE = new BaseOffer(NOT_READY, 0, 0, null);

  static final String FILE_ERROR_REASON = "a base file cannot be read or written";

  /**
   * Returns whether the replica's disk prevents the base. Both reasons are part of the protocol.
   */
  boolean isBlockedByDisk() {
    return BaseDirectory.NO_SPACE_REASON.equals(throttleReason)
        || FILE_ERROR_REASON.equals(throttleReason);
  }
}
