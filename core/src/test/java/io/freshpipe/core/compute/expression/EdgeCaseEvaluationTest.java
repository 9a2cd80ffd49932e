package io.freshpipe.core.compute.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Operands that random expressions do not reach. */
final class EdgeCaseEvaluationTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "(-9223372036854775807 - 1) % -1",
        "CAST(' true' AS BOOLEAN)",
        "CAST('0 ' AS BOOLEAN)"
      })
  void expressionFailsAsInDuckDb(String sql) throws SQLException {
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      assertThatThrownBy(() -> statement.execute("SELECT " + sql))
          .message()
          .containsAnyOf("Overflow", "Conversion");
    }
    assertThat(
            ExpressionFixture.evaluate(
                ExpressionCompiler.compile(sql, ExpressionFixture.SCOPE), List.of()))
        .isInstanceOf(ExpressionFixture.Failure.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "hello", "héllo"})
  void substringAgreesWithDuckDbBeyondBothEnds(String text) throws SQLException {
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      // DuckDB has another algorithm for a column that it knows to be ASCII.
      statement.execute(
          "CREATE TABLE operands AS SELECT a, b, '%s' AS s FROM range(-8, 9) x(a), range(-8, 9) y(b)"
              .formatted(text));
      for (String sql : List.of("substring(s, a, b)", "substring(s, a)")) {
        CompiledExpression expression = ExpressionCompiler.compile(sql, ExpressionFixture.SCOPE);
        try (ResultSet rows = statement.executeQuery("SELECT a, b, " + sql + " FROM operands")) {
          while (rows.next()) {
            List<Object> operands = List.of(rows.getLong(1), rows.getLong(2), 0.0, text);
            assertThat(ExpressionFixture.evaluate(expression, operands))
                .as("%s of %s", sql, operands)
                .isEqualTo(rows.getString(3));
          }
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "hour, 2026-10-25T00:30:00Z, Europe/Berlin, 2026-10-25T00:00:00Z",
    "day, 2026-11-01T04:30:00Z, America/Havana, 2026-11-01T04:00:00Z"
  })
  void truncationInARepeatedHourIsNotAfterItsTime(
      String unit, Instant time, String zone, Instant expectedTime) {
    String sql = "date_trunc('%s', %d, '%s')".formatted(unit, time.toEpochMilli(), zone);

    assertThat(
            ExpressionFixture.evaluate(
                ExpressionCompiler.compile(sql, ExpressionFixture.SCOPE), List.of()))
        .isEqualTo(expectedTime.toEpochMilli());
  }

  @Test
  void bothLikeAlgorithmsAgree() {
    Random random = new Random(1);
    for (int i = 0; i < 100_000; i++) {
      String text = generateText(random, "aaabb\uD83D\uDE00_", i % 2 == 0 ? 6 : 300);
      String pattern =
          (i % 3 == 0 ? "%" : "")
              + generateText(random, "aaabb\uD83D\uDE00__%!", 10)
              + (i % 5 < 2 ? "%" : "");

      assertThat(describeResult(() -> LongPatternMatcher.matchesPattern(text, pattern, '!')))
          .as("%s LIKE %s", text, pattern)
          .isEqualTo(describeResult(() -> matchesPattern(text, pattern)));
    }
  }

  @Test
  void longPiecesBetweenWildcardsAgreeWithARegularExpression() {
    Random random = new Random(1);
    for (int i = 0; i < 5000; i++) {
      String text = generateText(random, "a".repeat(50) + "b", 900);
      String segment = generateText(random, "a".repeat(150) + "b_", 250);

      assertThat(matchesPattern(text, "%" + segment + "%b%"))
          .as("%s LIKE %s", text, segment)
          .isEqualTo(text.matches(".*" + segment.replace('_', '.') + ".*b.*"));
    }
  }

  /** Backtracking would need over 10^11 steps for each pattern, so the timeout detects a hang. */
  @ParameterizedTest
  @ValueSource(strings = {"        ", " _______"})
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void longPatternDoesNotBacktrack(String unit) {
    String text = " ".repeat(800_000);
    String pattern = "%" + unit.repeat(40_000) + "x%";

    assertThat(matchesPattern(text, pattern)).isFalse();
    assertThat(matchesPattern(text + "xy", pattern)).isTrue();
  }

  private static boolean matchesPattern(String text, String pattern) {
    byte[] textBytes = SqlStrings.encodeUtf8(text);
    byte[] patternBytes = SqlStrings.encodeUtf8(pattern);
    return SqlStrings.matchesPattern(
        textBytes, 0, textBytes.length, patternBytes, 0, patternBytes.length, '!');
  }

  private static String describeResult(BooleanSupplier evaluation) {
    try {
      return String.valueOf(evaluation.getAsBoolean());
    } catch (EvaluationException e) {
      return e.getMessage();
    }
  }

  private static String generateText(Random random, String alphabet, int maxLength) {
    int[] choices = alphabet.codePoints().toArray();
    int[] codePoints =
        random
            .ints(random.nextInt(maxLength), 0, choices.length)
            .map(index -> choices[index])
            .toArray();
    return new String(codePoints, 0, codePoints.length);
  }
}
