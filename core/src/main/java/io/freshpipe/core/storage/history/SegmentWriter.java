package io.freshpipe.core.storage.history;

import io.freshpipe.core.base.erasure.InvalidRecordEraser;
import io.freshpipe.core.base.erasure.RecordEraser;
import io.freshpipe.protocol.PartitionKeys;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.record.FieldValues;
import io.freshpipe.protocol.rejected.RejectedFormat;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Writes and publishes one segment, section by section, in steps of about one slice each. */
final class SegmentWriter implements Closeable {
  private static final int RECORDS_PER_STEP = SegmentFormat.MAX_BLOCK_RECORDS;

  private final SegmentDirectory directory;
  private final SegmentName name;
  private final SegmentOutput output;
  private final PartitionKeys keys;
  private final RecordEraser eraser;
  private final boolean isReplacement;
  private long erasureId;
  private long compactedOffset;
  private final PageEncoder pageEncoder = new PageEncoder();
  private final List<SectionSummary> sections = new ArrayList<>();
  private final List<ColumnBuilder> columnPool = new ArrayList<>();
  private @Nullable PendingSection pending;

  SegmentWriter(SegmentDirectory directory, SegmentName name, boolean isReplacement)
      throws IOException {
    this(directory, name, isReplacement, directory.getKeys());
  }

  SegmentWriter(
      SegmentDirectory directory, SegmentName name, boolean isReplacement, PartitionKeys keys)
      throws IOException {
    this.keys = keys;
    this.isReplacement = isReplacement;
    eraser = directory.getEraser();
    erasureId = eraser.maxId();
    this.directory = directory;
    this.name = name;
    output = new SegmentOutput(directory.createFile(directory.getPath(name), isReplacement));
  }

  /** Starts a section with the records of {@code inputs} that {@code isIncluded} accepts. */
  void startSection(
      long sectionId,
      RetentionRule retention,
      List<? extends SortedRecords> inputs,
      Predicate<SortedRecords> isIncluded) {
    SectionEncoder encoder =
        new SectionEncoder(sectionId, retention, pageEncoder, output, columnPool);
    int entityId = SegmentFormat.getEntityId(sectionId);
    pending =
        new PendingSection(
            encoder,
            createErasure(sectionId),
            new MergingCursor(inputs),
            keys.equals(PartitionKeys.ALL)
                ? isIncluded
                : isIncluded.and(
                    record ->
                        keys.containsKey(
                            entityId,
                            record.getKeyArray(),
                            record.getKeyStart(),
                            record.getKeyLength())));
  }

  /** Applies the erasures to the records of one section, in their order. */
  interface SectionErasure {
    /** Returns null to omit {@code record}. */
    @Nullable FieldValues eraseRecord(SortedRecords record, @Nullable SortedRecords next);

    /** Returns whether {@link #eraseRecord} needs the next record, if the section has one. */
    default boolean needsNextRecord(SortedRecords record) {
      return false;
    }
  }

  private SectionErasure createErasure(long sectionId) {
    int streamId = SegmentFormat.getStreamId(sectionId);
    int entityId = SegmentFormat.getEntityId(sectionId);
    if (eraser.maxId() == 0) {
      return (record, _) -> record;
    }
    // Without the stream's keys, the erasures could not be applied.
    if (eraser.catalog().isStreamDropped(streamId)) {
      return (_, _) -> null;
    }
    if (entityId == RejectedFormat.ENTITY_ID) {
      return createInvalidRecordErasure(streamId);
    }
    return (record, _) ->
        eraser.eraseRecord(
            streamId,
            entityId,
            ByteBuffer.wrap(record.getKeyArray(), record.getKeyStart(), record.getKeyLength()),
            ByteBuffer.wrap(
                record.getEventIdArray(), record.getEventIdStart(), record.getEventIdLength()),
            record,
            record.getLogAppendTimeMillis());
  }

  /** A seal leaves the search to a rewrite, since live writes wait for seals. */
  private SectionErasure createInvalidRecordErasure(int streamId) {
    StreamSchema stream = eraser.catalog().findStream(streamId);
    if (stream == null) {
      return (record, _) -> record;
    }
    InvalidRecordEraser recordEraser =
        new InvalidRecordEraser(
            eraser.catalog().getErasures(),
            stream,
            isReplacement ? eraser.maxId() : InvalidRecordEraser.NO_SEARCH);
    return new SectionErasure() {
      @Override
      public FieldValues eraseRecord(SortedRecords record, @Nullable SortedRecords next) {
        if (!isReplacement && record.getLogAppendTimeMillis() <= eraser.maxId()) {
          erasureId = 0;
        }
        return recordEraser.eraseRecord(record, next);
      }

      @Override
      public boolean needsNextRecord(SortedRecords record) {
        return recordEraser.needsNextRecord(record);
      }
    };
  }

  /** Records the erasures that all inputs have applied. */
  void raiseErasureId(long inputId) {
    erasureId = Math.max(erasureId, inputId);
  }

  /** See {@link SegmentSummary#compactedOffset}. */
  void setCompactedOffset(long offset) {
    compactedOffset = offset;
  }

  /** Does one step. Returns false if none remains, so that a section may start or the file end. */
  boolean runStep() throws IOException {
    if (output.flushChunk()) {
      return true;
    }
    if (pending == null) {
      return false;
    }
    if (pending.runStep()) {
      pending = null;
    }
    return true;
  }

  /** Gives the sections that were copied without retention the state of their originals. */
  void keepRetentionState(LongFunction<SectionSummary> findOriginal) {
    sections.replaceAll(
        section ->
            section.purgedBeforeTime() > 0
                ? section
                : section.withRetentionOf(findOriginal.apply(section.sectionId())));
  }

  /** {@code maxPrecedingTime} bounds the event times of all offsets before the segment. */
  Segment publishSegment(long maxLogAppendTime, long maxLiveLogAppendTime, long maxPrecedingTime)
      throws IOException {
    long maxPrefixTime = Math.max(maxLogAppendTime, maxPrecedingTime);
    for (SectionSummary section : sections) {
      maxPrefixTime = Math.max(maxPrefixTime, section.maxTime());
    }
    SegmentSummary summary =
        new SegmentSummary(
                name.firstOffset(),
                name.lastOffset(),
                maxLogAppendTime,
                maxLiveLogAppendTime,
                maxPrefixTime,
                List.copyOf(sections))
            .withPartitionCount(keys.partitionCount())
            .withErasureId(erasureId)
            .withCompactedOffset(compactedOffset);
    directory.publishSegment(name, output.finishFile(summary, pageEncoder));
    return new Segment(directory, name, output.getPosition(), summary);
  }

  @Override
  public void close() throws IOException {
    pageEncoder.close();
    output.close();
  }

  private final class PendingSection {
    private final SectionEncoder encoder;
    private final SectionErasure erasure;
    private final MergingCursor records;
    private final Predicate<SortedRecords> isIncluded;
    private boolean exhausted;
    // An included record that was read ahead, and is the next to copy.
    private @Nullable SortedRecords lookahead;

    PendingSection(
        SectionEncoder encoder,
        SectionErasure erasure,
        MergingCursor records,
        Predicate<SortedRecords> isIncluded) {
      this.encoder = encoder;
      this.records = records;
      this.erasure = erasure;
      this.isIncluded = isIncluded;
    }

    /** Returns true when the section is complete. */
    boolean runStep() throws IOException {
      if (exhausted) {
        SectionSummary summary = encoder.runFinishStep();
        return summary != null && sections.add(summary);
      }
      if (encoder.isBlockFull()) {
        encoder.encodeBlock();
      } else if (!records.startNextInput()) {
        copyRecords();
      }
      return exhausted && encoder.isEmpty();
    }

    private void copyRecords() throws IOException {
      for (int i = 0; i < RECORDS_PER_STEP && !encoder.isBlockFull(); i++) {
        SortedRecords record = lookahead == null ? records.next() : lookahead;
        if (record == null) {
          exhausted = true;
          return;
        }
        if (lookahead == null && !isIncluded.test(record)) {
          continue;
        }
        lookahead = null;
        if (erasure.needsNextRecord(record)) {
          record = new CopiedRecord(record);
          SortedRecords next = records.next();
          lookahead = next != null && isIncluded.test(next) ? next : null;
        }
        FieldValues fields = erasure.eraseRecord(record, lookahead);
        if (fields != null) {
          encoder.addRecord(record, fields);
        }
      }
    }
  }
}
