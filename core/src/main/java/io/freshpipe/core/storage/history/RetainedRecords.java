package io.freshpipe.core.storage.history;

import io.freshpipe.core.base.runtime.CompilationTask;
import io.freshpipe.core.compute.expression.GroupEvaluator;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the records that hold a section's {@link RetainedValues}, in one pass for each {@code
 * group_by}, and then selects the records to keep in a last pass in the same order. A pass in which
 * one key's groups exceed the heap limit is replaced by two that each take half of the groups.
 */
final class RetainedRecords {
  private static final Logger LOG = LoggerFactory.getLogger(RetainedRecords.class);
  private static final int RECORDS_PER_STEP = 2048;
  private static final int GROUP_OVERHEAD_BYTES = 128;

  private final long cutoffTime;
  private final Supplier<MergingCursor> cursorFactory;
  private final long maxGroupBytes;
  private final Deque<Supplier<Pass>> pendingPasses = new ArrayDeque<>();
  private final BitSet retainedNumbers = new BitSet();
  private @Nullable Pass pass;
  private int classifiedCount;
  private boolean keepsAllRecords;

  /** A search among the rows whose key's hash has {@code remainder} modulo {@code divisor}. */
  private final class Pass {
    private final RetainedValues values;
    private final long divisor;
    private final long remainder;
    private final MergingCursor records;
    private final NewestRecords newest;
    private final GroupEvaluator groups;
    // A record from this time on may leave its row, so it supersedes no other.
    private final long endTime;
    private Map<ByteBuffer, Integer> rowIndexesByKey = new HashMap<>();
    private long groupBytes;
    private byte[] key = new byte[0];
    private int recordNumber;

    Pass(RetainedValues values, long divisor, long remainder) {
      this.values = values;
      this.divisor = divisor;
      this.remainder = remainder;
      endTime = values.mayRegroupRecords() ? cutoffTime : Long.MAX_VALUE;
      newest = new NewestRecords(values);
      groups = Objects.requireNonNull(new CompilationTask<>(values::compileGroups).runSlice());
      records = cursorFactory.get();
    }

    /** Returns true once the pass has ended. */
    boolean runStep() throws IOException {
      if (records.startNextInput()) {
        return false;
      }
      for (int i = 0; i < RECORDS_PER_STEP; i++) {
        SortedRecords record = records.next();
        if (record == null) {
          newest.drainTo(retainedNumbers);
          return true;
        }
        addRecord(record);
        if (groupBytes > maxGroupBytes) {
          pendingPasses.add(() -> new Pass(values, 2 * divisor, remainder));
          pendingPasses.add(() -> new Pass(values, 2 * divisor, remainder + divisor));
          return true;
        }
      }
      return false;
    }

    private void addRecord(SortedRecords record) {
      recordNumber++;
      if (!record.hasKey(key, 0, key.length)) {
        newest.drainTo(retainedNumbers);
        key = record.copyKey();
        rowIndexesByKey = rowIndexesByKey.isEmpty() ? rowIndexesByKey : new HashMap<>();
        groupBytes = 0;
      }
      if (record.getTimeMillis() >= endTime
          || !record.getKind().isFolded(values.legacyOrder(), record.getTimeMillis())
          || values
              .expiredRecords()
              .containsRecord(record.getTimeMillis(), record.getLogAppendTimeMillis())) {
        return;
      }
      int rowIndex = values.groupBy().isEmpty() ? 0 : findRowIndex(record);
      if (rowIndex >= 0) {
        newest.addRecord(rowIndex, record, recordNumber);
      }
    }

    /** Returns -1 if the record has no group, or one of another pass. */
    private int findRowIndex(SortedRecords record) {
      ByteWriter rowKey = groups.findRowKey(key, 0, key.length, record);
      if (rowKey == null
          || Math.floorMod(EventFilter.hashBytes(rowKey.getArray(), 0, rowKey.getSize()), divisor)
              != remainder) {
        return -1;
      }
      return rowIndexesByKey.computeIfAbsent(
          ByteBuffer.wrap(rowKey.toByteArray()),
          _ -> {
            groupBytes += GROUP_OVERHEAD_BYTES + rowKey.getSize() + newest.estimateRowBytes();
            return rowIndexesByKey.size();
          });
    }
  }

  /**
   * Each cursor of {@code cursorFactory} has all of the section's records, with the rule's retained
   * fields.
   */
  RetainedRecords(RetentionRule rule, Supplier<MergingCursor> cursorFactory, long maxGroupBytes) {
    cutoffTime = rule.cutoffTime();
    this.cursorFactory = cursorFactory;
    this.maxGroupBytes = maxGroupBytes;
    rule.retainedValues().forEach(values -> pendingPasses.add(() -> new Pass(values, 1, 0)));
  }

  /** Does one step of the search, and returns true when that is complete. */
  boolean runSearchStep() throws IOException {
    if (pass == null) {
      startPass();
    } else if (pass.runStep()) {
      pass = null;
    }
    return pass == null && pendingPasses.isEmpty();
  }

  /** Without its groups, any record may be the newest of one, so all are kept. */
  private void startPass() {
    try {
      pass = pendingPasses.remove().get();
    } catch (MalformedDataException e) {
      LOG.warn("Retention keeps expired events, since a group_by does not compile", e);
      keepsAllRecords = true;
      pendingPasses.clear();
    }
  }

  /** Classifies the next record of the last pass. */
  boolean isKept(SortedRecords record) {
    return retainedNumbers.get(++classifiedCount)
        || keepsAllRecords
        || record.getTimeMillis() >= cutoffTime;
  }
}
