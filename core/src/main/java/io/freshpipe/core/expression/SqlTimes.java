package io.freshpipe.core.expression;

import static io.freshpipe.protocol.catalog.FieldType.LONG;
import static io.freshpipe.protocol.catalog.FieldType.STRING;

import java.nio.charset.StandardCharsets;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** {@code date_part} and {@code date_trunc}, on epoch milliseconds and IANA time zones. */
public final class SqlTimes {
  static final Map<String, ToLongFunction<ZonedDateTime>> PARTS =
      Map.ofEntries(
          Map.entry("year", ZonedDateTime::getYear),
          Map.entry("isoyear", time -> time.get(IsoFields.WEEK_BASED_YEAR)),
          Map.entry("quarter", time -> time.get(IsoFields.QUARTER_OF_YEAR)),
          Map.entry("month", ZonedDateTime::getMonthValue),
          Map.entry("week", time -> time.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR)),
          Map.entry("day", ZonedDateTime::getDayOfMonth),
          Map.entry("doy", ZonedDateTime::getDayOfYear),
          Map.entry("dayofyear", ZonedDateTime::getDayOfYear),
          Map.entry("dow", SqlTimes::countDaysSinceSunday),
          Map.entry("dayofweek", SqlTimes::countDaysSinceSunday),
          Map.entry("isodow", time -> time.getDayOfWeek().getValue()),
          Map.entry("hour", ZonedDateTime::getHour),
          Map.entry("minute", ZonedDateTime::getMinute),
          Map.entry("second", ZonedDateTime::getSecond));

  static final Map<String, ToLongFunction<ZonedDateTime>> TRUNCATIONS =
      Map.of(
          "year", truncateDate(date -> date.withDayOfYear(1)),
          "quarter", truncateDate(date -> date.with(IsoFields.DAY_OF_QUARTER, 1)),
          "month", truncateDate(date -> date.withDayOfMonth(1)),
          "week", truncateDate(date -> date.with(DayOfWeek.MONDAY)),
          "day", truncateDate(date -> date),
          "hour", truncateTime(ChronoUnit.HOURS),
          "minute", truncateTime(ChronoUnit.MINUTES),
          "second", truncateTime(ChronoUnit.SECONDS));

  private static final Map<String, ZoneId> ZONES =
      ZoneId.getAvailableZoneIds().stream()
          .collect(Collectors.toUnmodifiableMap(id -> id.toLowerCase(Locale.ROOT), ZoneId::of));

  private SqlTimes() {}

  /** Checks the literal unit, and the zone if it is a literal. */
  static Term createCall(
      String name, Map<String, ToLongFunction<ZonedDateTime>> units, List<Term> arguments) {
    ToLongFunction<ZonedDateTime> function =
        arguments.getFirst() instanceof Term.Literal(_, String unit)
            ? units.get(unit.toLowerCase(Locale.ROOT))
            : null;
    if (function == null) {
      throw new ExpressionException(
          "the unit of "
              + name
              + " must be one of the string literals "
              + new TreeSet<>(units.keySet()));
    }
    if (arguments.getLast() instanceof Term.Literal(_, String zoneName)) {
      ZoneId zone = ZONES.get(zoneName.toLowerCase(Locale.ROOT));
      if (zone == null) {
        throw new ExpressionException(
            Suggestions.quoteText(zoneName)
                + " is not an IANA time zone, such as 'Europe/Berlin' or 'UTC'");
      }
      return new Term.Call(
          LONG,
          "((java.util.function.LongUnaryOperator) $c).applyAsLong($0)",
          List.of(Terms.coerceTerm(name, arguments.get(1), LONG)),
          (LongUnaryOperator)
              millis -> function.applyAsLong(Instant.ofEpochMilli(millis).atZone(zone)));
    }
    return new Term.Call(
        LONG,
        "SqlTimes.evaluateInZone((java.util.function.ToLongFunction) $c, $0, $1)",
        List.of(
            Terms.coerceTerm(name, arguments.get(1), LONG),
            Terms.coerceTerm(name, arguments.getLast(), STRING)),
        function);
  }

  /** Called by generated code, with the zone's name in UTF-8. */
  public static long evaluateInZone(
      ToLongFunction<ZonedDateTime> function, long millis, byte[] array, int start, int length) {
    ZoneId zone =
        ZONES.get(
            new String(array, start, length, StandardCharsets.UTF_8).toLowerCase(Locale.ROOT));
    if (zone == null) {
      throw new EvaluationException("the zone is not an IANA time zone");
    }
    return function.applyAsLong(Instant.ofEpochMilli(millis).atZone(zone));
  }

  private static long countDaysSinceSunday(ZonedDateTime time) {
    return time.getDayOfWeek().getValue() % 7;
  }

  private static ToLongFunction<ZonedDateTime> truncateDate(UnaryOperator<LocalDate> truncation) {
    return time ->
        truncation
            .apply(time.toLocalDate())
            .atStartOfDay(time.getZone())
            .toInstant()
            .toEpochMilli();
  }

  private static ToLongFunction<ZonedDateTime> truncateTime(ChronoUnit unit) {
    return time -> time.truncatedTo(unit).toInstant().toEpochMilli();
  }
}
