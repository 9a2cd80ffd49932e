package io.freshpipe.core.storage.history;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.MemoryFileStore;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.record.ValueTag;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;

/** Decodes segments, for tests that search them. */
public final class SegmentInspector {
  private SegmentInspector() {}

  /** Returns the keys and string fields of a whole segment, or the keys in a stub's index. */
  public static Set<String> collectStrings(byte[] contents) throws IOException {
    MemoryFileStore files = new MemoryFileStore();
    try (FileStore.Writer file =
        files.createFile(new SegmentDirectory(files, 0).getPath(readName(contents)))) {
      file.write(contents, 0, contents.length);
      file.publish();
    }
    SegmentRange range = OfflineHistory.listRanges(files, 0).getFirst();
    Set<String> strings = new HashSet<>();
    for (SectionSummary section : range.getSegment().getSummary().sections()) {
      try (SegmentScanner record =
          new SegmentScanner(
              range,
              section.sectionId(),
              IntStream.range(0, section.fieldCount()).toArray(),
              false,
              Long.MIN_VALUE)) {
        record.setBlockFilter(
            block -> {
              strings.add(new String(block.firstKey(), StandardCharsets.UTF_8));
              strings.add(new String(block.lastKey(), StandardCharsets.UTF_8));
              return !range.needsObjectStore();
            });
        while (record.next()) {
          addStrings(record, strings);
        }
      }
    }
    return strings;
  }

  private static SegmentName readName(byte[] contents) {
    int trailerStart = contents.length - SegmentFormat.TRAILER_BYTES;
    int length = (int) new ByteReader(contents, trailerStart, Long.BYTES).readLong();
    try (PageDecoder decoder = new PageDecoder()) {
      ByteReader summary = decoder.decodePage(contents, trailerStart - length, length);
      if (contents[contents.length - 1] == (byte) Stub.FILE_VERSION) {
        Stub.readFrom(summary);
      }
      return new SegmentName(summary.readVarLong(), summary.readVarLong(), 1);
    }
  }

  private static void addStrings(SegmentScanner record, Set<String> strings) {
    strings.add(new String(record.copyKey(), StandardCharsets.UTF_8));
    for (int field = 0; field < record.getFieldCount(); field++) {
      if (record.getTag(field) == ValueTag.STRING) {
        strings.add(
            new String(
                record.getStringArray(field),
                record.getStringStart(field),
                record.getStringLength(field),
                StandardCharsets.UTF_8));
      }
    }
  }
}
