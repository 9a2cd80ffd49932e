package io.freshpipe.bench.oracle;

import org.jspecify.annotations.Nullable;

/** A compiled SQL scalar expression. Values are Long, Double, String, Boolean or null. */
@FunctionalInterface
interface Expression {
  @Nullable Object evaluate(@Nullable Object[] columns, long time);
}
