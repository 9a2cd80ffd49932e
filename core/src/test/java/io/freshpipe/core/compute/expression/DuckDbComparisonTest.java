package io.freshpipe.core.compute.expression;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Compares seeded random expressions with DuckDB. {@code -Dexpression.count} runs more. */
class DuckDbComparisonTest {
  private static final int EXPRESSION_COUNT = Integer.getInteger("expression.count", 400);
  private static final int ROW_COUNT = 6;
  private static final Pattern OPERAND = Pattern.compile("#([LDSB])");

  // #L, #D, #S and #B stand for an operand of type long, double, string and boolean.
  private static final Map<String, List<String>> OPERATORS =
      Map.of(
          "L",
              List.of(
                  "#L + #L",
                  "#L - #L * #L",
                  "#L % #L",
                  "- #L",
                  "abs(#L)",
                  "round(#L, -1)",
                  "length(#S)",
                  "CAST(sign(#D) AS BIGINT)",
                  "TRY_CAST(#D AS BIGINT)",
                  "TRY_CAST(#S AS BIGINT)",
                  "#B::BIGINT",
                  "coalesce(#L, #L)",
                  "nullif(#L, #L)",
                  "least(#L, #L, #L)",
                  "CASE WHEN #B THEN #L WHEN #B THEN #L END",
                  "CASE #S WHEN #S THEN #L ELSE #L END"),
          "D",
              List.of(
                  "#D + #L",
                  "#D - #D",
                  "#D * #D",
                  "#L / #L",
                  "#D / #D * #L",
                  "#D % #D",
                  "abs(#D)",
                  "round(#D)",
                  "round(#D, 1)",
                  "round(#D, -1)",
                  "floor(#D)",
                  "ceil(#L)",
                  "sqrt(#D)",
                  "round(ln(#D), 3)",
                  "round(log10(#D), 3)",
                  "round(exp(#D % 5), 3)",
                  "round(power(#D % 5, #L % 3), 3)",
                  "greatest(#D, #L)",
                  "coalesce(#L, #D)",
                  "TRY_CAST(#S AS DOUBLE)",
                  "if(#B, #D, #L)"),
          "S",
              List.of(
                  "#S || #S",
                  "#S || #L",
                  "concat(#S, #B, #L)",
                  "lower(#S)",
                  "upper(#S)",
                  "trim(#S)",
                  "trim(LEADING #S FROM #S)",
                  "rtrim(#S, #S)",
                  "trim(#S, #S)",
                  "substring(#S, #L % 4)",
                  "substring(#S FROM abs(#L % 5) FOR 2)",
                  "substr(#S, 2, #L % 4)",
                  "greatest(#S, #S)",
                  "CAST(nullif(abs(#D), CAST('nan' AS DOUBLE)) AS VARCHAR)",
                  "coalesce(#S, #S)"),
          "B",
              List.of(
                  "#B AND #B OR #B",
                  "#B OR #B AND NOT #B",
                  "NOT #L = #L",
                  "#L + #L < #L",
                  "#D >= #D",
                  "#D = #L",
                  "#S <= #S",
                  "#S <> #S",
                  "#B > #B",
                  "NOT #L IS NULL",
                  "#S IS NOT NULL",
                  "#D IS DISTINCT FROM #D",
                  "#S IS NOT DISTINCT FROM #S AND #B",
                  "#B IS TRUE",
                  "#B IS NOT FALSE",
                  "#L IN (1, -3, 7) OR #B",
                  "#L NOT IN (0, #L, NULL)",
                  "#S IN ('US', '', 'héllo', #S)",
                  "#D IN (0, 2.5)",
                  "#L BETWEEN #L AND #L AND #B",
                  "#D NOT BETWEEN #L AND #D",
                  "#S LIKE #S",
                  "#S NOT ILIKE #S",
                  "#S LIKE '%!%%' ESCAPE '!'",
                  "starts_with(#S, #S)",
                  "ends_with(#S, #S)",
                  "CAST(#D AS BOOLEAN)",
                  "TRY_CAST(#S AS BOOLEAN)",
                  "coalesce(#B AND #B, NOT #B, #L IN (1, 2))",
                  "CASE WHEN #B THEN #L > #L ELSE NOT #B END",
                  "CAST(#L > #L AND #B AS BOOLEAN)"));

  // Literals have casts, since DuckDB would read them as INTEGER and DECIMAL.
  private static final Map<String, List<String>> LEAVES =
      Map.of(
          "L",
          List.of("a", "b", "a", "b", "2::BIGINT", "0::BIGINT"),
          "D",
          List.of("d", "d", "0.5e0", "1e17"),
          "S",
          List.of("s", "t", "s", "t", "'%l_o'", "'it''s'", "'_%'"),
          "B",
          List.of("p", "p", "TRUE", "FALSE"));
  private static final List<String> LITERALS =
      LEAVES.values().stream()
          .flatMap(List::stream)
          .filter(leaf -> leaf.length() > 1)
          .sorted()
          .toList();
  private static final List<Long> LONGS =
      Arrays.asList(null, 0L, 1L, -3L, 7L, 25L, -15L, 2L, 1250L, Long.MAX_VALUE);
  private static final List<Double> DOUBLES =
      Arrays.asList(null, 0.0, 2.5, -2.5, 3.5, 1e-5, 7.0, 123.456, 1e300, Double.NaN);
  private static final List<String> STRINGS =
      Arrays.asList(null, "", "US", "us", "héllo", "h%", " 12 ", "1.5", "yes", "5%😀ß", "%L%", "_");

  private final List<String> subexpressions = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(20270107);

  @Test
  void randomExpressionsMatchDuckDb() throws SQLException {
    List<String> mismatches = new ArrayList<>();
    int comparisonCount = 0;
    int exemptedCount = 0;
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:")) {
      List<List<?>> rows = createTable(connection);
      for (int i = 0; i < EXPRESSION_COUNT; i++) {
        subexpressions.clear();
        String sql = generateExpression(chooseElement(List.of("L", "D", "S", "B", "B")), 1 + i % 3);
        CompiledExpression expression = ExpressionCompiler.compile(sql, ExpressionFixture.SCOPE);
        for (int j = 0; j < ROW_COUNT; j++) {
          int rowIndex = random.nextInt(rows.size());
          List<?> row = rows.get(rowIndex);
          Object expected = queryDuckDb(connection, sql, rowIndex);
          Object actual = ExpressionFixture.evaluate(expression, row);
          boolean isExpectedFailure = expected instanceof ExpressionFixture.Failure;
          boolean isActualFailure = actual instanceof ExpressionFixture.Failure;
          if (isExpectedFailure && isActualFailure) {
            continue;
          }
          // SQL does not define which operands are evaluated, so either side may skip a failing
          // one. ExpressionCompilerTest checks the documented order.
          if ((isExpectedFailure || isActualFailure)
              && hasSkippableFailure(connection, sql, rowIndex, isActualFailure)) {
            exemptedCount++;
            continue;
          }
          comparisonCount++;
          if (!Objects.equals(normalizeZero(expected), normalizeZero(actual))) {
            mismatches.add(
                sql + " on " + row + ": expected " + expected + ", got " + actual + "\n");
          }
        }
      }
    }
    assertThat(mismatches).isEmpty();
    assertThat(comparisonCount).isGreaterThan(EXPRESSION_COUNT * ROW_COUNT * 95 / 100);
    assertThat(exemptedCount).isLessThan(EXPRESSION_COUNT * ROW_COUNT / 200);
  }

  /**
   * Returns whether DuckDB fails on a subexpression that the other side may have skipped. DuckDB
   * also skips the siblings of a null, but this engine skips only in a conditional operator.
   */
  private boolean hasSkippableFailure(
      Connection connection, String sql, int rowIndex, boolean isSkippedByDuckDb) {
    return subexpressions.stream()
        .filter(part -> isSkippedByDuckDb ? !part.equals(sql) : hasOptionalOperand(part))
        .anyMatch(
            part -> queryDuckDb(connection, part, rowIndex) instanceof ExpressionFixture.Failure);
  }

  private static boolean hasOptionalOperand(String sql) {
    return sql.matches(".*( AND | OR | IN |CASE).*");
  }

  private static Object normalizeZero(Object value) {
    return value instanceof Double number ? (Object) (number + 0.0) : value;
  }

  /** Stores the rows in a table, with a column for each literal, named by the literal's text. */
  private List<List<?>> createTable(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      // The optimizer rewrites arithmetic, which changes where an overflow occurs.
      statement.execute("SET threads = 1; PRAGMA disable_optimizer");
      statement.execute(
          "CREATE TABLE events (a BIGINT, b BIGINT, d DOUBLE, s TEXT, t TEXT, p BOOLEAN)");
      for (String literal : LITERALS) {
        statement.execute(
            "ALTER TABLE events ADD \""
                + literal
                + "\" "
                + (literal.startsWith("'")
                    ? "TEXT"
                    : literal.contains("::")
                        ? "BIGINT"
                        : literal.contains("e") ? "DOUBLE" : "BOOLEAN")
                + " DEFAULT "
                + literal);
      }
    }
    List<List<?>> rows = new ArrayList<>();
    try (PreparedStatement insert =
        connection.prepareStatement(
            "INSERT INTO events (a, b, d, s, t, p) VALUES (?, ?, ?, ?, ?, ?)")) {
      while (rows.size() < 300) {
        List<?> row =
            Arrays.asList(
                chooseElement(LONGS),
                chooseElement(LONGS),
                chooseElement(DOUBLES),
                chooseElement(STRINGS),
                chooseElement(STRINGS),
                chooseElement(Arrays.asList(null, true, false)));
        for (int i = 0; i < row.size(); i++) {
          insert.setObject(i + 1, row.get(i));
        }
        insert.execute();
        rows.add(row);
      }
    }
    return rows;
  }

  private static Object queryDuckDb(Connection connection, String sql, int rowIndex) {
    // DuckDB skips the siblings of a constant null operand, so it reads literals from columns.
    String columnSql = sql;
    for (String literal : LITERALS) {
      columnSql =
          columnSql.replaceAll("(?<!IS |IS NOT )" + Pattern.quote(literal), '"' + literal + '"');
    }
    try (Statement statement = connection.createStatement();
        ResultSet result =
            statement.executeQuery(
                "SELECT " + columnSql + " FROM events WHERE rowid = " + rowIndex)) {
      assertThat(result.next()).isTrue();
      return result.getObject(1);
    } catch (SQLException e) {
      assertThat(e.getMessage()).as(sql).containsAnyOf("Overflow", "Division by zero");
      return new ExpressionFixture.Failure(e.getMessage());
    }
  }

  private String generateExpression(String type, int depth) {
    String sql =
        OPERAND
            .matcher(chooseElement(OPERATORS.get(type)))
            .replaceAll(
                operand ->
                    Matcher.quoteReplacement(
                        depth == 1 || random.nextInt(3) == 0
                            ? chooseElement(LEAVES.get(operand.group(1)))
                            : "(" + generateExpression(operand.group(1), depth - 1) + ")"));
    subexpressions.add(sql);
    return sql;
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
