package io.freshpipe.core.storage.history;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.storage.objects.StoredObject;
import io.freshpipe.protocol.MalformedDataException;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads one segment, opening it at the first read. A failure marks the file or its object damaged.
 */
final class SegmentFile implements Closeable {
  private static final int MAX_CACHED_FILE_BYTES = 16 << 10;
  private static final long WHOLE_FILE_POSITION = -1;

  private final Segment segment;
  private final PageDecoder decoder;
  private final @Nullable LookupCache cache;
  private FileStore.@Nullable Reader reader;
  private @Nullable SlowReadMeter meter;
  private boolean mayReadStore = true;

  SegmentFile(Segment segment) {
    this(segment, new PageDecoder());
  }

  /** Shares {@code decoder} with other files, all of which must be closed together. */
  SegmentFile(Segment segment, PageDecoder decoder) {
    this(segment, decoder, null);
  }

  /**
   * Keeps a small file whole in {@code cache}, since opening it costs more than folding it. No
   * entry is invalidated: contents that fail a checksum make the {@link Segment} corrupt
   * permanently.
   */
  SegmentFile(Segment segment, PageDecoder decoder, @Nullable LookupCache cache) {
    this.cache =
        segment.getSizeBytes() <= MAX_CACHED_FILE_BYTES && !segment.isStub() ? cache : null;
    this.segment = segment;
    this.decoder = decoder;
  }

  void setMeter(@Nullable SlowReadMeter meter) {
    this.meter = meter;
  }

  /** Makes reads of a stub's records fail with a {@link StoreRequiredException}. */
  void forbidStoreReads() {
    mayReadStore = false;
  }

  void readFully(long position, byte[] destination, int start, int length) throws IOException {
    StoredObject object = segment.findObject();
    if (object != null) {
      long localPosition = Stub.findLocalPosition(segment.getSummary(), position, length);
      if (localPosition < 0 || !segment.hasFile()) {
        readFromStore(object, position, destination, start, length);
      } else {
        readFromDisk(localPosition, destination, start, length);
      }
      return;
    }
    if (cache == null || position < 0 || position > segment.getSizeBytes() - length) {
      readFromDisk(position, destination, start, length);
      return;
    }
    byte[] contents = cache.findValue(segment, WHOLE_FILE_POSITION, byte[].class);
    if (contents == null) {
      contents = new byte[(int) segment.getSizeBytes()];
      readFromDisk(0, contents, 0, contents.length);
      cache.putValue(segment, WHOLE_FILE_POSITION, contents, contents.length);
    }
    System.arraycopy(contents, (int) position, destination, start, length);
  }

  private void readFromStore(
      StoredObject object, long position, byte[] destination, int start, int length)
      throws IOException {
    if (!mayReadStore) {
      throw new StoreRequiredException();
    }
    try {
      new ObjectReader(segment.getDirectory(), object)
          .readFully(position, destination, start, length);
    } catch (IOException | MalformedDataException e) {
      throw reportStoreFailure(object, e);
    }
  }

  /** The stub stays in use, since no peer has a better one. */
  private IOException reportStoreFailure(StoredObject object, Exception cause) {
    segment.getDirectory().getDamagedObjects().recordFailure(object, cause);
    return new ObjectReadException(object, segment.getDirectory().getPartition(), cause);
  }

  private void readFromDisk(long position, byte[] destination, int start, int length)
      throws IOException {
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
      StoredObject object = segment.findObject();
      throw object == null ? reportDamage(e) : reportStoreFailure(object, e);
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
