package io.freshpipe.core.storage.history;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.storage.objects.ObjectKey;
import io.freshpipe.core.storage.objects.StoredObject;
import io.freshpipe.protocol.MalformedDataException;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Copies a segment to the store, and reads it back. It verifies both the source and the copy. */
final class UploadTask implements SlicedTask<StoredObject> {
  private final SegmentDirectory directory;
  private final Segment segment;
  private final ObjectKey key;
  private final @Nullable StoredObject original;
  private @Nullable FileVerifier source;
  private FileStore.@Nullable Writer destination;
  private @Nullable FileVerifier copy;

  /**
   * {@code original} is the damaged object of {@code key}, which only the same bytes may replace.
   */
  UploadTask(
      SegmentDirectory directory, Segment segment, ObjectKey key, @Nullable StoredObject original) {
    this.original = original;
    this.directory = directory;
    this.segment = segment;
    this.key = key;
    segment.pin();
  }

  @Override
  public @Nullable StoredObject runSlice() throws IOException {
    if (source == null || destination == null) {
      source = readSource(this::openSource);
      destination = directory.getStore().createObject(key.format());
    } else if (source.hasRemaining()) {
      destination.write(source.getChunk(), 0, readSource(source::readChunk));
    } else if (copy == null) {
      readSource(source::verifyFile);
      if (original != null) {
        source.requireChecksum(original.checksum());
      }
      destination.publish();
      copy =
          new FileVerifier(new ObjectReader(directory, describeObject(source)), segment.getName());
    } else if (copy.hasRemaining()) {
      copy.readChunk();
    } else {
      copy.requireChecksum(source.getObjectChecksum());
      return describeObject(source);
    }
    return null;
  }

  @Override
  public void close() throws IOException {
    segment.unpin();
    try (FileVerifier _ = source;
        FileStore.Writer _ = destination) {
      source = null;
      destination = null;
    }
  }

  /** A log that has lost entries may lack the object of a stub, which is then copied. */
  private FileVerifier openSource() throws IOException {
    StoredObject object = segment.findObject();
    return new FileVerifier(
        object == null ? segment.openFileForRandomReads() : new ObjectReader(directory, object),
        segment.getName());
  }

  private StoredObject describeObject(FileVerifier verified) {
    SegmentSummary summary = segment.getSummary();
    return new StoredObject(
        key.owner(),
        key.term(),
        key.sequence(),
        summary.firstOffset(),
        summary.lastOffset(),
        verified.getSizeBytes(),
        verified.getObjectChecksum(),
        summary.maxLogAppendTime());
  }

  private <T> T readSource(SlicedTask<T> read) throws IOException {
    try {
      return Objects.requireNonNull(read.runSlice());
    } catch (IOException | MalformedDataException e) {
      if (!segment.isStub()) {
        segment.markDamaged(e);
      }
      throw e;
    }
  }
}
