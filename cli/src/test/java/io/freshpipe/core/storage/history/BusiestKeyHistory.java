package io.freshpipe.core.storage.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Writes 36 days of one key at {@link #EVENTS_PER_SECOND}, in as many files as it would have. To
 * fit 3 GB, the last day's files hold all late events and a sixth of the others, and earlier files
 * hold 100 events. Each summary states the full count, so that the files are not merged. The newest
 * 30 are padded to their true size, for timing a copy.
 */
final class BusiestKeyHistory {
  static final String KEY = "m-1";
  static final int EVENTS_PER_SECOND = Integer.getInteger("eventsPerSecond", 12_000);
  static final int TRUE_SEGMENT_BYTES = 40_000_000;
  private static final int SEGMENT_COUNT = (int) (26_600L * EVENTS_PER_SECOND / 12_000);
  private static final int SEGMENT_RECORD_COUNT = 1_404_000;
  private static final int SEGMENT_MILLIS = SEGMENT_RECORD_COUNT * 1000 / EVENTS_PER_SECOND;
  static final long LAST_OFFSET = (long) SEGMENT_COUNT * SEGMENT_RECORD_COUNT;

  private BusiestKeyHistory() {}

  /** Returns a log-uniform duration from 1 s to 24 h. */
  static long drawLatenessMillis(SplittableRandom random) {
    return (long) (1000 * Math.pow(86_400, random.nextDouble()));
  }

  static void writeSegments(FileStore files, long endMillis) {
    SegmentDirectory directory = new SegmentDirectory(files, 0);
    IntStream.range(0, SEGMENT_COUNT)
        .parallel()
        // The permutation spreads the large files over the threads.
        .map(index -> index * 37 % SEGMENT_COUNT)
        .forEach(index -> writeSegment(directory, index, endMillis));
  }

  private static void writeSegment(SegmentDirectory directory, long index, long endMillis) {
    long ageMillis = (SEGMENT_COUNT - 1 - index) * SEGMENT_MILLIS;
    long logAppendTime = endMillis - ageMillis;
    SegmentName name =
        new SegmentName(index * SEGMENT_RECORD_COUNT + 1, (index + 1) * SEGMENT_RECORD_COUNT, 1);
    SortedRun records =
        createRecords(
            name.firstOffset(),
            ageMillis < 86_400_000 ? SEGMENT_RECORD_COUNT / 100 * 17 : 100,
            logAppendTime);
    try (SegmentOutput output = new SegmentOutput(directory.createFile(name));
        PageEncoder pages = new PageEncoder()) {
      if (index >= SEGMENT_COUNT - 30) {
        output.getBuffer().writeRaw(new byte[TRUE_SEGMENT_BYTES], 0, TRUE_SEGMENT_BYTES);
      }
      SectionEncoder encoder =
          new SectionEncoder(
              SegmentFormat.computeSectionId(1, 1),
              RetentionRule.KEEP_ALL,
              pages,
              output,
              new ArrayList<>());
      while (records.next()) {
        if (encoder.isBlockFull()) {
          encoder.encodeBlock();
        }
        encoder.addRecord(records, records);
      }
      SectionSummary section = null;
      while (section == null) {
        section = encoder.runFinishStep();
      }
      output
          .finishFile(
              new SegmentSummary(
                  name.firstOffset(),
                  name.lastOffset(),
                  logAppendTime,
                  logAppendTime,
                  logAppendTime,
                  List.of(copyWithFullCount(section))),
              pages)
          .publish();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static SortedRun createRecords(long firstOffset, int recordCount, long logAppendTime) {
    SplittableRandom random = new SplittableRandom(firstOffset);
    RecordWriter writer = new RecordWriter();
    ByteWriter encoded = new ByteWriter();
    for (long i = 0; i < recordCount; i++) {
      long arrivalTime = logAppendTime - (recordCount - i) * SEGMENT_MILLIS / recordCount;
      writer.beginEvent(
          ("e" + (firstOffset + i)).getBytes(UTF_8),
          arrivalTime - (i % 17 == 0 ? drawLatenessMillis(random) : 0));
      writer.writeRecord(1, 1, KEY.getBytes(UTF_8), encoded);
    }
    RecordBatch batch = RecordBatch.create(firstOffset, recordCount, logAppendTime, false, encoded);
    SortedRun records = new SortedRun();
    RecordCursor cursor = new RecordCursor();
    batch.resetCursor(cursor);
    for (long offset = firstOffset; cursor.next(); offset++) {
      records.addRecord(cursor, offset, false);
    }
    return records;
  }

  private static SectionSummary copyWithFullCount(SectionSummary section) {
    return new SectionSummary(
        section.sectionId(),
        SEGMENT_RECORD_COUNT,
        section.fieldCount(),
        section.minTime(),
        section.maxTime(),
        section.maxLiveTime(),
        section.purgedBeforeTime(),
        section.retainedFieldsHash(),
        section.dataPosition(),
        section.indexPosition(),
        section.indexLength(),
        section.version(),
        section.hasCappedOrAliasRecords(),
        section.filters());
  }
}
