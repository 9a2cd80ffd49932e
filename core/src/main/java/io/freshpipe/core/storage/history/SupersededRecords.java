package io.freshpipe.core.storage.history;

import io.freshpipe.core.base.erasure.RecordEraser;
import io.freshpipe.protocol.catalog.TableSchema;
import io.freshpipe.protocol.record.RowOrder;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds the records of a table's section that can never be a row again, and then omits them from a
 * last pass in the same order. Each pass of the search reads the rewrite's inputs beside some of
 * the later segments.
 */
final class SupersededRecords implements Closeable {
  /** Limits the open files and read buffers of a pass. */
  static final int LATER_RANGES_PER_PASS = 8;

  private static final int RECORDS_PER_STEP = 2048;

  /** The number of a later segment's record. Those of the inputs start at 1. */
  private static final int NO_NUMBER = 0;

  private record Winner(RowOrder order, int recordNumber) {}

  private final TableCompaction compaction;
  private final TableSchema table;
  private final long sectionId;
  private final long lastInputOffset;
  private final int[] fieldIndexes;
  private final RecordEraser eraser;
  private final Function<int[], List<SegmentScanner>> inputScannerFactory;
  private final Deque<SegmentRange> pendingRanges = new ArrayDeque<>();
  private final List<SegmentScanner> laterScanners = new ArrayList<>();
  private final BitSet supersededNumbers = new BitSet();
  // One for each source of the current key.
  private final List<Winner> winners = new ArrayList<>();
  private @Nullable MergingCursor records;
  private byte[] key = new byte[0];
  private int recordNumber;
  private int classifiedCount;

  /** {@code inputScannerFactory} scans the inputs' section, with event ids and the given fields. */
  SupersededRecords(
      TableCompaction compaction,
      TableSchema table,
      long sectionId,
      long lastInputOffset,
      Function<int[], List<SegmentScanner>> inputScannerFactory) {
    this.compaction = compaction;
    this.table = table;
    this.sectionId = sectionId;
    this.lastInputOffset = lastInputOffset;
    this.inputScannerFactory = inputScannerFactory;
    fieldIndexes =
        new int[] {TableSchema.SOURCE_INDEX, TableSchema.SEQUENCE_INDEX, table.versionFieldIndex()};
    eraser = RecordEraser.forAllErasures(compaction.catalog());
    compaction.laterRanges().stream()
        .filter(range -> range.getSegment().getSummary().findSection(sectionId) != null)
        .forEach(pendingRanges::add);
  }

  /** Does one step of the search, and returns true when that is complete. */
  boolean runSearchStep() throws IOException {
    if (records == null) {
      records = startPass();
    }
    if (records.startNextInput()) {
      return false;
    }
    for (int i = 0; i < RECORDS_PER_STEP; i++) {
      SortedRecords record = records.next();
      if (record == null) {
        records = null;
        close();
        return pendingRanges.isEmpty();
      }
      addRecord(record);
    }
    return false;
  }

  /** Classifies the next record of the last pass. */
  boolean isKept(SortedRecords record) {
    return !supersededNumbers.get(++classifiedCount);
  }

  @Override
  public void close() throws IOException {
    while (!laterScanners.isEmpty()) {
      laterScanners.removeLast().close();
    }
  }

  private MergingCursor startPass() {
    while (laterScanners.size() < LATER_RANGES_PER_PASS && !pendingRanges.isEmpty()) {
      laterScanners.add(
          new SegmentScanner(
              pendingRanges.remove(), sectionId, fieldIndexes, true, Long.MIN_VALUE));
    }
    List<SegmentScanner> scanners = new ArrayList<>(inputScannerFactory.apply(fieldIndexes));
    scanners.addAll(laterScanners);
    recordNumber = 0;
    winners.clear();
    return new MergingCursor(scanners);
  }

  private void addRecord(SortedRecords record) {
    int number = record.getOffset() <= lastInputOffset ? ++recordNumber : NO_NUMBER;
    if (!record.hasKey(key, 0, key.length)) {
      key = record.copyKey();
      winners.clear();
    }
    if (record.getLogAppendTimeMillis() >= compaction.settledTime() || isErased(record)) {
      return;
    }
    RowOrder order = RowOrder.findOrder(record, record.isBackfill(), table);
    supersededNumbers.set(order == null ? number : updateWinner(new Winner(order, number)));
  }

  /** Returns the number of the record that has lost, or {@link #NO_NUMBER}. */
  private int updateWinner(Winner candidate) {
    for (int i = 0; i < winners.size(); i++) {
      RowOrder current = winners.get(i).order();
      if (current.source() == candidate.order().source()) {
        return (candidate.order().supersedes(current) ? winners.set(i, candidate) : candidate)
            .recordNumber();
      }
    }
    winners.add(candidate);
    return NO_NUMBER;
  }

  /** An erased row with a high version must not remove one that was written after the erasure. */
  private boolean isErased(SortedRecords record) {
    return eraser.eraseRecord(
            SegmentFormat.getStreamId(sectionId),
            SegmentFormat.getEntityId(sectionId),
            ByteBuffer.wrap(key),
            ByteBuffer.wrap(
                record.getEventIdArray(), record.getEventIdStart(), record.getEventIdLength()),
            record,
            record.getLogAppendTimeMillis())
        == null;
  }
}
