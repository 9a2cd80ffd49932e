package io.freshpipe.bench.oracle;

import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoField;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses the SQL forms that workloads use: names, literals, {@code + - * /}, comparisons, {@code
 * and}, {@code or}, {@code not} and a few functions. It shares no code with the engine's compiler.
 */
final class ExpressionParser {
  private static final Pattern TOKEN = Pattern.compile("'[^']*'|\\d+\\.\\d+|[\\w.]+|<>|<=|>=|\\S");

  /** Binary operators, from the lowest precedence to the highest. */
  private static final List<Set<String>> OPERATORS =
      List.of(
          Set.of("or"),
          Set.of("and"),
          Set.of("=", "<>", "<", "<=", ">", ">="),
          Set.of("+", "-"),
          Set.of("*", "/"));

  private static final int COMPARISON_LEVEL = 2;
  private static final double EARTH_RADIUS_KM = 6371.0088;

  private final String text;
  private final List<String> columnNames;
  private final String timeName;
  private final Deque<String> tokens = new ArrayDeque<>();

  private ExpressionParser(String text, List<String> columnNames, String timeName) {
    this.text = text;
    this.columnNames = columnNames;
    this.timeName = timeName;
    for (Matcher matcher = TOKEN.matcher(text); matcher.find(); ) {
      tokens.add(matcher.group());
    }
  }

  /** {@code timeName} is the name of the expression's {@code time} argument. */
  static Expression parse(String text, List<String> columnNames, String timeName) {
    ExpressionParser parser = new ExpressionParser(text, columnNames, timeName);
    Expression expression = parser.parseLevel(0);
    parser.expectToken("");
    return expression;
  }

  private Expression parseLevel(int level) {
    if (level == OPERATORS.size()) {
      return parseOperand();
    }
    if (level == COMPARISON_LEVEL && peekToken().equals("not")) {
      tokens.remove();
      Expression operand = parseLevel(level);
      return (columns, time) -> operand.evaluate(columns, time) instanceof Boolean b ? !b : null;
    }
    Expression result = parseLevel(level + 1);
    while (OPERATORS.get(level).contains(peekToken())) {
      String operator = tokens.remove().toLowerCase(Locale.ROOT);
      Expression left = result;
      Expression right = parseLevel(level + 1);
      result =
          (columns, time) ->
              applyOperator(operator, left.evaluate(columns, time), right.evaluate(columns, time));
    }
    return result;
  }

  private Expression parseOperand() {
    String token = Objects.requireNonNullElse(tokens.poll(), "");
    if (token.equals("(")) {
      Expression inner = parseLevel(0);
      expectToken(")");
      return inner;
    }
    if (peekToken().equals("(")) {
      return parseCall(token.toLowerCase(Locale.ROOT));
    }
    if (token.equals(timeName)) {
      return (_, time) -> time;
    }
    int column = columnNames.indexOf(token);
    if (column >= 0) {
      return (columns, _) -> columns[column];
    }
    Object literal = parseLiteral(token);
    return (_, _) -> literal;
  }

  private Expression parseCall(String name) {
    List<Expression> arguments = new ArrayList<>();
    do {
      tokens.remove();
      arguments.add(parseLevel(0));
    } while (peekToken().equals(","));
    expectToken(")");
    if (name.equals("nullif") && arguments.size() == 2) {
      return (columns, time) -> {
        Object result = arguments.getFirst().evaluate(columns, time);
        Object equal = applyOperator("=", result, arguments.getLast().evaluate(columns, time));
        return Boolean.TRUE.equals(equal) ? null : result;
      };
    }
    Function<List<Object>, Object> function =
        switch (name + "/" + arguments.size()) {
          case "list_contains/2" ->
              values -> ((List<?>) values.getFirst()).contains(values.getLast());
          case "haversine_km/4" -> ExpressionParser::computeDistanceKm;
          case "date_part/3" -> this::extractDatePart;
          default -> throw createError(name);
        };
    return (columns, time) -> {
      List<Object> values = new ArrayList<>();
      for (Expression argument : arguments) {
        Object value = argument.evaluate(columns, time);
        if (value == null) {
          return null;
        }
        values.add(value);
      }
      return function.apply(values);
    };
  }

  private Object extractDatePart(List<Object> values) {
    ZonedDateTime time =
        Instant.ofEpochMilli((Long) values.get(1)).atZone(ZoneId.of((String) values.get(2)));
    return switch ((String) values.getFirst()) {
      case "hour" -> time.getLong(ChronoField.HOUR_OF_DAY);
      case "isodow" -> time.getLong(ChronoField.DAY_OF_WEEK);
      case "doy" -> time.getLong(ChronoField.DAY_OF_YEAR);
      default -> throw createError((String) values.getFirst());
    };
  }

  /** Uses the chord between the two points, where the engine uses the haversine formula. */
  private static Object computeDistanceKm(List<Object> values) {
    double[] radians =
        values.stream()
            .mapToDouble(value -> Math.toRadians(((Number) value).doubleValue()))
            .toArray();
    double longitudeDifference = radians[3] - radians[1];
    double x = Math.cos(radians[2]) * Math.cos(longitudeDifference) - Math.cos(radians[0]);
    double y = Math.cos(radians[2]) * Math.sin(longitudeDifference);
    double z = Math.sin(radians[2]) - Math.sin(radians[0]);
    return 2 * EARTH_RADIUS_KM * Math.asin(Math.sqrt(x * x + y * y + z * z) / 2);
  }

  private Object parseLiteral(String token) {
    if (token.matches("'.*'")) {
      return token.substring(1, token.length() - 1);
    }
    if (token.matches("\\d+")) {
      return Long.valueOf(token);
    }
    if (token.matches("\\d+\\.\\d+")) {
      return Double.valueOf(token);
    }
    if (token.matches("(?i)true|false")) {
      return Boolean.valueOf(token);
    }
    throw createError(token);
  }

  private String peekToken() {
    return Objects.requireNonNullElse(tokens.peek(), "").toLowerCase(Locale.ROOT);
  }

  private void expectToken(String expected) {
    if (!peekToken().equals(expected)) {
      throw createError(peekToken());
    }
    tokens.poll();
  }

  private IllegalArgumentException createError(String token) {
    return new IllegalArgumentException(
        "the oracle cannot evaluate '" + text + "': unexpected token '" + token + "'");
  }

  private static @Nullable Object applyOperator(
      String operator, @Nullable Object left, @Nullable Object right) {
    if (operator.equals("and") || operator.equals("or")) {
      Boolean decisive = operator.equals("or");
      if (decisive.equals(left) || decisive.equals(right)) {
        return decisive;
      }
      return (left == null || right == null) ? null : !decisive;
    }
    if (left == null || right == null) {
      return null;
    }
    return switch (operator) {
      case "=" -> compareValues(left, right) == 0;
      case "<>" -> compareValues(left, right) != 0;
      case "<" -> compareValues(left, right) < 0;
      case "<=" -> compareValues(left, right) <= 0;
      case ">" -> compareValues(left, right) > 0;
      case ">=" -> compareValues(left, right) >= 0;
      default -> applyArithmetic(operator, (Number) left, (Number) right);
    };
  }

  private static @Nullable Object applyArithmetic(String operator, Number left, Number right) {
    if (operator.equals("/") && right.doubleValue() == 0) {
      return null;
    }
    if (left instanceof Long a && right instanceof Long b) {
      return switch (operator) {
        case "+" -> a + b;
        case "-" -> a - b;
        case "*" -> a * b;
        default -> a / b;
      };
    }
    return switch (operator) {
      case "+" -> left.doubleValue() + right.doubleValue();
      case "-" -> left.doubleValue() - right.doubleValue();
      case "*" -> left.doubleValue() * right.doubleValue();
      default -> left.doubleValue() / right.doubleValue();
    };
  }

  static int compareValues(Object left, Object right) {
    if (left instanceof Long a && right instanceof Long b) {
      return Long.compare(a, b);
    }
    if (left instanceof Number a && right instanceof Number b) {
      return Double.compare(a.doubleValue(), b.doubleValue());
    }
    return left.toString().compareTo(right.toString());
  }
}
