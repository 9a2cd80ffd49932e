package io.freshpipe.core.history;

import io.freshpipe.core.runtime.FileStore;
import io.freshpipe.core.runtime.SlicedTask;
import io.freshpipe.protocol.MalformedDataException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Lists a partition's segments, and reads the summary of one in each slice. */
final class LoadTask implements SlicedTask<List<Segment>> {
  private final SegmentDirectory directory;
  private final List<Segment> segments = new ArrayList<>();
  private final SegmentManifest.ReadTask manifestTask;
  private @Nullable Map<SegmentName, SegmentManifest.Entry> manifest;
  private @Nullable Iterator<FileStore.FileInfo> files;

  LoadTask(SegmentDirectory directory) {
    this.directory = directory;
    manifestTask = new SegmentManifest.ReadTask(directory);
  }

  @Override
  public @Nullable List<Segment> runSlice() throws IOException {
    if (manifest == null) {
      manifest = manifestTask.runSlice();
      return null;
    }
    if (files == null) {
      files = directory.getFiles().listFiles(directory.getPath()).iterator();
    } else {
      loadSegment(files.next(), manifest);
    }
    return files.hasNext() ? null : segments;
  }

  private void loadSegment(
      FileStore.FileInfo file, Map<SegmentName, SegmentManifest.Entry> entries) {
    SegmentName name = SegmentName.parse(file.name());
    if (name == null) {
      return;
    }
    SegmentSummary summary;
    try (FileStore.Reader reader = directory.getFiles().openFile(file.name())) {
      summary = SegmentFooter.read(reader, name).summary();
    } catch (IOException | MalformedDataException e) {
      segments.add(Segment.createDamaged(directory, name, file.sizeBytes(), e));
      return;
    }
    Segment segment = new Segment(directory, name, file.sizeBytes(), summary);
    SegmentManifest.Entry entry = entries.get(name);
    segment.setVerifiedMillis(entry == null ? 0 : entry.verifiedMillis());
    segments.add(segment);
  }
}
