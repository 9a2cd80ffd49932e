package io.freshpipe.cli.bench;

import io.freshpipe.bench.cluster.Fault;
import io.freshpipe.bench.run.Burst;
import io.freshpipe.bench.workload.Durations;
import java.time.Duration;
import java.util.function.Function;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Converts option values, and reports a bad one as a usage error. */
final class BenchConverters {
  private BenchConverters() {}

  private static <T> T parseValue(String text, Function<String, T> parser) {
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }

  static final class DurationConverter implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      return parseValue(text, Durations::parse);
    }
  }

  static final class BurstConverter implements ITypeConverter<Burst> {
    @Override
    public Burst convert(String text) {
      return parseValue(text, Burst::parse);
    }
  }

  static final class FaultConverter implements ITypeConverter<Fault> {
    @Override
    public Fault convert(String text) {
      return parseValue(text, Fault::parse);
    }
  }

  /** Converts a multiple of the live rate. {@code max} is infinity. */
  static final class MultipleConverter implements ITypeConverter<Double> {
    @Override
    public Double convert(String text) {
      if (!text.matches("max|\\d+(\\.\\d+)?")) {
        throw new TypeConversionException(
            "'" + text + "' must be a multiple of the live rate, 0 for none, or max");
      }
      return text.equals("max") ? Double.POSITIVE_INFINITY : Double.parseDouble(text);
    }
  }
}
