package io.freshpipe.server.format;

import io.freshpipe.protocol.record.InputRules;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.temporal.TemporalAccessor;
import java.util.AbstractMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Dates and times of day that a format encodes as numbers. A string field stores their ISO text,
 * and any other field their numbers.
 */
final class CalendarValues {
  private CalendarValues() {}

  /** A count of days since 1970, or of a unit since midnight. */
  record Count(long count, Supplier<TemporalAccessor> converter)
      implements InputRules.NumberText, InputRules.CalendarValue {
    @Override
    public TemporalAccessor toTemporal() {
      return converter.get();
    }

    @Override
    public String toString() {
      return Long.toString(count);
    }
  }

  private static final class Members extends AbstractMap<String, @Nullable Object>
      implements InputRules.CalendarValue {
    private final Map<String, @Nullable Object> members;
    private final Supplier<TemporalAccessor> converter;

    Members(Map<String, @Nullable Object> members, Supplier<TemporalAccessor> converter) {
      this.members = members;
      this.converter = converter;
    }

    @Override
    public Set<Entry<String, @Nullable Object>> entrySet() {
      return members.entrySet();
    }

    @Override
    public TemporalAccessor toTemporal() {
      return converter.get();
    }
  }

  static Count createDate(long epochDay) {
    return new Count(epochDay, () -> LocalDate.ofEpochDay(epochDay));
  }

  static Count createTime(long count, long unitNanos) {
    return new Count(
        count,
        () -> {
          try {
            return LocalTime.ofNanoOfDay(Math.multiplyExact(count, unitNanos));
          } catch (ArithmeticException e) {
            throw new DateTimeException("the count exceeds a day", e);
          }
        });
  }

  /** Returns a message's {@code members}, such as its year, month and day. */
  static Map<String, @Nullable Object> createMessage(
      Map<String, @Nullable Object> members, Supplier<TemporalAccessor> converter) {
    return new Members(members, converter);
  }
}
