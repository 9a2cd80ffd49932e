package io.freshpipe.core.storage.migration;

import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.compute.expression.ExpressionCompiler;
import io.freshpipe.core.compute.expression.Scope;
import io.freshpipe.core.compute.expression.ViewScopes;
import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.core.storage.history.SegmentRange;
import io.freshpipe.core.storage.history.SegmentScanner;
import io.freshpipe.core.storage.rowstore.BaseDirectory;
import io.freshpipe.core.storage.rowstore.BaseSummary;
import io.freshpipe.core.storage.rowstore.RowBase;
import io.freshpipe.core.storage.rowstore.RowMemory;
import io.freshpipe.core.storage.rowstore.RowReplacer;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.LegacyOrder;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.record.FieldValues;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordKind;
import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a base from before 0.3.0 with one that equals a fold of its records. It refolds the keys
 * whose order has changed, whose row has a rounded sum of doubles or no longer decodes, and copies
 * all other rows. Its only write replaces the file atomically, so after a crash it starts again.
 *
 * <p>If those keys cannot be found, or exceed the heap limit, it deletes the base and returns the
 * empty one. The replica then copies a peer's base, or folds its history.
 */
public final class BaseMigrationTask implements SlicedTask<RowBase> {
  private static final Logger LOGGER = LoggerFactory.getLogger(BaseMigrationTask.class);

  private final ViewProgram program;
  private final RowBase base;
  private final BaseSummary summary;
  private final Records records;
  private final RowMemory memory;
  private final long heapBytes;
  // The streams of a first, last or last_n.
  private final BitSet orderedStreamIds = new BitSet();
  // The streams of a sum of doubles, whose rounding depended on how each replica had folded it.
  private final BitSet roundedStreamIds = new BitSet();
  private final RefoldedRows refoldedRows;
  private final RecordScan search;
  private final RecordScan refold;
  private final RowReplacer replacer;
  private Step step = Step.SEARCH_RECORDS;

  private enum Step {
    SEARCH_RECORDS,
    SEARCH_ROWS,
    REFOLD,
    WRITE,
    DELETE
  }

  /**
   * A partition's records from offset 1 through at least the base's.
   *
   * @param pin keeps the files of {@code ranges}
   */
  public record Records(Closeable pin, List<SegmentRange> ranges, List<RecordBatch> batches) {}

  /** Takes over {@code base} and {@code records}. */
  public BaseMigrationTask(
      ViewProgram program, Catalog catalog, RowBase base, Records records, RowMemory memory) {
    this.program = program;
    this.base = base;
    this.records = records;
    this.memory = memory;
    summary = base.getSummary();
    heapBytes = memory.getMaxFoldBytes();
    refoldedRows = new RefoldedRows(program, summary.evictionTime(), memory.getMaxRowBytes());
    search =
        new RecordScan(
            program, records, summary.offset(), this::openSearchScanner, this::checkRecord);
    refold =
        new RecordScan(
            program, records, summary.offset(), this::openRefoldScanner, refoldedRows::foldRecord);
    replacer = new RowReplacer(program, base);
    for (ViewDefinition.Feature feature : program.getDefinition().features()) {
      int streamId = feature.streamId();
      switch (feature.function()) {
        case FIRST, LAST, LAST_N -> orderedStreamIds.set(streamId);
        case SUM, AVG, STDDEV -> {
          Scope scope =
              ViewScopes.createStreamScope(Objects.requireNonNull(catalog.findStream(streamId)));
          if (ExpressionCompiler.analyze(Objects.requireNonNull(feature.value()), scope).type()
              == FieldType.DOUBLE) {
            roundedStreamIds.set(streamId);
          }
        }
        default -> {}
      }
      if (feature.windowMillis() == ViewDefinition.UNBOUNDED_WINDOW
          && Objects.requireNonNull(catalog.findStream(streamId)).computeMaxHorizon()
              > program.getLegacyOrder(streamId).horizon()) {
        // Since the upgrade, retention may have deleted a correction whose value a row still has.
        step = Step.DELETE;
      }
    }
  }

  @Override
  public @Nullable RowBase runSlice() throws IOException {
    // The other half is for the buffers of one segment and two bases.
    switch (refoldedRows.getHeapBytes() > heapBytes / 2 ? Step.DELETE : step) {
      case SEARCH_RECORDS -> step = search.runSlice() ? Step.SEARCH_ROWS : step;
      case SEARCH_ROWS ->
          step = replacer.findUndecodableRows(refoldedRows::addKey) ? Step.REFOLD : step;
      case REFOLD ->
          step = refoldedRows.getHeapBytes() == 0 || refold.runSlice() ? Step.WRITE : step;
      case WRITE -> {
        return writeRows();
      }
      case DELETE -> {
        return deleteBase();
      }
    }
    return null;
  }

  @Override
  public long estimateHeapBytes() {
    return heapBytes;
  }

  @Override
  public void close() throws IOException {
    try (base;
        Closeable _ = records.pin();
        search;
        refold) {
      replacer.close();
    }
  }

  @Override
  public void discardResult(RowBase result) {
    result.close();
  }

  private @Nullable SegmentScanner openSearchScanner(SegmentRange range, int streamId) {
    int entityId = program.getDefinition().entityId();
    return roundedStreamIds.get(streamId)
            || (orderedStreamIds.get(streamId) && range.hasCappedOrAliasRecords(streamId, entityId))
        ? range.openScanner(
            streamId,
            entityId,
            new int[0],
            program.computeMinEventTime(streamId, summary.evictionTime()))
        : null;
  }

  private SegmentScanner openRefoldScanner(SegmentRange range, int streamId) {
    int entityId = program.getDefinition().entityId();
    long evictionTime = summary.evictionTime();
    SegmentScanner scanner =
        range.openScanner(
            streamId,
            entityId,
            program.getFieldIndexes(
                streamId, range.getMaxEventTime(streamId, entityId), evictionTime),
            program.computeMinEventTime(streamId, evictionTime));
    scanner.setBlockFilter(
        block -> block.containsAnyKey(refoldedRows.getStatesByKey().navigableKeySet()));
    return scanner;
  }

  private void checkRecord(
      int streamId,
      byte[] keyArray,
      int keyStart,
      int keyLength,
      FieldValues record,
      long offset,
      boolean isBackfill) {
    if (roundedStreamIds.get(streamId)
        || (orderedStreamIds.get(streamId)
            && hasChangedOrder(record, program.getLegacyOrder(streamId)))) {
      refoldedRows.addKey(Arrays.copyOfRange(keyArray, keyStart, keyStart + keyLength));
    }
  }

  private static boolean hasChangedOrder(FieldValues record, LegacyOrder legacyOrder) {
    return record.getKind() == RecordKind.CORRECTION
        || (record.isCapped() && record.getOrderTimeMillis() < legacyOrder.secondLevelTime());
  }

  private @Nullable RowBase writeRows() throws IOException {
    RowBase migrated = replacer.writeRows(refoldedRows.getStatesByKey());
    if (migrated != null) {
      LOGGER.info(
          "partition {}: migrated the rows of group {}, and refolded {} keys",
          base.getDirectory().partition(),
          summary.programId(),
          refoldedRows.getStatesByKey().size());
    }
    return migrated;
  }

  private RowBase deleteBase() throws IOException {
    BaseDirectory directory = base.getDirectory();
    LOGGER.info(
        "partition {}: the migration rebuilds all rows of group {}",
        directory.partition(),
        summary.programId());
    directory
        .createDeletion(
            file -> file.programId() == summary.programId() && file.offset() <= summary.offset())
        .runSlice();
    return RowBase.createEmpty(directory, summary.programId(), memory);
  }
}
