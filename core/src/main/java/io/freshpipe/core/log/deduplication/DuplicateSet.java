package io.freshpipe.core.log.deduplication;

import io.freshpipe.core.storage.history.DuplicateMatch;
import io.freshpipe.protocol.message.Request.Write;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordTimes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The records of one write that have a copy in history or among the recent ids. */
public final class DuplicateSet {
  private final BitSet indexes = new BitSet();
  private final List<Response.Duplicate> details = new ArrayList<>();
  private Map<Integer, DuplicateMatch> historyMatches = Map.of();

  /** The masked copy of record {@code i} has the index {@code ~i}. */
  public void setHistoryMatches(Map<Integer, DuplicateMatch> matchesByIndex) {
    historyMatches = matchesByIndex;
  }

  @Nullable DuplicateMatch findMaskedHistoryMatch(int recordIndex) {
    return historyMatches.isEmpty() ? null : historyMatches.get(~recordIndex);
  }

  @Nullable DuplicateMatch selectMatch(int recordIndex, @Nullable DuplicateMatch recentMatch) {
    return historyMatches.isEmpty()
        ? recentMatch
        : DuplicateMatch.mergeMatches(historyMatches.get(recordIndex), recentMatch);
  }

  /** Adds a record that arrives at {@code nowMillis}, and duplicates {@code copy}. */
  void addDuplicate(
      int recordIndex, DuplicateMatch copy, boolean isConflict, long nowMillis, Write request) {
    long ageMillis =
        copy.maxLogAppendTime() == RecordTimes.UNKNOWN_LOG_APPEND_TIME
            ? Long.MAX_VALUE
            : Math.max(0, nowMillis - copy.maxLogAppendTime());
    int batchId = request.batchId();
    if (batchId != RecordBatch.NO_BATCH_ID && copy.batchId() != RecordBatch.NO_BATCH_ID) {
      // The client takes a copy that is no older than its batch for its own.
      if (request.backfill()) {
        ageMillis = copy.batchId() == batchId ? 0 : Long.MAX_VALUE;
      } else if (copy.batchId() != RecordBatch.computeBatchTag(batchId)) {
        // Tags can collide, so the age decides between equal ones.
        ageMillis = Long.MAX_VALUE;
      }
    }
    indexes.set(recordIndex);
    details.add(new Response.Duplicate(isConflict, ageMillis, copy.event()));
  }

  void addErasedRecord(int recordIndex) {
    indexes.set(recordIndex);
    details.add(new Response.Duplicate(false, Long.MAX_VALUE));
  }

  public BitSet getIndexes() {
    return indexes;
  }

  public List<Response.Duplicate> getDetails() {
    return details;
  }
}
