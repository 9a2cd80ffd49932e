package io.freshpipe.cli.backfill;

import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One row of an input file, split from its neighbors but not yet converted.
 *
 * @param line the line on which the row starts, or the row number in a Parquet file; from 1
 * @param characterCount the size of its text, which bounds the memory of a chunk
 * @param converter returns the event's properties or throws {@link InvalidRowException}; any thread
 *     may call it
 */
record Row(long line, long characterCount, Supplier<Map<String, @Nullable Object>> converter) {}
