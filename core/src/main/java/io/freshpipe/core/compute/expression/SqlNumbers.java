package io.freshpipe.core.compute.expression;

import java.math.BigDecimal;
import java.math.RoundingMode;

/** The numeric operations that generated code calls. */
public final class SqlNumbers {
  private static final double MEAN_EARTH_RADIUS_KM = 6371.0088;
  private static final int MAX_LONG_DIGITS = 19;

  private SqlNumbers() {}

  /** Returns the great-circle distance between two points, whose coordinates are in degrees. */
  public static double computeHaversineKm(
      double latitude1, double longitude1, double latitude2, double longitude2) {
    double latitudeSine = StrictMath.sin(StrictMath.toRadians(latitude2 - latitude1) / 2);
    double longitudeSine = StrictMath.sin(StrictMath.toRadians(longitude2 - longitude1) / 2);
    double cosines =
        StrictMath.cos(StrictMath.toRadians(latitude1))
            * StrictMath.cos(StrictMath.toRadians(latitude2));
    double haversine = latitudeSine * latitudeSine + cosines * longitudeSine * longitudeSine;
    // Rounding can take the haversine of antipodes above 1.
    return 2
        * MEAN_EARTH_RADIUS_KM
        * StrictMath.asin(StrictMath.sqrt(Math.clamp(haversine, 0.0, 1.0)));
  }

  /** Compares in SQL order: the two zeros are equal, and NaN is the greatest value. */
  public static int compareDoubles(double left, double right) {
    return left == right ? 0 : Double.compare(left, right);
  }

  public static long computeRemainder(long dividend, long divisor) {
    if (divisor == 0) {
      throw new EvaluationException("division by zero in %");
    }
    // As in DuckDB, this fails if the quotient overflows.
    return dividend - Math.divideExact(dividend, divisor) * divisor;
  }

  /** Returns the IEEE 754 power, which unlike Java's is 1 for some NaN and infinite exponents. */
  public static double computePower(double base, double exponent) {
    return base == 1 || (base == -1 && Double.isInfinite(exponent))
        ? 1
        : StrictMath.pow(base, exponent);
  }

  /** Rounds to the nearest integer, and a tie away from zero. */
  public static double roundHalfAway(double value) {
    double magnitude = Math.abs(value);
    double floor = Math.floor(magnitude);
    return Math.copySign(magnitude - floor >= 0.5 ? floor + 1 : floor, value);
  }

  public static double roundDouble(double value, long digitCount) {
    double scale = StrictMath.pow(10, Math.abs((double) digitCount));
    double rounded =
        digitCount < 0
            ? roundHalfAway(value / scale) * scale
            : roundHalfAway(value * scale) / scale;
    if (Double.isFinite(rounded)) {
      return rounded;
    }
    return digitCount < 0 && Double.isFinite(value) ? 0 : value;
  }

  public static long roundLong(long value, long digitCount) {
    if (digitCount >= 0) {
      return value;
    }
    int scale = (int) Math.max(digitCount, -MAX_LONG_DIGITS - 1);
    return BigDecimal.valueOf(value).setScale(scale, RoundingMode.HALF_UP).longValueExact();
  }
}
