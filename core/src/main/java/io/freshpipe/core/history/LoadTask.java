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

/** Lists a partition's segments. It reads the footers of those that the manifest lacks. */
final class LoadTask implements SlicedTask<List<Segment>> {
  private static final int FILES_PER_SLICE = 256;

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
    }
    for (int i = 0; i < FILES_PER_SLICE && files.hasNext(); i++) {
      FileStore.FileInfo file = files.next();
      SegmentName name = SegmentName.parse(file.name());
      if (name == null) {
        continue;
      }
      SegmentManifest.Entry entry = manifest.get(name);
      if (entry == null || entry.sizeBytes() != file.sizeBytes()) {
        segments.add(readSegment(file, name));
        break;
      }
      segments.add(new Segment(directory, name, file.sizeBytes(), entry.summary()));
      segments.getLast().setVerifiedMillis(entry.verifiedMillis());
    }
    return files.hasNext() ? null : segments;
  }

  private Segment readSegment(FileStore.FileInfo file, SegmentName name) {
    try (FileStore.Reader reader = directory.getFiles().openFile(file.name())) {
      return new Segment(
          directory, name, file.sizeBytes(), SegmentFooter.read(reader, name).summary());
    } catch (IOException | MalformedDataException e) {
      return Segment.createDamaged(directory, name, file.sizeBytes(), e);
    }
  }
}
