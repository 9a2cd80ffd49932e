package io.freshpipe.core.history;

import io.freshpipe.core.runtime.FileStore;
import io.freshpipe.protocol.MalformedDataException;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one segment, opening it at the first read. Any failure marks the segment damaged. */
final class SegmentFile implements Closeable {
  private final Segment segment;
  private final PageDecoder decoder;
  private FileStore.@Nullable Reader reader;
  private @Nullable SlowReadMeter meter;

  SegmentFile(Segment segment) {
    this(segment, new PageDecoder());
  }

  /** Shares {@code decoder} with other files, all of which must be closed together. */
  SegmentFile(Segment segment, PageDecoder decoder) {
    this.segment = segment;
    this.decoder = decoder;
  }

  void setMeter(@Nullable SlowReadMeter meter) {
    this.meter = meter;
  }

  void readFully(long position, byte[] destination, int start, int length) throws IOException {
    long startNanos = meter == null ? 0 : meter.startRead();
    try {
      if (reader == null) {
        reader = segment.openFileForRandomReads();
      }
      reader.readFully(position, destination, start, length);
      if (meter != null) {
        meter.finishRead(startNanos);
      }
    } catch (IOException e) {
      throw reportDamage(e);
    }
  }

  boolean isOpen() {
    return reader != null;
  }

  BlockIndex readIndex(SectionSummary section) throws IOException {
    byte[] page = new byte[section.indexLength()];
    readFully(section.indexPosition(), page, 0, page.length);
    try {
      return BlockIndex.read(decoder.decodePage(page, 0, page.length), section);
    } catch (MalformedDataException e) {
      throw reportDamage(e);
    }
  }

  List<byte[]> readFilterPages(FilterSummary filter, int firstPage, int pageCount)
      throws IOException {
    int pageBytes = filter.pageBytes();
    byte[] contents = new byte[pageCount * pageBytes];
    readFully(filter.getPagePosition(firstPage), contents, 0, contents.length);
    List<byte[]> pages = new ArrayList<>();
    try {
      for (int start = 0; start < contents.length; start += pageBytes) {
        SegmentFormat.verifyChecksum(contents, start, pageBytes);
        pages.add(Arrays.copyOfRange(contents, start, start + pageBytes));
      }
    } catch (MalformedDataException e) {
      throw reportDamage(e);
    }
    return pages;
  }

  void decodeColumn(byte[] source, int start, int length, DecodedColumn column, long[] positions)
      throws IOException {
    try {
      column.decodePage(decoder, source, start, length, positions);
    } catch (MalformedDataException e) {
      throw reportDamage(e);
    }
  }

  @Override
  public void close() throws IOException {
    decoder.close();
    if (reader != null) {
      reader.close();
    }
  }

  private IOException reportDamage(Exception cause) {
    segment.markDamaged(cause);
    return new IOException("cannot read " + segment.getPath() + ": " + cause.getMessage(), cause);
  }
}
