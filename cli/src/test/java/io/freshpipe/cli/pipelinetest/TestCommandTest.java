package io.freshpipe.cli.pipelinetest;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TestCommandTest {
  private static final String PIPELINE =
      """
      streams:
        payments: {retention: 35d, fields: {card: long, shop: string, amount: long}, keys: {card: card}}
      views:
        shops:
          version: 3
          entity: card
          group_by: [shop]
          request: {amount: long}
          features:
            spend: {stream: payments, function: sum, value: amount, window: 1h, resolution: 1ms}
            amounts: {stream: payments, function: last_n, value: amount, n: 2, window: 1d}
          derived: {ratio: request.amount / spend}
      """;
  private static final String CASES =
      """
      cases:
        - name: sliding window
          events:
            payments:
              - {event_time: 2020-01-05T10:00:00Z, card: 7, shop: a, amount: 100, event_id: 1}
              - {event_time: 2020-01-05T10:00:00Z, card: 7, shop: a, amount: 100, event_id: 1}
              - {event_time: 2020-01-05T10:30:00Z, card: 7, shop: a, amount: 30}
              - {event_time: 2020-01-05T10:30:00Z, card: 7, shop: b, amount: 4}
              - {event_time: 2020-01-05T10:30:00Z, card: 8, shop: a, amount: 5}
          reads:
            - {view: shops, key: [7, a], evaluated_at: 2020-01-05T10:29:00Z, expected: {spend: 100, ratio: null}}
            - {view: shops, key: [7, a], evaluated_at: 2020-01-05T11:00:00Z, request: {amount: 10},
               expected: {spend: 30, amounts: [30, 100], ratio: 0.33333333333}}
      """;

  @TempDir Path directory;
  private final StringWriter output = new StringWriter();

  @Test
  void passesWithTheExpectedFeatures() throws IOException {
    assertThat(runCases("\uFEFF" + CASES.replace("\n", "\r\n"))).as("%s", output).isZero();
    assertThat(output.toString()).contains("1 of 1 cases passed");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          spend: 30 | spend: 31 | spend is 30, expected 31
          [30, 100] | [100, 30] | amounts is [30,100]
          0.33333333333 | 0.333 | expected 0.333
          spend: 30 | spent: 30 | no feature 'spent'
          amount: 4 | amont: 4 | events.payments[3] has the unknown fields [amont]
          request: | requests: | cases[0].reads[1].requests is unknown
          evaluated_at: 2020-01-05T10:29:00Z, | '' | cases[0].reads[0].evaluated_at is missing
          key: [7, a] | key: 7 | the key must have the parts [card, shop]
          """)
  void failsAndNamesTheCause(String original, String replacement, String expectedMessage)
      throws IOException {
    assertThat(runCases(CASES.replace(original, replacement))).isEqualTo(1);
    assertThat(output.toString()).contains(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          shop: b, amount: 4 | shop: a, amount: ~
          shop: b, amount: 4 | shop: a, amount: NULL
          10:30:00Z, card: 7, shop: b | 10:01:00Z, event_id: 1, card: 7, shop: a
          ratio: null | ratio: ~
          """)
  void givesWhatAClusterGives(String original, String replacement) throws IOException {
    assertThat(runCases(CASES.replace(original, replacement))).as("%s", output).isZero();
  }

  @Test
  void readsYamlBooleansAndKeepsLeadingZeros() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("scalars.yaml"),
            "cases: [{name: a, reads: [], events: {s: [{a: TRUE, b: False, c: 007, d: 0x1F, e: 1.5, f: 'NULL'}]}}]");

    assertThat(CaseFile.readFile(file).cases().getFirst().events().get("s"))
        .containsExactly(
            Map.of("a", true, "b", false, "c", "007", "d", "0x1F", "e", 1.5, "f", "NULL"));
  }

  @Test
  void takesLookedUpAndCopiedFieldsFromItsInput() throws IOException {
    String pipeline =
        """
        tables: {shops: {key: id, fields: {id: string, category: string}}}
        streams:
          payments:
            retention: 1d
            fields: {card: long, shop: string, category: string}
            keys: {card: card}
            lookups: {category: {table: shops, key: shop, field: category}}
          refunds: {retention: 1d, fields: {card: long, category: string}, keys: {card: card}, reference: {stream: payments, key: card, fields: {category: category}}}
        views:
          cards: {version: 1, entity: card, features: {paid: {stream: payments, function: last, value: category}, refunded: {stream: refunds, function: last, value: category}}}
        """;
    String cases =
        """
        cases:
          - name: own values
            events:
              payments: [{event_time: 2020-01-05T10:00:00Z, card: 7, shop: a, category: fuel}]
              refunds: [{event_time: 2020-01-05T10:01:00Z, card: 7, category: hotel}]
            reads: [{view: cards, key: 7, evaluated_at: 2020-01-05T11:00:00Z, expected: {paid: fuel, refunded: hotel}}]
        """;

    assertThat(runCases(pipeline, cases)).as("%s", output).isZero();
  }

  private int runCases(String cases) throws IOException {
    return runCases(PIPELINE, cases);
  }

  private int runCases(String pipeline, String cases) throws IOException {
    return Main.createCommandLine()
        .setOut(new PrintWriter(output, true))
        .setErr(new PrintWriter(output, true))
        .execute(
            "test",
            Files.writeString(directory.resolve("pipeline.yaml"), "\uFEFF" + pipeline).toString(),
            Files.writeString(directory.resolve("cases.yaml"), cases).toString());
  }
}
