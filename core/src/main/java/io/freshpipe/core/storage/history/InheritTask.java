package io.freshpipe.core.storage.history;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.protocol.catalog.Catalog;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fills a part of a child's missing offsets with its keys' records in one segment of its parent on
 * the same node. It fails if the parent has no usable segment, or replaces that meanwhile.
 */
final class InheritTask implements SlicedTask<FetchTask.Result> {
  private final SegmentDirectory directory;
  private final SegmentDirectory parentDirectory;
  private final List<OffsetRange> gaps;
  private final boolean isNewestFirst;
  private final long sequence;
  private final CopySpace.Limit spaceLimit;
  private @Nullable RewriteTask rewrite;

  private record Candidate(SegmentName name, OffsetRange offsets) {}

  InheritTask(
      SegmentDirectory directory,
      HistoryContext.Inheritance inheritance,
      List<OffsetRange> gaps,
      boolean isNewestFirst,
      long sequence,
      CopySpace.Limit spaceLimit) {
    this.directory = directory;
    parentDirectory = directory.openSibling(inheritance.parent());
    this.gaps =
        gaps.stream()
            .map(gap -> gap.intersect(new OffsetRange(0, inheritance.lastOffset())))
            .filter(gap -> !gap.isEmpty())
            .toList();
    this.isNewestFirst = isNewestFirst;
    this.sequence = sequence;
    this.spaceLimit = spaceLimit;
  }

  @Override
  public FetchTask.@Nullable Result runSlice() throws IOException {
    if (rewrite == null) {
      rewrite =
          new RewriteTask(
              directory,
              List.of(openRange(selectCandidate())),
              new RetentionRules(Catalog.EMPTY),
              sequence);
      return null;
    }
    Segment segment = rewrite.runSlice();
    return segment == null ? null : new FetchTask.Result(segment, GapFetcher.NO_LISTING);
  }

  @Override
  public long estimateHeapBytes() {
    return rewrite == null ? 0 : rewrite.estimateHeapBytes();
  }

  @Override
  public void close() throws IOException {
    if (rewrite != null) {
      rewrite.close();
    }
  }

  private Candidate selectCandidate() throws IOException {
    return directory.getFiles().listFiles(parentDirectory.getPath()).stream()
        .flatMap(file -> Stream.ofNullable(SegmentName.parse(file.name())))
        .flatMap(
            name ->
                gaps.stream()
                    .filter(name.getOffsets()::overlaps)
                    .map(gap -> new Candidate(name, gap.intersect(name.getOffsets()))))
        .max(
            Comparator.comparingLong(this::computeRank)
                .thenComparingLong(candidate -> candidate.name().sequence()))
        .orElseThrow(() -> new IOException(parentDirectory.getPath() + " has none of " + gaps));
  }

  private long computeRank(Candidate candidate) {
    return isNewestFirst ? candidate.offsets().throughOffset() : -candidate.offsets().afterOffset();
  }

  private SegmentRange openRange(Candidate candidate) throws IOException {
    SegmentName name = candidate.name();
    try (FileStore.Reader file =
        directory.getFiles().openFileForRandomReads(parentDirectory.getPath(name))) {
      Segment segment =
          new Segment(
              parentDirectory, name, file.getSizeBytes(), SegmentFooter.read(file, name).summary());
      if (segment.getSummary().partitionCount() >= directory.getKeys().partitionCount()) {
        throw new IOException(segment.getPath() + " no longer has the child's keys");
      }
      spaceLimit.requireSpace(segment.getContentBytes(), directory.getFiles().getFreeBytes());
      return new SegmentRange(segment, candidate.offsets());
    }
  }
}
