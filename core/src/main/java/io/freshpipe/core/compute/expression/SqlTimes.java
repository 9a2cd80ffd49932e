package io.freshpipe.core.compute.expression;

import static io.freshpipe.protocol.catalog.FieldType.LONG;
import static io.freshpipe.protocol.catalog.FieldType.STRING;

import io.freshpipe.protocol.catalog.TimeZoneRules;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * {@code date_part} and {@code date_trunc}, on epoch milliseconds and IANA time zones. They use no
 * {@link java.time.ZonedDateTime}, since a {@link java.time.ZoneId} always has this JDK's rules.
 */
public final class SqlTimes {
  static final Map<String, ZoneFunction> PARTS =
      Map.ofEntries(
          Map.entry("year", extractPart(LocalDateTime::getYear)),
          Map.entry("isoyear", extractPart(time -> time.get(IsoFields.WEEK_BASED_YEAR))),
          Map.entry("quarter", extractPart(time -> time.get(IsoFields.QUARTER_OF_YEAR))),
          Map.entry("month", extractPart(LocalDateTime::getMonthValue)),
          Map.entry("week", extractPart(time -> time.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR))),
          Map.entry("day", extractPart(LocalDateTime::getDayOfMonth)),
          Map.entry("doy", extractPart(LocalDateTime::getDayOfYear)),
          Map.entry("dayofyear", extractPart(LocalDateTime::getDayOfYear)),
          Map.entry("dow", extractPart(SqlTimes::countDaysSinceSunday)),
          Map.entry("dayofweek", extractPart(SqlTimes::countDaysSinceSunday)),
          Map.entry("isodow", extractPart(time -> time.getDayOfWeek().getValue())),
          Map.entry("hour", extractPart(LocalDateTime::getHour)),
          Map.entry("minute", extractPart(LocalDateTime::getMinute)),
          Map.entry("second", extractPart(LocalDateTime::getSecond)));

  static final Map<String, ZoneFunction> TRUNCATIONS =
      Map.of(
          "year", truncateDate(date -> date.withDayOfYear(1)),
          "quarter", truncateDate(date -> date.with(IsoFields.DAY_OF_QUARTER, 1)),
          "month", truncateDate(date -> date.withDayOfMonth(1)),
          "week", truncateDate(date -> date.with(DayOfWeek.MONDAY)),
          "day", truncateDate(date -> date),
          "hour", truncateTime(ChronoUnit.HOURS),
          "minute", truncateTime(ChronoUnit.MINUTES),
          "second", truncateTime(ChronoUnit.SECONDS));

  private static final Pattern FUNCTION_NAME = Pattern.compile("(?iu)date_(part|trunc)");

  private final @Nullable TimeZoneRules timeZones;
  private final List<String> zoneNames = new ArrayList<>();

  /** One unit of a function. {@code time} is the local time at {@code offset}. */
  interface ZoneFunction {
    long evaluate(LocalDateTime time, ZoneOffset offset, ZoneRules rules);

    default long evaluate(long millis, ZoneRules rules) {
      Instant instant = Instant.ofEpochMilli(millis);
      ZoneOffset offset = rules.getOffset(instant);
      return evaluate(LocalDateTime.ofInstant(instant, offset), offset, rules);
    }
  }

  /** A call whose zone is computed. */
  public static final class ComputedZoneCall {
    private final ZoneFunction function;
    private final TimeZoneDatabase database;

    private ComputedZoneCall(ZoneFunction function, TimeZoneDatabase database) {
      this.function = function;
      this.database = database;
    }

    /** Called by generated code, with the zone's name in UTF-8. */
    public long evaluate(long millis, byte[] array, int start, int length) {
      ZoneRules rules = database.findRules(SqlStrings.decodeUtf8(array, start, length));
      if (rules == null) {
        throw new EvaluationException("the zone is not an IANA time zone");
      }
      return function.evaluate(millis, rules);
    }
  }

  /** Creates the calls of one expression. */
  SqlTimes(@Nullable TimeZoneRules timeZones) {
    this.timeZones = timeZones;
  }

  /** Returns false only if {@code sql} calls neither function. It does not parse. */
  public static boolean mayUseTimeZone(String sql) {
    return FUNCTION_NAME.matcher(sql).find();
  }

  /** Returns the literal zones of the calls so far. */
  List<String> getZoneNames() {
    return List.copyOf(zoneNames);
  }

  /** Checks the literal unit. An unknown zone is an evaluation error. */
  Term createCall(String name, Map<String, ZoneFunction> units, List<Term> arguments) {
    ZoneFunction function =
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
    TimeZoneDatabase database = TimeZoneDatabase.load(timeZones);
    if (arguments.getLast() instanceof Term.Literal(_, String zoneName)) {
      zoneNames.add(zoneName);
      ZoneRules rules = database.findRules(zoneName);
      if (rules != null) {
        return new Term.Call(
            LONG,
            "((java.util.function.LongUnaryOperator) $c).applyAsLong($0)",
            List.of(Terms.coerceTerm(name, arguments.get(1), LONG)),
            (LongUnaryOperator) millis -> function.evaluate(millis, rules));
      }
    }
    return new Term.Call(
        LONG,
        "((SqlTimes.ComputedZoneCall) $c).evaluate($0, $1)",
        List.of(
            Terms.coerceTerm(name, arguments.get(1), LONG),
            Terms.coerceTerm(name, arguments.getLast(), STRING)),
        new ComputedZoneCall(function, database));
  }

  private static long countDaysSinceSunday(LocalDateTime time) {
    return time.getDayOfWeek().getValue() % 7;
  }

  private static ZoneFunction extractPart(ToLongFunction<LocalDateTime> part) {
    return (time, _, _) -> part.applyAsLong(time);
  }

  /** A day starts at its first midnight, or at the end of a gap that has skipped it. */
  private static ZoneFunction truncateDate(UnaryOperator<LocalDate> truncation) {
    return (time, _, rules) -> {
      LocalDateTime midnight = truncation.apply(time.toLocalDate()).atStartOfDay();
      ZoneOffsetTransition transition = rules.getTransition(midnight);
      return (transition != null && transition.isGap()
              ? transition.getInstant()
              : midnight.toInstant(rules.getOffset(midnight)))
          .toEpochMilli();
    };
  }

  /** A time in a repeated hour keeps its offset. */
  private static ZoneFunction truncateTime(ChronoUnit unit) {
    return (time, offset, rules) -> {
      LocalDateTime truncated = time.truncatedTo(unit);
      return truncated
          .toInstant(rules.isValidOffset(truncated, offset) ? offset : rules.getOffset(truncated))
          .toEpochMilli();
    };
  }
}
