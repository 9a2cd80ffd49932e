package io.freshpipe.core.compute.feature;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.FeatureFunction;
import io.freshpipe.protocol.catalog.FieldType;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The cells of a bucket: its number, then for each input an event count and the accumulators that
 * the input's features need. Built while a view compiles, and read-only afterwards.
 */
final class BucketLayout {
  /** The cells of one input. While its count is 0, its accumulators are unused and not stored. */
  static final class Group {
    final Input input;
    final int countColumn;
    private Accumulator[] accumulators = {};
    private final Map<FeatureFunction, Accumulator> accumulatorsByFunction =
        new EnumMap<>(FeatureFunction.class);

    private Group(Input input, int countColumn) {
      this.input = input;
      this.countColumn = countColumn;
    }
  }

  private final boolean hasExactSums;
  private Group[] groups = {};
  private int stride = 1;
  private int[] similarColumns = new int[1];
  private boolean hasStrings;
  private boolean hasOnlyIntegers = true;
  private boolean canAddRuns = true;
  private boolean dependsOnOrder;
  private boolean hasBinnedSums;
  private @Nullable DecayedSum decayedSum;

  BucketLayout(boolean hasExactSums) {
    this.hasExactSums = hasExactSums;
  }

  /** Returns the group of {@code input}, and adds it if it is new. */
  Group addGroup(Input input) {
    for (Group group : groups) {
      if (group.input.equals(input)) {
        return group;
      }
    }
    Group group = new Group(input, stride++);
    groups = appendElement(groups, group);
    setSimilarColumn(group.countColumn, groups[0].countColumn);
    return group;
  }

  /** Returns the accumulator that evaluates {@code function}, and adds it if it is new. */
  Accumulator addAccumulator(Group group, FeatureFunction function, long resolutionMillis) {
    FeatureFunction stored = function == FeatureFunction.AVG ? FeatureFunction.SUM : function;
    Accumulator accumulator = group.accumulatorsByFunction.get(stored);
    if (accumulator == null) {
      accumulator = createAccumulator(group, stored, resolutionMillis);
      appendAccumulator(group, stored, accumulator);
    }
    return accumulator;
  }

  /** Adds the accumulator of a {@code decayed_sum}, which must be the layout's only one. */
  Accumulator addDecayedSum(Group group, long halfLifeMillis) {
    decayedSum = new DecayedSum(group.input, stride, halfLifeMillis);
    appendAccumulator(group, FeatureFunction.DECAYED_SUM, decayedSum);
    return decayedSum;
  }

  private void appendAccumulator(Group group, FeatureFunction function, Accumulator accumulator) {
    stride += accumulator.getCellCount();
    canAddRuns &= accumulator instanceof Accumulator.RunAdder;
    dependsOnOrder |= function == FeatureFunction.FIRST;
    hasStrings |= group.input.type() == FieldType.STRING;
    hasBinnedSums |=
        accumulator instanceof DoubleSum
            || accumulator instanceof ExactSum
            || accumulator instanceof DoubleMoments
            || accumulator instanceof DecayedSum;
    hasOnlyIntegers &= group.input.type() == FieldType.LONG && !hasBinnedSums;
    group.accumulatorsByFunction.put(function, accumulator);
    group.accumulators = appendElement(group.accumulators, accumulator);
    setSimilarColumn(accumulator.column, findFirstColumn(function, group.input.valueIndex()));
  }

  boolean hasBinnedSums() {
    return hasBinnedSums;
  }

  @Nullable DecayedSum getDecayedSum() {
    return decayedSum;
  }

  int getStride() {
    return stride;
  }

  /**
   * Returns an earlier column that differs only in its condition, and so may have similar values,
   * or 0 if there is none.
   */
  int getSimilarColumn(int column) {
    return similarColumns[column];
  }

  boolean hasOnlyIntegers() {
    return hasOnlyIntegers;
  }

  BucketPage createPage() {
    return new BucketPage(stride, hasStrings);
  }

  boolean isAffectedBy(Updates updates, int index) {
    for (Group group : groups) {
      if (updates.presence[group.input.index()][index] != 0) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether a bucket has a fixed size, and is the merge of any parts of it. */
  boolean canCombine() {
    return !hasStrings && !dependsOnOrder;
  }

  boolean isEmpty(BucketPage page, int base) {
    for (Group group : groups) {
      if (page.cells[base + group.countColumn] != 0) {
        return false;
      }
    }
    return true;
  }

  boolean canAddRuns() {
    return canAddRuns;
  }

  /** Adds consecutive updates to the bucket at {@code base}, if {@link #canAddRuns}. */
  void addRun(BucketPage page, int base, Updates updates, int start, int end) {
    for (Group group : groups) {
      page.cells[base + group.countColumn] += updates.countPresent(group.input, start, end);
      for (Accumulator accumulator : group.accumulators) {
        ((Accumulator.RunAdder) accumulator).addRun(page, base, updates, start, end);
      }
    }
  }

  /** Adds the updates of {@code targets} to their buckets, one column at a time, and empties it. */
  void addUpdates(BucketPage page, Updates updates, BucketTargets targets) {
    long[] cells = page.cells;
    for (Group group : groups) {
      byte[] presence = updates.presence[group.input.index()];
      int presentCount = 0;
      for (int i = 0; i < targets.size; i++) {
        int update = targets.updateIndexes[i];
        int base = targets.bases[i];
        long previousCount = cells[base + group.countColumn];
        cells[base + group.countColumn] = previousCount + presence[update];
        // Written for each target and kept for a present one, which avoids a branch.
        targets.presentIndexes[presentCount] = update;
        targets.presentBases[presentCount] = base;
        targets.previousCounts[presentCount] = previousCount;
        presentCount += presence[update];
      }
      targets.presentCount = presentCount;
      for (Accumulator accumulator : group.accumulators) {
        accumulator.addUpdates(page, updates, targets);
      }
    }
    targets.size = 0;
  }

  /** Merges the buckets with bases from {@code start} to below {@code end} into {@code total}. */
  void mergeBuckets(BucketPage total, BucketPage page, int start, int end) {
    for (Group group : groups) {
      for (Accumulator accumulator : group.accumulators) {
        accumulator.mergeBuckets(total, page, start, end, group.countColumn);
      }
      long count = 0;
      for (int base = start; base < end; base += stride) {
        count += page.cells[base + group.countColumn];
      }
      total.cells[group.countColumn] += count;
    }
  }

  void writeBucket(BucketPage page, int base, ByteWriter output) {
    for (Group group : groups) {
      long count = page.cells[base + group.countColumn];
      output.writeVarLong(count);
      if (count != 0) {
        for (Accumulator accumulator : group.accumulators) {
          accumulator.writeCells(page, base, count, output);
        }
      }
    }
  }

  /** With {@code isRounded}, it uses {@link Accumulator#readRoundedCells}. */
  void readBucket(BucketPage page, int base, boolean isRounded, ByteReader input) {
    for (Group group : groups) {
      long count = input.readVarLong();
      page.cells[base + group.countColumn] = count;
      if (count != 0) {
        for (Accumulator accumulator : group.accumulators) {
          if (isRounded) {
            accumulator.readRoundedCells(page, base, count, input);
          } else {
            accumulator.readCells(page, base, count, input);
          }
        }
      }
    }
  }

  private void setSimilarColumn(int column, int firstColumn) {
    similarColumns = Arrays.copyOf(similarColumns, stride);
    similarColumns[column] = firstColumn < column ? firstColumn : 0;
  }

  private int findFirstColumn(FeatureFunction function, int valueIndex) {
    return Arrays.stream(groups)
        .filter(group -> group.input.valueIndex() == valueIndex)
        .map(group -> group.accumulatorsByFunction.get(function))
        .filter(Objects::nonNull)
        .mapToInt(accumulator -> accumulator.column)
        .min()
        .orElseThrow();
  }

  private Accumulator createAccumulator(
      Group group, FeatureFunction function, long resolutionMillis) {
    Input input = group.input;
    boolean isLong = input.type() == FieldType.LONG;
    if (function == FeatureFunction.SUM) {
      if (isLong) {
        return new LongSum(input, stride);
      }
      return hasExactSums ? new ExactSum(input, stride) : new DoubleSum(input, stride);
    }
    if (function != FeatureFunction.STDDEV) {
      return new Selection(input, stride, function, resolutionMillis);
    }
    if (!isLong) {
      return new DoubleMoments(input, stride);
    }
    LongSum sum = (LongSum) addAccumulator(group, FeatureFunction.SUM, resolutionMillis);
    return new LongSquareSum(input, stride, sum);
  }

  private static <T> T[] appendElement(T[] array, T element) {
    T[] extended = Arrays.copyOf(array, array.length + 1);
    extended[array.length] = element;
    return extended;
  }
}
