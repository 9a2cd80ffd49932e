package io.freshpipe.client;

import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The answers to one decision's reads, in request order.
 *
 * @param waitedMillis a lower bound on the time from the call to the instant at which the bounds
 *     hold
 * @param write the result of the decision's event, or null if it has none
 * @param trace where the decision spent its time
 */
public record DecisionContext(
    List<ReadResult> results, long waitedMillis, @Nullable WriteResult write, DecisionTrace trace) {
  public DecisionContext(List<ReadResult> results, long waitedMillis, @Nullable WriteResult write) {
    this(results, waitedMillis, write, DecisionTrace.EMPTY);
  }

  public DecisionContext(List<ReadResult> results, long waitedMillis) {
    this(results, waitedMillis, null);
  }

  public DecisionContext(List<ReadResult> results) {
    this(results, 0);
  }

  /** Returns the worst status of the results that were not skipped. */
  public ReadStatus getStatus() {
    ReadStatus worstStatus = ReadStatus.FRESH;
    for (ReadResult result : results) {
      if (result.status() != ReadStatus.SKIPPED && result.status().compareTo(worstStatus) > 0) {
        worstStatus = result.status();
      }
    }
    return worstStatus;
  }

  /** Returns the highest bound of the results, or empty if one of them has no bound. */
  public OptionalLong getStalenessBoundMillis() {
    long highestBound = 0;
    for (ReadResult result : results) {
      if (result.status() == ReadStatus.SKIPPED) {
        continue;
      }
      if (result.stalenessBoundMillis().isEmpty()) {
        return OptionalLong.empty();
      }
      highestBound = Math.max(highestBound, result.stalenessBoundMillis().getAsLong());
    }
    return OptionalLong.of(highestBound);
  }
}
