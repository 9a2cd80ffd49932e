package io.freshpipe.bench.oracle;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The values that a correct answer may have for one feature. */
sealed interface Expectation {
  boolean matches(@Nullable Object actual);

  /** Exactly one value. */
  record Exact(@Nullable Object value) implements Expectation {
    @Override
    public boolean matches(@Nullable Object actual) {
      return Objects.equals(value, actual);
    }
  }

  /** A number, within an absolute tolerance. */
  record Approximate(double value, double tolerance) implements Expectation {
    /** Allows for a different order of floating-point operations. */
    static Approximate withRoundingError(double value) {
      return new Approximate(value, 1e-9 * Math.abs(value) + 1e-9);
    }

    @Override
    public boolean matches(@Nullable Object actual) {
      return actual instanceof Number number && Math.abs(number.doubleValue() - value) <= tolerance;
    }
  }

  /** One of several values, where the log order of events with equal times is unknown. */
  record AnyOf(List<Object> values) implements Expectation {
    @Override
    public boolean matches(@Nullable Object actual) {
      return actual != null && values.contains(actual);
    }
  }

  /** A list with an expectation for each element. */
  record Sequence(List<Expectation> elements) implements Expectation {
    @Override
    public boolean matches(@Nullable Object actual) {
      return actual instanceof List<?> list
          && list.size() == elements.size()
          && IntStream.range(0, list.size()).allMatch(i -> elements.get(i).matches(list.get(i)));
    }
  }
}
