package io.freshpipe.client;

import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The answer for one key.
 *
 * @param version the version that answered; without an answer, the requested one
 * @param stalenessBoundMillis the bound at delivery, with transit; empty if no replica answered
 * @param evaluatedAt the end of the windows, in epoch milliseconds; 0 if {@code REFUSED}
 * @param offset the answer reflects exactly the events up to this offset; 0 if {@code REFUSED}
 * @param partition the key's partition, or -1 if the view is unknown
 * @param nodeId the node that answered, or {@link NodeAddress#NO_NODE}
 * @param features empty if {@code REFUSED} or {@code SKIPPED}
 * @param cause null if {@code FRESH} or {@code SKIPPED}
 * @param error describes {@code cause}, and names the partition and the stage or source. If {@code
 *     SKIPPED}, it is null unless a part of the event's group has failed.
 * @param group the parts of the key that follow {@code key}
 * @param beforeWrite whether the answer is at the position just before the decision's event
 */
public record ReadResult(
    String view,
    int version,
    @Nullable String key,
    ReadStatus status,
    OptionalLong stalenessBoundMillis,
    long evaluatedAt,
    long offset,
    int partition,
    int nodeId,
    Features features,
    @Nullable ReadCause cause,
    @Nullable String error,
    List<@Nullable Object> group,
    boolean beforeWrite) {
  /** Creates the result for a view without {@code group_by}. */
  public ReadResult(
      String view,
      int version,
      @Nullable String key,
      ReadStatus status,
      OptionalLong stalenessBoundMillis,
      long evaluatedAt,
      long offset,
      int partition,
      int nodeId,
      Features features,
      @Nullable ReadCause cause,
      @Nullable String error) {
    this(
        view,
        version,
        key,
        status,
        stalenessBoundMillis,
        evaluatedAt,
        offset,
        partition,
        nodeId,
        features,
        cause,
        error,
        Collections.emptyList(),
        false);
  }

  /** Returns whether a table has a row for the key. It is false for a view, or with no answer. */
  public boolean exists() {
    return features.exists();
  }
}
