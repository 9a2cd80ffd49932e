package io.freshpipe.core.storage.history;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An immutable treap of disjoint segment ranges in offset order. Each node has its subtree's totals
 * and bounds, so a change or a search takes logarithmic time, and a snapshot takes none.
 */
final class RangeTree {
  final @Nullable RangeTree left;
  final SegmentRange range;
  final @Nullable RangeTree right;
  final Bounds bounds;
  final Bounds ownBounds;
  private final long priority;

  /**
   * Describes one or more ranges.
   *
   * @param recordCount an upper bound if a range is only a part of its segment
   * @param minPrefixTime the lowest {@link SegmentSummary#maxPrefixTime}
   */
  record Bounds(
      long firstOffset,
      long lastOffset,
      long offsetCount,
      long recordCount,
      long minEventTime,
      long maxEventTime,
      long minPrefixTime) {
    boolean hasGap() {
      return offsetCount <= lastOffset - firstOffset;
    }

    boolean overlaps(OffsetRange offsets) {
      return lastOffset > offsets.afterOffset() && firstOffset <= offsets.throughOffset();
    }

    private Bounds include(@Nullable RangeTree tree) {
      if (tree == null) {
        return this;
      }
      Bounds other = tree.bounds;
      return new Bounds(
          Math.min(firstOffset, other.firstOffset),
          Math.max(lastOffset, other.lastOffset),
          offsetCount + other.offsetCount,
          recordCount + other.recordCount,
          Math.min(minEventTime, other.minEventTime),
          Math.max(maxEventTime, other.maxEventTime),
          Math.min(minPrefixTime, other.minPrefixTime));
    }
  }

  private RangeTree(@Nullable RangeTree left, SegmentRange range, @Nullable RangeTree right) {
    this.left = left;
    this.range = range;
    this.right = right;
    SegmentSummary summary = range.getSegment().getSummary();
    long offsetCount = range.getLastOffset() - range.getFirstOffset() + 1;
    ownBounds =
        new Bounds(
            range.getFirstOffset(),
            range.getLastOffset(),
            offsetCount,
            Math.min(offsetCount, summary.getRecordCount()),
            summary.getMinEventTime(),
            summary.getMaxEventTime(),
            summary.maxPrefixTime());
    bounds = ownBounds.include(left).include(right);
    priority =
        Hashing.komihash5_0().hashLongLongToLong(summary.firstOffset(), summary.lastOffset());
  }

  /** Returns {@code tree} with {@code ranges}, which are in order, in place of {@code offsets}. */
  static @Nullable RangeTree replaceOffsets(
      @Nullable RangeTree tree, OffsetRange offsets, List<SegmentRange> ranges) {
    RangeTree lower = clip(tree, new OffsetRange(0, offsets.afterOffset()));
    RangeTree upper = clip(tree, new OffsetRange(offsets.throughOffset(), Long.MAX_VALUE));
    return join(join(lower, createTree(ranges)), upper);
  }

  /**
   * Iterates, from the highest offset down, over the ranges whose bounds satisfy {@code mayMatch}.
   * It skips each subtree whose bounds do not.
   */
  static Iterator<SegmentRange> searchDescending(
      @Nullable RangeTree tree, Predicate<Bounds> mayMatch) {
    return new Search(tree, mayMatch);
  }

  private static @Nullable RangeTree createTree(List<SegmentRange> ranges) {
    if (ranges.size() <= 1) {
      return ranges.isEmpty() ? null : new RangeTree(null, ranges.getFirst(), null);
    }
    int middle = ranges.size() / 2;
    return join(
        createTree(ranges.subList(0, middle)), createTree(ranges.subList(middle, ranges.size())));
  }

  private static @Nullable RangeTree clip(@Nullable RangeTree tree, OffsetRange offsets) {
    if (tree == null || !tree.bounds.overlaps(offsets)) {
      return null;
    }
    if (offsets.contains(tree.bounds.firstOffset) && offsets.contains(tree.bounds.lastOffset)) {
      return tree;
    }
    RangeTree left = clip(tree.left, offsets);
    RangeTree right = clip(tree.right, offsets);
    OffsetRange kept = tree.range.getOffsets().intersect(offsets);
    return kept.isEmpty()
        ? join(left, right)
        : new RangeTree(left, new SegmentRange(tree.range.getSegment(), kept), right);
  }

  private static @Nullable RangeTree join(@Nullable RangeTree lower, @Nullable RangeTree upper) {
    if (lower == null || upper == null) {
      return lower == null ? upper : lower;
    }
    return lower.priority > upper.priority
        ? new RangeTree(lower.left, lower.range, join(lower.right, upper))
        : new RangeTree(join(lower, upper.left), upper.range, upper.right);
  }

  private static final class Search implements Iterator<SegmentRange> {
    private final Predicate<Bounds> mayMatch;
    private @Nullable Frame stack;

    private record Frame(RangeTree node, @Nullable Frame below) {}

    Search(@Nullable RangeTree tree, Predicate<Bounds> mayMatch) {
      this.mayMatch = mayMatch;
      pushRightPath(tree);
    }

    @Override
    public boolean hasNext() {
      while (stack != null && !mayMatch.test(stack.node.ownBounds)) {
        popRange(stack);
      }
      return stack != null;
    }

    @Override
    public SegmentRange next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      return popRange(Objects.requireNonNull(stack));
    }

    private SegmentRange popRange(Frame top) {
      stack = top.below;
      pushRightPath(top.node.left);
      return top.node.range;
    }

    private void pushRightPath(@Nullable RangeTree tree) {
      for (RangeTree node = tree; node != null && mayMatch.test(node.bounds); node = node.right) {
        stack = new Frame(node, stack);
      }
    }
  }
}
