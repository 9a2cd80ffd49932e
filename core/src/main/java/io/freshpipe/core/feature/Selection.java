package io.freshpipe.core.feature;

import io.freshpipe.core.expression.Value;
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
  void addUpdate(BucketPage page, int base, long previousCount, Update update) {
    int index = base + column;
    if (previousCount > 0 && direction * compareUpdate(update, page, index) <= 0) {
      return;
    }
    if (isString) {
      page.strings[index] = update.copyString(input, null);
    } else {
      page.cells[index] = update.getBits(input);
    }
    if (isFirst) {
      page.cells[index + 1] = update.getRank();
    }
  }

  @Override
  void mergeBucket(BucketPage total, long totalCount, BucketPage page, int base, long count) {
    int index = base + column;
    if (isString) {
      byte[] candidate = page.strings[index];
      if (totalCount == 0
          || (!isFirst
              && direction * Arrays.compareUnsigned(candidate, total.strings[column]) > 0)) {
        total.strings[column] = candidate;
      }
    } else if (totalCount == 0
        || (!isFirst && direction * compareBits(page.cells[index], total.cells[column]) > 0)) {
      total.cells[column] = page.cells[index];
    }
  }

  @Override
  void writeCells(BucketPage page, int base, ByteWriter output) {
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
  void readCells(BucketPage page, int base, ByteReader source) {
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
  void evaluateTotal(FeatureFunction function, BucketPage total, long count, Value result) {
    if (count == 0) {
      result.setNull();
    } else if (isString) {
      result.setString(total.strings[column], 0, total.strings[column].length);
    } else {
      result.setLong(total.cells[column]);
    }
  }

  /** Returns a lower bound of the bucket's ranks, relative to which a rank takes fewer bytes. */
  private long computeBaseRank(BucketPage page, int base) {
    return Update.computeRank(page.cells[base] * resolutionMillis, true);
  }

  private int compareUpdate(Update update, BucketPage page, int index) {
    if (isFirst) {
      return Long.compare(update.getRank(), page.cells[index + 1]);
    }
    if (!isString) {
      return compareBits(update.getBits(input), page.cells[index]);
    }
    byte[] current = page.strings[index];
    int start = update.getStringStart(input);
    int end = start + update.getStringLength(input);
    return Arrays.compareUnsigned(update.getStringArray(), start, end, current, 0, current.length);
  }

  private int compareBits(long left, long right) {
    return input.type() == FieldType.DOUBLE
        ? Double.compare(Double.longBitsToDouble(left), Double.longBitsToDouble(right))
        : Long.compare(left, right);
  }
}
