package io.freshpipe.bench.oracle;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses the SQL forms that workloads use: names, literals, {@code + - * /}, comparisons, {@code
 * and}, {@code or}, {@code not} and {@code nullif}. It shares no code with the engine's compiler.
 */
final class ExpressionParser {
  private static final Pattern TOKEN = Pattern.compile("'[^']*'|\\d+\\.\\d+|\\w+|<>|<=|>=|\\S");

  /** Binary operators, from the lowest precedence to the highest. */
  private static final List<Set<String>> OPERATORS =
      List.of(
          Set.of("or"),
          Set.of("and"),
          Set.of("=", "<>", "<", "<=", ">", ">="),
          Set.of("+", "-"),
          Set.of("*", "/"));

  private static final int COMPARISON_LEVEL = 2;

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
    if (token.equalsIgnoreCase("nullif")) {
      return parseNullIf();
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

  private Expression parseNullIf() {
    expectToken("(");
    Expression value = parseLevel(0);
    expectToken(",");
    Expression excluded = parseLevel(0);
    expectToken(")");
    return (columns, time) -> {
      Object result = value.evaluate(columns, time);
      Object equal = applyOperator("=", result, excluded.evaluate(columns, time));
      return Boolean.TRUE.equals(equal) ? null : result;
    };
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
