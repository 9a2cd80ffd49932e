package io.freshpipe.core.history;

import io.freshpipe.core.runtime.SlicedTask;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.catalog.Catalog;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Removes the offsets above a limit from a partition's segments. A segment that also holds lower
 * offsets is rewritten before it is deleted, so a crash at any step loses none of those.
 */
final class TruncateTask implements SlicedTask<Boolean> {
  private final SegmentDirectory directory;
  private final long maxOffset;
  private final ArrayDeque<Segment> remainingSegments = new ArrayDeque<>();
  private long nextSequence = 1;
  private @Nullable RewriteTask rewrite;

  TruncateTask(SegmentDirectory directory, List<Segment> segments, long maxOffset) {
    this.directory = directory;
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
    if (segment.getName().firstOffset() > maxOffset
        || !segment.isIntact()
        || runRewriteSlice(segment)) {
      close();
      // A later file may take the name of this one.
      directory.getFiles().deletePath(directory.getManifestPath());
      directory.getFiles().deletePath(remainingSegments.removeFirst().getPath());
    }
    return null;
  }

  @Override
  public void close() throws IOException {
    try (Closeable _ = rewrite == null ? null : rewrite::close) {
      rewrite = null;
    }
  }

  /** Returns whether the rewrite has ended. A damaged segment is left to the repair from peers. */
  private boolean runRewriteSlice(Segment segment) throws IOException {
    if (rewrite == null) {
      OffsetRange offsets = new OffsetRange(segment.getName().firstOffset() - 1, maxOffset);
      rewrite =
          new RewriteTask(
              directory,
              List.of(new SegmentRange(segment, offsets)),
              new RetentionRules(Catalog.EMPTY),
              nextSequence++);
    }
    try {
      return rewrite.runSlice() != null;
    } catch (IOException | MalformedDataException e) {
      if (segment.isIntact()) {
        throw e;
      }
      return true;
    }
  }
}
