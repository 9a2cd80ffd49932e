package io.freshpipe.core.metadata.restore;

import io.freshpipe.protocol.message.HistoryId;
import org.jspecify.annotations.Nullable;

/**
 * What the metadata records of a partition's log.
 *
 * @param id that of its newest recorded {@link LogStart}
 * @param lossCount how often the log may have lost committed entries
 * @param position null for a start from below feature level 4
 */
public record RecordedStart(long id, int lossCount, @Nullable Position position) {
  public static final RecordedStart NONE = new RecordedStart(LogStart.NONE.id(), 0, null);

  /** The log has no record above {@code offset} from before {@code historyId}. */
  public record Position(HistoryId historyId, long offset) {}

  public RecordedStart withLossCount(int newLossCount) {
    return new RecordedStart(id, newLossCount, position);
  }
}
