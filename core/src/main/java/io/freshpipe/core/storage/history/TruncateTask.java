package io.freshpipe.core.storage.history;

import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.catalog.Catalog;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Removes the offsets above a limit from a partition's segments. A segment that also holds lower
 * offsets is rewritten before it is deleted, so a crash at any step loses none of those. If it is
 * unreadable, it may be intact and the last copy, so it stays until a peer has supplied them.
 */
final class TruncateTask implements SlicedTask<Boolean> {
  private final SegmentDirectory directory;
  private final List<Segment> segments;
  private final long maxOffset;
  private final FetchFactory fetchFactory;
  private final ArrayDeque<Segment> remainingSegments = new ArrayDeque<>();
  private long nextSequence = 1;
  private @Nullable SlicedTask<?> step;
  private boolean isFetching;

  /** Creates a task that copies a file with some of {@code gaps} from a peer. */
  interface FetchFactory {
    SlicedTask<?> createFetch(List<OffsetRange> gaps, long sequence);
  }

  TruncateTask(
      SegmentDirectory directory,
      List<Segment> segments,
      long maxOffset,
      FetchFactory fetchFactory) {
    this.directory = directory;
    this.segments = segments;
    this.fetchFactory = fetchFactory;
    this.maxOffset = maxOffset;
    for (Segment segment : segments) {
      nextSequence = Math.max(nextSequence, segment.getName().sequence() + 1);
      // The deletions come first, since the rewrites may need their disk space.
      if (segment.getName().firstOffset() > maxOffset) {
        remainingSegments.addFirst(segment);
      } else if (segment.getName().lastOffset() > maxOffset) {
        remainingSegments.addLast(segment);
      }
    }
  }

  @Override
  public @Nullable Boolean runSlice() throws IOException {
    Segment segment = remainingSegments.peekFirst();
    if (segment == null) {
      return true;
    }
    if (isFetching) {
      // The caller lists the files again, since the copy may need a truncation too.
      return Objects.requireNonNull(step).runSlice() == null ? null : true;
    }
    if (segment.getName().firstOffset() > maxOffset || runPreservationSlice(segment)) {
      close();
      // A later file may take the name of this one.
      directory.getFiles().deletePath(directory.getManifestPath());
      directory.getFiles().deletePath(remainingSegments.removeFirst().getPath());
    }
    return null;
  }

  @Override
  public long estimateHeapBytes() {
    return step == null ? 0 : step.estimateHeapBytes();
  }

  @Override
  public void close() throws IOException {
    try (Closeable _ = step == null ? null : step::close) {
      step = null;
    }
  }

  /** Returns whether deleting {@code segment} now loses no offset up to the limit. */
  private boolean runPreservationSlice(Segment segment) throws IOException {
    OffsetRange offsets = new OffsetRange(segment.getName().firstOffset() - 1, maxOffset);
    return switch (segment.getHealth()) {
      case INTACT -> runRewriteSlice(new SegmentRange(segment, offsets));
      case CORRUPT -> true;
      case UNREADABLE -> {
        List<OffsetRange> gaps =
            Coverage.EMPTY.reassignOffsets(OffsetRange.ALL, segments).findGaps(offsets);
        if (!gaps.isEmpty()) {
          close();
          step = fetchFactory.createFetch(gaps, nextSequence++);
          isFetching = true;
        }
        yield gaps.isEmpty();
      }
    };
  }

  /** Returns whether the rewrite has succeeded. A failed read changes the segment's health. */
  private boolean runRewriteSlice(SegmentRange range) throws IOException {
    if (step == null) {
      step =
          new RewriteTask(
              directory, List.of(range), new RetentionRules(Catalog.EMPTY), nextSequence++);
    }
    try {
      return step.runSlice() != null;
    } catch (IOException | MalformedDataException e) {
      if (range.getSegment().isIntact()) {
        throw e;
      }
      return false;
    }
  }
}
