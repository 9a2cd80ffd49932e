package io.freshpipe.core.compute.expression;

import static io.freshpipe.core.compute.expression.ExpressionFixture.SCOPE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.record.FieldValues;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ExpressionCompilerTest {
  private static final List<?> ROW = Arrays.asList(7L, null, 2.5, "héllo", "US", true);

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
      a * 1.0 / nullif(a - 5, 0); 3.5
      a / 0; Infinity
      event_time % 1000; 123
      A + "a" -- comment; 14
      -9223372036854775808; -9223372036854775808
      9223372036854775807 + a; Failure[reason=integer overflow]
      abs(-9223372036854775808); Failure[reason=integer overflow]
      CAST(3000000000 AS INTEGER); Failure[reason=integer overflow]
      CAST(1e19 AS BIGINT); Failure[reason=cannot cast 1.0E19 to long]
      a % 0; Failure[reason=division by zero in %]
      a = 0 AND a % 0 = 1; false
      CASE WHEN p THEN 1 ELSE a % 0 END; 1
      p OR a % 0 = 1; true
      CASE WHEN NOT p THEN a % 0 ELSE 2 END; 2
      CASE WHEN p THEN 1 WHEN a % 0 = 1 THEN 2 END; 1
      CASE a WHEN a THEN 1 ELSE a % 0 END; 1
      if(p, 1, a % 0); 1
      coalesce(3, a % 0); 3
      p AND a % 0 = 1; Failure[reason=division by zero in %]
      NOT p OR a % 0 = 1; Failure[reason=division by zero in %]
      a % 0 = 1 AND NOT p; Failure[reason=division by zero in %]
      a % 0 = 1 OR p; Failure[reason=division by zero in %]
      CASE WHEN a % 0 = 1 THEN 1 ELSE 2 END; Failure[reason=division by zero in %]
      CASE WHEN p THEN a % 0 ELSE 2 END; Failure[reason=division by zero in %]
      coalesce(a % 0, 3); Failure[reason=division by zero in %]
      a % 0 IN (1, 2); Failure[reason=division by zero in %]
      a % 0 BETWEEN 1 AND 2; Failure[reason=division by zero in %]
      TRY_CAST(a % 0 AS VARCHAR); Failure[reason=division by zero in %]
      CAST(a AS double  precision); 7.0
      NULL || t; null
      b NOT IN (1); null
      NOT NOT p IS NULL; false
      substring(s, -7, 3); h
      '")+$0#\\' || t; ")+$0#\\US
      """)
  void evaluatesExpression(String sql, String expected) {
    assertThat(String.valueOf(evaluate(sql))).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
      event_tme; did you mean 'event_time'?
      colesce(a, 1); did you mean 'coalesce'?
      abs(a, 1); abs takes 1 argument, but has 2
      abs(DISTINCT a); unsupported syntax
      s = 1; cannot combine the types string and long
      a AND p; AND requires a boolean
      s + 1; + requires a number
      a // 2; unsupported syntax at character 3
      a b; syntax error at character 3
      a +; syntax error
      a) + (b; syntax error
      (a; unbalanced
      (a, b); unsupported syntax
      a IN (); syntax
      t = 'US; unterminated quote
      a > 1 IS TRUE; parentheses
      CAST(a AS DECIMAL(3, 1)); unsupported CAST type
      9223372036854775808; outside the long range
      (SELECT 1); syntax
      """)
  void refusesInvalidExpression(String sql, String expectedMessage) {
    assertThatThrownBy(() -> evaluate(sql))
        .isInstanceOf(ExpressionException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "status",
        "value",
        "type",
        "key",
        "order",
        "select",
        "interval",
        "current_date",
        "trim",
        "x0",
        "größe"
      })
  void acceptsFieldName(String name) {
    Scope scope = SCOPE.addVariable(name, FieldType.LONG);
    assertThat(ExpressionCompiler.compile("(" + name + ")", scope).getPlainInputIndex())
        .isEqualTo(6);
    CompiledExpression sum = ExpressionCompiler.compile(name + " + a + a", scope);
    assertThat(sum.getInputIndexes()).containsExactly(0, 6);
    assertThat(sum.getPlainInputIndex()).isEqualTo(-1);
  }

  @Test
  void reservedWordErrorSuggestsQuotes() {
    Scope scope = SCOPE.addVariable("from", FieldType.LONG);
    assertThatThrownBy(() -> ExpressionCompiler.compile("from + 1", scope))
        .hasMessageContaining("\"from\"");
    assertThat(ExpressionCompiler.compile("\"from\"", scope).getPlainInputIndex()).isEqualTo(6);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(%s + 1)",
        "abs(%s)",
        "least(%s, 1)",
        "CASE WHEN %s > 1 THEN 1 ELSE 2 END",
        "CAST(%s AS BIGINT)",
        "if(%s IN (1, 2), 1, 2)",
        "length(trim(%s || 'x'))",
        "length(substring(s, %s, 2))",
        "%s + a * b",
        "%s + length(s || t)",
        "-(%s)"
      })
  void growingExpressionCompilesUntilItsLimit(String template) {
    String largest = "a";
    ExpressionException limitError = null;
    while (limitError == null) {
      try {
        String larger = template.replace("%s", largest);
        ExpressionCompiler.analyze(larger, SCOPE);
        largest = larger;
      } catch (ExpressionException e) {
        limitError = e;
      }
    }
    assertThat(limitError).hasMessageContaining("exceeds the limit");
    assertThat(evaluate(largest) instanceof ExpressionFixture.Failure).isFalse();
  }

  @Test
  void randomTokensCompileOrThrowExpressionException() {
    List<String> tokens =
        List.of(
            ("a p s 1 'x' ( ( ) ) , + - * = < || :: NOT AND OR IS NULL TRUE IN LIKE ESCAPE BETWEEN CASE WHEN THEN"
                    + " ELSE END AS FROM FOR DISTINCT BOTH trim( cast( substring( abs( bigint")
                .split(" ", -1));
    SplittableRandom random = new SplittableRandom(1);
    int validCount = 0;
    for (int i = 0; i < 30_000; i++) {
      String sql =
          random
              .ints(1 + i % 6, 0, tokens.size())
              .mapToObj(tokens::get)
              .collect(Collectors.joining(" "));
      try {
        ExpressionCompiler.analyze(sql, SCOPE);
        validCount++;
      } catch (RuntimeException e) {
        assertThat(e).as(sql).isInstanceOf(ExpressionException.class);
      }
    }
    assertThat(validCount).isGreaterThan(100);
  }

  @Test
  void longInListAndAmbiguousPatternEvaluate() {
    assertThat(
            evaluate(
                IntStream.range(0, 5000)
                    .mapToObj(i -> "'m" + i + "', ")
                    .collect(Collectors.joining("", "t IN (", "'US')"))))
        .isEqualTo(true);
    assertThat(evaluate("'" + "a".repeat(5000) + "' LIKE '" + "%a".repeat(100) + "b'"))
        .isEqualTo(false);
  }

  @Test
  void numericAndStringComparisonsDoNotAllocate() {
    CompiledExpression expression =
        ExpressionCompiler.compile(
            "t IN ('GB', 'US') AND s <> t AND s LIKE 'h_l%' AND a * d + abs(a) > 3", SCOPE);
    FieldValues row = ExpressionFixture.createRow(ROW);
    Value result = new Value();
    expression.evaluate(row, result);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    int evaluationCount = 100_000;
    for (int i = 0; i < evaluationCount; i++) {
      expression.evaluate(row, result);
    }
    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(evaluationCount);
    assertThat(result.getBoolean()).isTrue();
  }

  private static Object evaluate(String sql) {
    return ExpressionFixture.evaluate(ExpressionCompiler.compile(sql, SCOPE), ROW);
  }
}
