package io.freshpipe.core.compute.feature;

import io.freshpipe.core.compute.expression.Value;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.FeatureFunction;
import io.freshpipe.protocol.catalog.FieldType;
import java.util.Arrays;

/**
 * One value of a bucket, for {@code min}, {@code max} or {@code first}; the last also stores the
 * value's rank. Strings compare by their UTF-8 bytes, and NaN is the greatest double.
 */
final class Selection extends Accumulator {

  private final boolean isFirst;
  private final int direction;
  private final boolean isString;
  private final long resolutionMillis;

  Selection(Input input, int column, FeatureFunction function, long resolutionMillis) {
    super(input, column);
    isFirst = function == FeatureFunction.FIRST;
    direction = function == FeatureFunction.MAX ? 1 : -1;
    isString = input.type() == FieldType.STRING;
    this.resolutionMillis = resolutionMillis;
  }

  @Override
  int getCellCount() {
    return isFirst ? 2 : 1;
  }

  @Override
  void addUpdates(BucketPage page, Updates updates, BucketTargets targets) {
    addValues(
        page,
        updates,
        targets,
        (cells, index, value, target) -> {
          int update = targets.presentIndexes[target];
          if (targets.previousCounts[target] == 0
              || direction * compareUpdate(updates, update, value, page, index) > 0) {
            if (isString) {
              page.strings[index] = updates.copyString(input, update, null);
            } else {
              cells[index] = value;
            }
            if (isFirst) {
              cells[index + 1] = updates.ranks[update];
            }
          }
        });
  }

  @Override
  void mergeBuckets(BucketPage total, BucketPage page, int start, int end, int countColumn) {
    boolean isEmpty = total.cells[countColumn] == 0;
    for (int base = start; base < end; base += page.stride) {
      if (page.cells[base + countColumn] != 0) {
        boolean isOlder = isFirst && page.cells[base + column + 1] < total.cells[column + 1];
        mergeValue(total, isEmpty || isOlder, page, base + column);
        isEmpty = false;
      }
    }
  }

  private void mergeValue(BucketPage total, boolean isEmpty, BucketPage page, int index) {
    if (isFirst && isEmpty) {
      total.cells[column + 1] = page.cells[index + 1];
    }
    if (isString) {
      byte[] candidate = page.strings[index];
      if (isEmpty
          || (!isFirst
              && direction * Arrays.compareUnsigned(candidate, total.strings[column]) > 0)) {
        total.strings[column] = candidate;
      }
    } else if (isEmpty
        || (!isFirst && direction * compareBits(page.cells[index], total.cells[column]) > 0)) {
      total.cells[column] = page.cells[index];
    }
  }

  @Override
  void writeCells(BucketPage page, int base, long count, ByteWriter output) {
    if (isString) {
      output.writeBytes(page.strings[base + column]);
    } else {
      ValueCodec.writeBits(input.type(), page.cells[base + column], output);
    }
    if (isFirst) {
      output.writeVarLong(page.cells[base + column + 1] - computeBaseRank(page, base));
    }
  }

  @Override
  void readCells(BucketPage page, int base, long count, ByteReader source) {
    if (isString) {
      page.strings[base + column] = source.readBytes();
    } else {
      page.cells[base + column] = ValueCodec.readBits(input.type(), source);
    }
    if (isFirst) {
      page.cells[base + column + 1] = source.readVarLong() + computeBaseRank(page, base);
    }
  }

  @Override
  void evaluateTotal(
      FeatureFunction function, BucketPage total, long count, long evaluatedAt, Value result) {
    if (count == 0) {
      result.setNull();
    } else if (isString) {
      result.setString(total.strings[column], 0, total.strings[column].length);
    } else {
      result.setLong(total.cells[column]);
    }
  }

  /** Returns the rank of the {@code first} value in a {@code total} that is not empty. */
  long getFirstRank(BucketPage total) {
    return total.cells[column + 1];
  }

  /** Returns a lower bound of the bucket's ranks, relative to which a rank takes fewer bytes. */
  private long computeBaseRank(BucketPage page, int base) {
    return Updates.computeRank(page.cells[base] * resolutionMillis, true);
  }

  private int compareUpdate(Updates updates, int update, long value, BucketPage page, int index) {
    if (isFirst) {
      return Long.compare(updates.ranks[update], page.cells[index + 1]);
    }
    if (!isString) {
      return compareBits(value, page.cells[index]);
    }
    byte[] current = page.strings[index];
    int start = Updates.extractStringStart(value);
    int end = start + Updates.extractStringLength(value);
    return Arrays.compareUnsigned(
        updates.stringArrays[input.valueIndex()], start, end, current, 0, current.length);
  }

  private int compareBits(long left, long right) {
    return input.type() == FieldType.DOUBLE
        ? Double.compare(Double.longBitsToDouble(left), Double.longBitsToDouble(right))
        : Long.compare(left, right);
  }
}
