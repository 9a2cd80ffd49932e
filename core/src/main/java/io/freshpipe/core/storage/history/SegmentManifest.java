package io.freshpipe.core.storage.history;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A cache of a partition's segment summaries and verification times. The directory listing decides
 * which segments exist, so a manifest may be outdated, damaged or absent.
 *
 * <p>The file is a version byte and length-prefixed pages, each with a list of entries.
 */
final class SegmentManifest {
  private static final int VERSION = 3;
  private static final int VERSION_WITHOUT_STUBS = 1;
  private static final int ENTRIES_PER_PAGE = 256;

  record Entry(long sequence, long sizeBytes, long verifiedMillis, SegmentSummary summary) {
    SegmentName getName() {
      return new SegmentName(summary.firstOffset(), summary.lastOffset(), sequence);
    }
  }

  private SegmentManifest() {}

  /** Reads one page in each slice, and returns the entries before the first fault, if any. */
  static final class ReadTask implements SlicedTask<Map<SegmentName, Entry>> {
    private final SegmentDirectory directory;
    private final Map<SegmentName, Entry> entries = new HashMap<>();
    private @Nullable ByteReader contents;
    private int version;

    ReadTask(SegmentDirectory directory) {
      this.directory = directory;
    }

    @Override
    public @Nullable Map<SegmentName, Entry> runSlice() {
      try {
        if (contents == null) {
          contents = readFile();
          version = contents.readByte();
          return version >= VERSION_WITHOUT_STUBS && version <= VERSION ? null : entries;
        }
        readPage(contents.readBytes());
        return contents.hasRemaining() ? null : entries;
      } catch (IOException | MalformedDataException _) {
        return entries;
      }
    }

    private ByteReader readFile() throws IOException {
      try (FileStore.Reader file = directory.getFiles().openFile(directory.getManifestPath())) {
        byte[] bytes = new byte[Math.toIntExact(file.getSizeBytes())];
        file.readFully(0, bytes, 0, bytes.length);
        return new ByteReader(bytes);
      }
    }

    private void readPage(byte[] page) {
      try (PageDecoder decoder = new PageDecoder()) {
        ByteReader reader = decoder.decodePage(page, 0, page.length);
        reader
            .readList(() -> readEntry(reader, version))
            .forEach(entry -> entries.put(entry.getName(), entry));
      }
    }
  }

  /** Replaces the manifest, one page in each slice. */
  static final class WriteTask implements SlicedTask<Boolean> {
    private final SegmentDirectory directory;
    private final Iterator<SegmentRange> ranges;
    private FileStore.@Nullable Writer file;

    WriteTask(SegmentDirectory directory, Coverage coverage) {
      this.directory = directory;
      ranges = coverage.searchDescending(_ -> true);
    }

    @Override
    public @Nullable Boolean runSlice() throws IOException {
      ByteWriter output = new ByteWriter();
      if (file == null) {
        file = directory.createFile(directory.getManifestPath());
        output.writeByte(VERSION);
      } else if (ranges.hasNext()) {
        output.writeBytes(encodeNextPage());
      } else {
        directory.publishFile(file);
        return true;
      }
      file.write(output.getArray(), 0, output.getSize());
      return null;
    }

    @Override
    public void close() throws IOException {
      if (file != null) {
        file.close();
      }
    }

    private byte[] encodeNextPage() {
      List<Segment> segments = new ArrayList<>();
      while (segments.size() < ENTRIES_PER_PAGE && ranges.hasNext()) {
        segments.add(ranges.next().getSegment());
      }
      ByteWriter entries = new ByteWriter();
      entries.writeList(segments, segment -> writeEntry(segment, entries));
      ByteWriter page = new ByteWriter();
      try (PageEncoder encoder = new PageEncoder()) {
        encoder.writePage(entries, page);
      }
      return page.toByteArray();
    }
  }

  private static void writeEntry(Segment segment, ByteWriter writer) {
    writer.writeVarLong(segment.getName().sequence());
    writer.writeVarLong(segment.getSizeBytes());
    writer.writeSignedVarLong(segment.getVerifiedMillis());
    segment.getSummary().writeTo(writer);
    segment.getSummary().sections().forEach(section -> writer.writeByte(section.version()));
    Stub stub = segment.getSummary().stub();
    writer.writeBoolean(stub != null);
    if (stub != null) {
      stub.writeTo(writer);
    }
    ByteWriter fields = new ByteWriter();
    segment.getSummary().writeOptionalFields(fields);
    writer.writeBytes(fields.toByteArray());
  }

  private static Entry readEntry(ByteReader reader, int version) {
    return new Entry(
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readSignedVarLong(),
        SegmentSummary.read(reader, SegmentFormat.VERSION)
            .mapSections(section -> section.withVersion(reader.readByte()))
            .withStub(
                version > VERSION_WITHOUT_STUBS && reader.readBoolean()
                    ? Stub.readFrom(reader)
                    : null)
            .readOptionalFields(
                new ByteReader(version == VERSION ? reader.readBytes() : new byte[0])));
  }
}
