package io.freshpipe.core.log.write;

import io.freshpipe.core.base.erasure.MaskedAliases;
import io.freshpipe.core.storage.history.DuplicateMatch;
import io.freshpipe.core.storage.history.DuplicateQuery;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.message.Request.Write;
import io.freshpipe.protocol.record.RecordCursor;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A write's records for a history lookup, followed by the masked aliases of its candidates. */
final class LookupRecords {
  private final byte[] records;
  private final BitSet candidates;
  private final int recordCount;
  private final List<Integer> maskedIndexes = new ArrayList<>();

  LookupRecords(PendingWrite write, BitSet writeCandidates, MaskedAliases aliases) {
    recordCount = write.recordCount;
    byte[] original = write.request.records();
    ByteWriter output = new ByteWriter(0);
    RecordCursor record = new RecordCursor();
    write.resetCursor(record);
    for (int i = 0; !aliases.erasures().entries().isEmpty() && record.next(); i++) {
      RecordCursor masked = writeCandidates.get(i) ? aliases.maskRecord(record) : null;
      if (masked != null) {
        if (maskedIndexes.isEmpty()) {
          output.writeRaw(original, 0, original.length);
        }
        maskedIndexes.add(i);
        output.writeRaw(masked.getArray(), masked.getRecordStart(), masked.getRecordLength());
      }
    }
    records = maskedIndexes.isEmpty() ? original : output.toByteArray();
    candidates = (BitSet) writeCandidates.clone();
    candidates.set(recordCount, recordCount + maskedIndexes.size());
  }

  DuplicateQuery createQuery(Write request, Catalog catalog, long evictedEndTime) {
    return new DuplicateQuery(
        records,
        candidates,
        catalog,
        index ->
            request.getSendTime(
                index < recordCount ? index : maskedIndexes.get(index - recordCount)),
        evictedEndTime);
  }

  /** Returns {@code copies} by the indexes of {@code DuplicateSet.setHistoryMatches}. */
  Map<Integer, DuplicateMatch> mapIndexes(Map<Integer, DuplicateMatch> copies) {
    if (maskedIndexes.isEmpty()) {
      return copies;
    }
    Map<Integer, DuplicateMatch> mapped = new HashMap<>();
    copies.forEach(
        (index, copy) ->
            mapped.put(
                index < recordCount ? index : ~maskedIndexes.get(index - recordCount), copy));
    return mapped;
  }
}
