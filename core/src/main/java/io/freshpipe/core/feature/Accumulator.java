package io.freshpipe.core.feature;

import io.freshpipe.core.expression.Value;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.FeatureFunction;

/** A mergeable aggregate of one input, in cells from {@code column} of each bucket. Stateless. */
abstract class Accumulator {
  final Input input;
  final int column;

  Accumulator(Input input, int column) {
    this.input = input;
    this.column = column;
  }

  abstract int getCellCount();

  /** Adds the updates of {@code targets} in which the input is present, in order. */
  abstract void addUpdates(BucketPage page, Updates updates, BucketTargets targets);

  /** Merges a bucket with {@code count} values into {@code total}, which has older values only. */
  abstract void mergeBucket(
      BucketPage total, long totalCount, BucketPage page, int base, long count);

  abstract void writeCells(BucketPage page, int base, long count, ByteWriter output);

  abstract void readCells(BucketPage page, int base, long count, ByteReader source);

  /** Evaluates {@code function} over the {@code count} values in {@code total}. */
  abstract void evaluateTotal(FeatureFunction function, BucketPage total, long count, Value result);
}
