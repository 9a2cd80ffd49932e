package io.freshpipe.core.compute.feature;

import io.freshpipe.core.compute.expression.Value;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.FeatureFunction;

/** A mergeable aggregate of one input, in cells from {@code column} of each bucket. Stateless. */
abstract class Accumulator {
  /** Adds one update's value to the cells from {@code index}. */
  interface ValueAdder {
    /** {@code target} is the update's index among the present ones of the {@link BucketTargets}. */
    void addValue(long[] cells, int index, long value, int target);
  }

  /** An accumulator that does not depend on order, and can add a run of updates in registers. */
  interface RunAdder {
    /** Adds the updates from {@code start} to {@code end - 1} in which the input is present. */
    void addRun(BucketPage page, int base, Updates updates, int start, int end);
  }

  final Input input;
  final int column;

  Accumulator(Input input, int column) {
    this.input = input;
    this.column = column;
  }

  abstract int getCellCount();

  /** Adds the updates of {@code targets} in which the input is present, in order. */
  abstract void addUpdates(BucketPage page, Updates updates, BucketTargets targets);

  /**
   * Merges the buckets of {@code page} with bases from {@code start} to below {@code end} into
   * {@code total}, which has older values only. The input's count is in {@code countColumn}.
   */
  abstract void mergeBuckets(
      BucketPage total, BucketPage page, int start, int end, int countColumn);

  abstract void writeCells(BucketPage page, int base, long count, ByteWriter output);

  abstract void readCells(BucketPage page, int base, long count, ByteReader source);

  /** Like {@link #readCells}, for a section that was written without {@link BinnedSum}s. */
  void readRoundedCells(BucketPage page, int base, long count, ByteReader source) {
    readCells(page, base, count, source);
  }

  /** Evaluates {@code function} over the {@code count} values in {@code total}. */
  abstract void evaluateTotal(
      FeatureFunction function, BucketPage total, long count, long evaluatedAt, Value result);

  /**
   * The loop of {@link #addUpdates}. Each subclass calls it with its own lambda, which the compiler
   * inlines; an abstract method for each value would be a virtual call.
   */
  final void addValues(BucketPage page, Updates updates, BucketTargets targets, ValueAdder adder) {
    long[] cells = page.cells;
    long[] values = updates.values[input.valueIndex()];
    for (int i = 0; i < targets.presentCount; i++) {
      adder.addValue(cells, targets.presentBases[i] + column, values[targets.presentIndexes[i]], i);
    }
  }
}
