package io.freshpipe.core.storage.history;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.protocol.MalformedDataException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads the footer of one listed segment in each slice. */
final class FooterReadTask implements SlicedTask<List<Segment>> {
  private final SegmentDirectory directory;
  private final List<FileStore.FileInfo> files;
  private final List<Segment> segments = new ArrayList<>();

  FooterReadTask(SegmentDirectory directory, List<FileStore.FileInfo> files) {
    this.directory = directory;
    this.files = files;
  }

  @Override
  public @Nullable List<Segment> runSlice() {
    if (segments.size() < files.size()) {
      segments.add(readSegment(files.get(segments.size())));
    }
    return segments.size() < files.size() ? null : segments;
  }

  private Segment readSegment(FileStore.FileInfo file) {
    SegmentName name = Objects.requireNonNull(SegmentName.parse(file.name()));
    try (FileStore.Reader reader = directory.getFiles().openFileForRandomReads(file.name())) {
      return new Segment(
          directory, name, reader.getSizeBytes(), SegmentFooter.read(reader, name).summary());
    } catch (IOException | MalformedDataException e) {
      return Segment.createDamaged(directory, name, file.sizeBytes(), e);
    }
  }
}
