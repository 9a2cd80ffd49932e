package io.freshpipe.core.log.write;

import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordKind;
import java.util.ArrayList;
import java.util.List;

/**
 * The live duplicates of one step that have no live copy with their event time. They follow the
 * step's other records, whose offsets are thus unchanged. See
 * journal/bugs/duplicates-and-order/resent-duplicate-counts-twice.md.
 */
final class AliasBuffer {
  private final List<ByteWriter> entries = new ArrayList<>();
  private final RecordBatch.Options options = new RecordBatch.Options();
  private int recordCount;

  AliasBuffer(RecordKind kind, long lagMillis) {
    options.kind = kind;
    options.lagMillis = lagMillis;
  }

  void addRecord(RecordCursor record) {
    if (recordCount++ % WriteQueue.MAX_ENTRY_RECORDS == 0) {
      entries.add(new ByteWriter());
    }
    entries
        .getLast()
        .writeRaw(record.getArray(), record.getRecordStart(), record.getRecordLength());
  }

  void appendToLog(WritableLog log, long logAppendTime) {
    for (int i = 0; i < entries.size(); i++) {
      int count =
          Math.min(WriteQueue.MAX_ENTRY_RECORDS, recordCount - i * WriteQueue.MAX_ENTRY_RECORDS);
      RecordBatch batch =
          RecordBatch.create(
              log.getLastOffset() + 1, count, logAppendTime, false, options, entries.get(i));
      log.getGroup().propose(batch.payload());
    }
  }
}
