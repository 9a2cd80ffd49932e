package io.freshpipe.core.storage.history;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.MalformedDataException;
import java.io.IOException;

/** The summary of a segment file, and the checksum of all its bytes before the trailer. */
record SegmentFooter(SegmentSummary summary, long fileChecksum, int version) {
  private static final int FIRST_READ_BYTES = 4096;

  /** Reads the footer, and verifies that it has the offsets of {@code name}. */
  static SegmentFooter read(FileStore.Reader file, SegmentName name) throws IOException {
    long bodyBytes = file.getSizeBytes() - SegmentFormat.TRAILER_BYTES;
    if (bodyBytes <= 0) {
      throw new MalformedDataException("the file has only " + file.getSizeBytes() + " bytes");
    }
    byte[] tail = readTail(file, (int) Math.min(file.getSizeBytes(), FIRST_READ_BYTES));
    ByteReader trailer = new ByteReader(tail);
    trailer.skipBytes(tail.length - SegmentFormat.TRAILER_BYTES);
    long summaryLength = trailer.readLong();
    long fileChecksum = trailer.readLong();
    long magic = trailer.readLong();
    int version = (int) (magic >>> SegmentFormat.VERSION_SHIFT);
    if ((magic ^ SegmentFormat.MAGIC) << Byte.SIZE != 0
        || version < 1
        || (version > SegmentFormat.VERSION && version != Stub.FILE_VERSION)) {
      throw new MalformedDataException(
          "unknown magic number or version " + Long.toHexString(magic));
    }
    if (summaryLength <= 0 || summaryLength > Math.min(bodyBytes, 1 << 30)) {
      throw new MalformedDataException("invalid summary length " + summaryLength);
    }
    int footerLength = (int) summaryLength + SegmentFormat.TRAILER_BYTES;
    if (footerLength > tail.length) {
      tail = readTail(file, footerLength);
    }
    try (PageDecoder decoder = new PageDecoder()) {
      ByteReader page = decoder.decodePage(tail, tail.length - footerLength, (int) summaryLength);
      Stub stub = version == Stub.FILE_VERSION ? Stub.readFrom(page) : null;
      SegmentSummary summary =
          SegmentSummary.read(page, stub == null ? version : stub.version()).withStub(stub);
      if (version >= SegmentFormat.VERSION) {
        summary = summary.readOptionalFields(page);
      }
      // No checksum covers the version, but the page has one, and fits only its version's layout.
      if (page.hasRemaining() || computeSectionsEnd(summary) != bodyBytes - summaryLength) {
        throw new MalformedDataException("the summary does not have format version " + version);
      }
      if (summary.firstOffset() != name.firstOffset()
          || summary.lastOffset() != name.lastOffset()) {
        throw new MalformedDataException(
            "the file holds offsets " + summary.firstOffset() + " to " + summary.lastOffset());
      }
      return new SegmentFooter(summary, fileChecksum, version);
    }
  }

  private static long computeSectionsEnd(SegmentSummary summary) {
    if (summary.stub() != null) {
      return Stub.listLocalSpans(summary).stream()
          .mapToLong(span -> span.end() - span.start())
          .sum();
    }
    return summary.sections().stream()
        .flatMap(section -> section.filters().stream())
        .mapToLong(filter -> filter.getPagePosition(filter.pageCount()))
        .max()
        .orElse(0);
  }

  private static byte[] readTail(FileStore.Reader file, int length) throws IOException {
    byte[] tail = new byte[length];
    file.readFully(file.getSizeBytes() - length, tail, 0, length);
    return tail;
  }
}
