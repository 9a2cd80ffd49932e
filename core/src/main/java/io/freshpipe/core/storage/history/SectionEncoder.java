package io.freshpipe.core.storage.history;

import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.record.FieldValues;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes one section into stripes, a block index and filters. */
final class SectionEncoder {
  private static final int MAX_STRIPE_BLOCKS = 64;
  static final int MAX_STRIPE_BYTES = 2 << 20;

  private final long sectionId;
  private final RetentionRule retention;
  private final PageEncoder pageEncoder;
  private final SegmentOutput output;
  private final long dataPosition;
  private final BlockBuilder block;
  private final ColumnEncoder columnEncoder;
  private final List<ByteWriter> stripeColumns = new ArrayList<>();
  private final ByteWriter stripeIndex = new ByteWriter();
  private final ByteWriter index = new ByteWriter();
  private final FilterEncoder filterEncoder = new FilterEncoder();
  private int stripeBlockCount;
  private long stripeBytes;
  private long recordCount;

  private long minTime = Long.MAX_VALUE;
  private long maxTime = Long.MIN_VALUE;
  private long maxLiveTime = Long.MIN_VALUE;
  private boolean hasCappedOrAliasRecords;
  private long indexPosition;
  private int indexLength;

  SectionEncoder(
      long sectionId,
      RetentionRule retention,
      PageEncoder pageEncoder,
      SegmentOutput output,
      List<ColumnBuilder> columnPool) {
    block = new BlockBuilder(columnPool);
    this.sectionId = sectionId;
    this.retention = retention;
    this.pageEncoder = pageEncoder;
    this.output = output;
    columnEncoder = new ColumnEncoder(pageEncoder);
    dataPosition = output.getPosition();
  }

  /** Adds a record. Of one that has expired, it stores only the retained fields. */
  void addRecord(SortedRecords record, FieldValues fields) {
    long time = record.getTimeMillis();
    block.addRecord(
        record, fields, time < retention.cutoffTime() ? retention.retainedFields() : null);
    recordCount++;
    minTime = Math.min(minTime, time);
    maxTime = Math.max(maxTime, time);
    if (!record.isBackfill()) {
      maxLiveTime = Math.max(maxLiveTime, time);
      hasCappedOrAliasRecords |= record.isAlias() || record.isCapped();
    }
  }

  boolean isEmpty() {
    return recordCount == 0;
  }

  /** Returns true if {@link #encodeBlock} must run before the next record. */
  boolean isBlockFull() {
    return block.isFull();
  }

  void encodeBlock() {
    filterEncoder.offerKeys(block);
    long[] eventHashes = block.copyEventHashes();
    BlockSummary summary = block.finishBlock();
    long[] eventTimes = block.getColumns().get(SegmentFormat.TIME_COLUMN).numbers;
    filterEncoder.addBlock(
        eventHashes, Arrays.copyOf(eventTimes, eventHashes.length), summary.hasSingleKey());
    summary.writeTo(stripeIndex);
    List<ColumnBuilder> columns = block.getColumns();
    stripeIndex.writeVarLong(columns.size());
    for (int i = 0; i < columns.size(); i++) {
      if (i == stripeColumns.size()) {
        stripeColumns.add(new ByteWriter());
      }
      int pageLength = columnEncoder.writePage(columns, i, stripeColumns.get(i));
      stripeIndex.writeVarLong(pageLength);
      stripeBytes += pageLength;
    }
    block.clearColumns();
    if (++stripeBlockCount == MAX_STRIPE_BLOCKS || stripeBytes >= MAX_STRIPE_BYTES) {
      flushStripe();
    }
  }

  /** Does one step of ending a section that is not empty. Returns its summary after the last. */
  @Nullable SectionSummary runFinishStep() {
    if (!block.isEmpty()) {
      encodeBlock();
    } else if (indexLength == 0) {
      writeIndex();
      filterEncoder.selectRanges(minTime, maxTime);
    } else {
      List<FilterSummary> filters = filterEncoder.runStep(output);
      return filters == null ? null : createSummary(filters);
    }
    return null;
  }

  private void flushStripe() {
    for (ByteWriter column : stripeColumns) {
      output.getBuffer().writeRaw(column.getArray(), 0, column.getSize());
      column.truncate(0);
    }
    // Each column may have been the largest in another stripe.
    if (stripeColumns.stream().mapToLong(column -> column.getArray().length).sum()
        > 4 * MAX_STRIPE_BYTES) {
      stripeColumns.clear();
    }
    index.writeVarLong(stripeBlockCount);
    index.writeRaw(stripeIndex.getArray(), 0, stripeIndex.getSize());
    stripeIndex.truncate(0);
    stripeBlockCount = 0;
    stripeBytes = 0;
  }

  private void writeIndex() {
    if (stripeBlockCount > 0) {
      flushStripe();
    }
    index.writeVarLong(0);
    indexPosition = output.getPosition();
    indexLength = pageEncoder.writePage(index, output.getBuffer());
  }

  private SectionSummary createSummary(List<FilterSummary> filters) {
    return new SectionSummary(
        sectionId,
        recordCount,
        block.getColumns().size() - SegmentFormat.FIRST_FIELD_COLUMN,
        minTime,
        maxTime,
        maxLiveTime,
        retention.cutoffTime(),
        retention.hashRetainedFields(),
        dataPosition,
        indexPosition,
        indexLength,
        SegmentFormat.VERSION,
        hasCappedOrAliasRecords,
        filters);
  }
}
