package io.freshpipe.core.storage.history;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.SlicedTask;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Lists a partition's segments, and takes their summaries from the manifest. */
final class LoadTask implements SlicedTask<LoadTask.Result> {
  private static final int FILES_PER_SLICE = 256;

  private final SegmentDirectory directory;
  private final List<Segment> segments = new ArrayList<>();
  private final List<FileStore.FileInfo> unreadFiles = new ArrayList<>();
  private final SegmentManifest.ReadTask manifestTask;
  private @Nullable Map<SegmentName, SegmentManifest.Entry> manifest;
  private @Nullable Iterator<FileStore.FileInfo> files;

  /** {@code unreadFiles} are the segments that the manifest lacks. */
  record Result(List<Segment> segments, List<FileStore.FileInfo> unreadFiles) {}

  LoadTask(SegmentDirectory directory) {
    this.directory = directory;
    manifestTask = new SegmentManifest.ReadTask(directory);
  }

  @Override
  public @Nullable Result runSlice() throws IOException {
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
      // An earlier release may have cached the summary of a file whose version byte is damaged.
      if (entry == null
          || entry.sizeBytes() != file.sizeBytes()
          || !entry.summary().sections().stream().allMatch(SectionSummary::hasLogAppendTimes)) {
        unreadFiles.add(file);
        continue;
      }
      segments.add(new Segment(directory, name, file.sizeBytes(), entry.summary()));
      segments.getLast().setVerifiedMillis(entry.verifiedMillis());
    }
    return files.hasNext() ? null : new Result(segments, unreadFiles);
  }
}
