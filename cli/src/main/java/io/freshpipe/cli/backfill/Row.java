package io.freshpipe.cli.backfill;

import io.freshpipe.client.InvalidInputException;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One row of an input file, split from its neighbors but not yet converted.
 *
 * @param line the line on which the row starts, or the row number in a Parquet file; from 1
 * @param characterCount the size of its text, which bounds the memory of a chunk
 * @param converter returns the value of each input property, or throws {@link
 *     InvalidInputException}; any thread may call it
 * @param otherCells returns the cells of a text file that fill no property, by column name
 */
record Row(
    long line,
    long characterCount,
    Supplier<@Nullable Object[]> converter,
    Supplier<Map<String, @Nullable LabelCell>> otherCells) {
  Row(long line, long characterCount, Supplier<@Nullable Object[]> converter) {
    this(line, characterCount, converter, Map::of);
  }
}
