package io.freshpipe.core.storage.history;

import io.freshpipe.core.storage.objects.StoredObject;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.List;

/**
 * What a stub file knows of its segment. The file has each section's index and filters, so that a
 * duplicate lookup needs the store only after a match. The stripes are in {@code object}.
 *
 * @param version the format version of the object
 */
record Stub(StoredObject object, int version) {
  /** The last byte of a stub file, in place of a segment's version. */
  static final int FILE_VERSION = 0x81;

  /** Bytes of the segment, from {@code start} to before {@code end}. */
  record Span(long start, long end) {}

  static Stub readFrom(ByteReader reader) {
    return new Stub(StoredObject.readFrom(reader), reader.readByte());
  }

  void writeTo(ByteWriter writer) {
    object.writeTo(writer);
    writer.writeByte(version);
  }

  /** Returns the parts of a segment that its stub file starts with, in order. */
  static List<Span> listLocalSpans(SegmentSummary summary) {
    return summary.sections().stream()
        .map(
            section ->
                new Span(
                    section.indexPosition(),
                    section
                        .filters()
                        .getLast()
                        .getPagePosition(section.filters().getLast().pageCount())))
        .toList();
  }

  /**
   * Returns the position in the stub file of a segment's bytes, or -1 if only the object has them.
   */
  static long findLocalPosition(SegmentSummary summary, long position, int length) {
    long localStart = 0;
    for (Span span : listLocalSpans(summary)) {
      if (position >= span.start() && position + length <= span.end()) {
        return localStart + position - span.start();
      }
      localStart += span.end() - span.start();
    }
    return -1;
  }
}
