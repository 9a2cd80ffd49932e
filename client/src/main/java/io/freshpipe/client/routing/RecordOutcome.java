package io.freshpipe.client.routing;

import io.freshpipe.protocol.message.Response;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;

/** What an acknowledgment says about one record. */
enum RecordOutcome {
  APPENDED,
  /** A duplicate of the copy that an unanswered attempt of the same record appended. */
  APPENDED_BY_EARLIER_ATTEMPT,
  ALREADY_PRESENT,
  /** A duplicate whose fields differ from the stored copy's. */
  CONFLICT;

  boolean isAdded() {
    return this == APPENDED || this == APPENDED_BY_EARLIER_ATTEMPT;
  }

  /**
   * Returns the outcome of each of a batch's {@code records}.
   *
   * @param wasResent whether another attempt of the batch may have committed
   * @param batchAgeMillis the time since the batch was first sent
   */
  static List<RecordOutcome> classifyRecords(
      List<WriteOperation.PendingRecord> records,
      Response.Written written,
      boolean wasResent,
      long batchAgeMillis) {
    if (written.duplicates().isEmpty()) {
      return Collections.nCopies(records.size(), APPENDED);
    }
    List<RecordOutcome> outcomes = new ArrayList<>(records.size());
    Iterator<Response.Duplicate> details = written.duplicateDetails().iterator();
    Set<ByteBuffer> earlierRecords = new HashSet<>();
    for (int i = 0; i < records.size(); i++) {
      boolean mayBeOwnCopy =
          (wasResent || records.get(i).originTime != Scheduler.DISTANT_PAST)
              && earlierRecords.add(ByteBuffer.wrap(records.get(i).getBytes()));
      if (!written.duplicates().get(i)) {
        outcomes.add(APPENDED);
        continue;
      }
      Response.Duplicate duplicate = details.hasNext() ? details.next() : null;
      if (duplicate != null && duplicate.conflict()) {
        outcomes.add(CONFLICT);
      } else if (duplicate != null && mayBeOwnCopy && duplicate.ageMillis() <= batchAgeMillis) {
        outcomes.add(APPENDED_BY_EARLIER_ATTEMPT);
      } else {
        outcomes.add(ALREADY_PRESENT);
      }
    }
    return outcomes;
  }
}
