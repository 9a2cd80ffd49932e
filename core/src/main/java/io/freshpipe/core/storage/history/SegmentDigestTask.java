package io.freshpipe.core.storage.history;

import io.freshpipe.core.base.runtime.SlicedTask;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Decodes a whole segment from its file, and computes its {@link RecordDigest}. */
final class SegmentDigestTask implements SlicedTask<Long> {
  private final Segment segment;
  private final SegmentFile file;
  private final List<SectionSummary> sections;
  private final long heapBytes;
  private final RecordDigest digest = new RecordDigest();
  private int sectionIndex;
  // It shares the file, and so is not closed itself.
  private @Nullable SegmentScanner scanner;

  SegmentDigestTask(Segment segment) {
    this.segment = segment;
    segment.pin();
    file = new SegmentFile(segment);
    sections = segment.getSummary().sections();
    heapBytes =
        sections.stream()
            .mapToLong(section -> BlockReader.estimateHeapBytes(section, section.fieldCount()))
            .max()
            .orElse(0);
  }

  @Override
  public @Nullable Long runSlice() throws IOException {
    if (sectionIndex == sections.size()) {
      return digest.getValue();
    }
    SectionSummary section = sections.get(sectionIndex);
    if (scanner == null) {
      scanner =
          new SegmentScanner(
              new SegmentRange(segment, segment.getName().getOffsets()),
              file,
              section.sectionId(),
              IntStream.range(0, section.fieldCount()).toArray(),
              /* readsEventIds= */ true,
              /* readsLogAppendTimes= */ true,
              Long.MIN_VALUE);
    }
    int recordCount = scanner.decodeNextBlock();
    for (int i = 0; i < recordCount; i++) {
      scanner.seekInBlock(i);
      digest.addStoredRecord(scanner, section.sectionId());
    }
    if (recordCount == 0) {
      scanner = null;
      sectionIndex++;
    }
    return null;
  }

  @Override
  public long estimateHeapBytes() {
    return heapBytes;
  }

  @Override
  public void close() throws IOException {
    segment.unpin();
    file.close();
  }
}
