package io.freshpipe.core.storage.history;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.storage.objects.StoredObject;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** Writes a local file for a stored segment: a whole copy, or a stub. */
final class DownloadTask implements SlicedTask<Segment> {
  private static final int CHUNK_BYTES = 1 << 20;

  /** What is read and written. */
  enum Mode {
    WHOLE_COPY,
    /** The stub replaces local records, so the whole object is verified first. */
    EVICTION,
    STUB
  }

  private final SegmentDirectory directory;
  private final ObjectReader object;
  private final SegmentName name;
  private final Mode mode;
  private final Deque<Stub.Span> remainingSpans = new ArrayDeque<>();
  private @Nullable FileVerifier verifier;
  private FileStore.@Nullable Writer file;
  private @Nullable SegmentOutput output;
  private @Nullable SegmentSummary summary;

  DownloadTask(SegmentDirectory directory, StoredObject object, long sequence, Mode mode) {
    this.directory = directory;
    this.object = new ObjectReader(directory, object);
    this.mode = mode;
    name = new SegmentName(object.firstOffset(), object.lastOffset(), sequence);
  }

  @Override
  public @Nullable Segment runSlice() throws IOException {
    if (verifier == null || file == null) {
      verifier = new FileVerifier(object, name);
      file = directory.createFile(directory.getPath(name), mode == Mode.EVICTION);
    }
    if (mode != Mode.STUB && verifier.hasRemaining()) {
      int length = verifier.readChunk();
      if (mode == Mode.WHOLE_COPY) {
        file.write(verifier.getChunk(), 0, length);
      }
      if (!verifier.hasRemaining()) {
        verifier.requireChecksum(object.object().checksum());
      }
      return null;
    }
    if (mode == Mode.WHOLE_COPY) {
      SegmentSummary verified = verifier.verifyFile();
      directory.publishSegment(name, file);
      return new Segment(directory, name, object.getSizeBytes(), verified);
    }
    return runStubSlice(file);
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }

  private @Nullable Segment runStubSlice(FileStore.Writer destination) throws IOException {
    if (summary == null || output == null) {
      SegmentFooter footer = SegmentFooter.read(object, name);
      summary = footer.summary().withStub(new Stub(object.object(), footer.version()));
      remainingSpans.addAll(Stub.listLocalSpans(summary));
      output = new SegmentOutput(destination);
      return null;
    }
    if (output.flushChunk()) {
      return null;
    }
    Stub.Span span = remainingSpans.poll();
    if (span == null) {
      try (PageEncoder encoder = new PageEncoder()) {
        directory.publishSegment(name, output.finishFile(summary, encoder));
      }
      return new Segment(directory, name, output.getPosition(), summary);
    }
    byte[] chunk = new byte[(int) Math.min(CHUNK_BYTES, span.end() - span.start())];
    object.readFully(span.start(), chunk, 0, chunk.length);
    output.getBuffer().writeRaw(chunk, 0, chunk.length);
    if (span.start() + chunk.length < span.end()) {
      remainingSpans.addFirst(new Stub.Span(span.start() + chunk.length, span.end()));
    }
    return null;
  }
}
