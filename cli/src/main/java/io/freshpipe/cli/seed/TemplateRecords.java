package io.freshpipe.cli.seed;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshpipe.bench.workload.EventGenerator;
import io.freshpipe.bench.workload.SeededHistory;
import io.freshpipe.bench.workload.Workload;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;

/** Generates the live records of one partition, a segment at a time. Thread-safe. */
final class TemplateRecords {
  /** Just under the limit of a merged segment, so that nodes leave the files as they are. */
  private static final int MAX_SEGMENT_RECORDS = 2_000_000;

  private static final int BATCH_RECORD_COUNT = 256;

  /** Older events are never late, so that none crosses the edge of a 30-day window. */
  private static final long MAX_LATE_AGE_MILLIS = 27 * SeededHistory.DAY_MILLIS;

  private final SeededHistory history;
  private final Workload workload;
  private final List<TemplateSection> sections;

  /** The records of one segment, which lie within one day. The bounds are in traffic seconds. */
  record Span(long dayMillis, double startSeconds, double endSeconds) {}

  TemplateRecords(Workload workload, Catalog catalog, SeededHistory history) {
    this.history = history;
    this.workload = workload;
    sections = TemplateSection.createAll(workload, catalog, history);
  }

  List<Span> planSegments() {
    List<Span> spans = new ArrayList<>();
    for (long day = history.getStartMillis();
        day < history.endMillis();
        day += SeededHistory.DAY_MILLIS) {
      double start = history.toTrafficSeconds(day);
      double dayEnd = history.toTrafficSeconds(day + SeededHistory.DAY_MILLIS);
      long recordCount = countRecordsBefore(dayEnd) - countRecordsBefore(start);
      for (long remaining = Math.ceilDiv(recordCount, MAX_SEGMENT_RECORDS);
          remaining > 0;
          remaining--) {
        double end = dayEnd - (dayEnd - start) * (remaining - 1) / remaining;
        spans.add(new Span(day, start, end));
        start = end;
      }
    }
    return spans;
  }

  long countRecordsBefore(double trafficSeconds) {
    return sections.stream().mapToLong(section -> section.countRecordsBefore(trafficSeconds)).sum();
  }

  List<RecordBatch> generateBatches(Span span) {
    long firstOffset = countRecordsBefore(span.startSeconds) + 1;
    SplittableRandom random = new SplittableRandom(firstOffset).split();
    long ageMillis = history.endMillis() - history.toTimeMillis(span.endSeconds);
    List<TemplateSection.KeyWriter> keyWriters = new ArrayList<>();
    sections.forEach(section -> section.addKeyWriters(span, ageMillis, keyWriters));
    Collections.shuffle(keyWriters, random);

    List<RecordBatch> batches = new ArrayList<>();
    RecordWriter writer = new RecordWriter();
    ByteWriter records = new ByteWriter();
    double stepSeconds = (span.endSeconds - span.startSeconds) / keyWriters.size();
    for (int start = 0; start < keyWriters.size(); start += BATCH_RECORD_COUNT) {
      int end = Math.min(keyWriters.size(), start + BATCH_RECORD_COUNT);
      long sendTime = 0;
      for (int index = start; index < end; index++) {
        sendTime =
            Math.clamp(
                history.toTimeMillis(span.startSeconds + index * stepSeconds),
                span.dayMillis,
                span.dayMillis + SeededHistory.DAY_MILLIS - 1);
        long latenessMillis =
            ageMillis < MAX_LATE_AGE_MILLIS
                ? EventGenerator.sampleLatenessMillis(workload.getFile().load(), random)
                : 0;
        writer.beginEvent(createEventId(ageMillis, random), sendTime - latenessMillis);
        keyWriters.get(index).writeRecord(firstOffset + index, random, writer, records);
      }
      batches.add(RecordBatch.create(firstOffset + start, end - start, sendTime, false, records));
      records.truncate(0);
    }
    return batches;
  }

  /** No live event is late enough to be compared with an older id, so that can be short. */
  private static byte[] createEventId(long ageMillis, SplittableRandom random) {
    return ageMillis < SeededHistory.DENSE_MILLIS
        ? new UUID(random.nextLong(), random.nextLong()).toString().getBytes(UTF_8)
        : new byte[] {'e'};
  }
}
