package io.freshpipe.client.routing;

import io.freshpipe.protocol.catalog.FeatureFunction;
import io.freshpipe.protocol.catalog.FieldType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns the values of a lookup's keys into that of its field. */
final class LookupArithmetic {
  private LookupArithmetic() {}

  /**
   * Returns null if there are no values. Numbers are combined exactly, so the order in which their
   * reads end has no effect.
   *
   * @throws ArithmeticException if {@code type} cannot hold the result
   */
  static @Nullable Object combineValues(
      List<Object> values, @Nullable FeatureFunction function, FieldType type) {
    if (values.isEmpty()) {
      return null;
    }
    Object first = values.get(0);
    if (type != FieldType.LONG && type != FieldType.DOUBLE) {
      return first;
    }
    BigDecimal result = toDecimal(first);
    for (Object value : values.subList(1, values.size())) {
      BigDecimal next = toDecimal(value);
      result =
          function == FeatureFunction.MIN
              ? result.min(next)
              : function == FeatureFunction.MAX ? result.max(next) : result.add(next);
    }
    if (type == FieldType.LONG) {
      return result.longValueExact();
    }
    double number = values.size() == 1 ? ((Number) first).doubleValue() : result.doubleValue();
    return requireFinite(function == FeatureFunction.AVG ? number / values.size() : number);
  }

  private static BigDecimal toDecimal(Object value) {
    if (value instanceof Double number) {
      return new BigDecimal(requireFinite(number));
    }
    return value instanceof BigInteger number
        ? new BigDecimal(number)
        : BigDecimal.valueOf((Long) value);
  }

  private static double requireFinite(double number) {
    if (!Double.isFinite(number)) {
      throw new ArithmeticException(number + " is not finite");
    }
    return number;
  }
}
