package io.freshpipe.core.compute.pipeline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.CatalogCodec;
import io.freshpipe.protocol.catalog.FeatureFunction;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.StreamSchema.KeyBinding;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewState;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PipelineCompilerTest {
  private static final String FILE =
      """
      streams:
        payments:
          retention: 30d
          fields: {card_id: string, device_id: long, amount: long, country: string, approved: boolean}
          keys: {device: device_id, card: card_id}
        changes:
          retention: 60d
          fields: {card_id: string, status: string}
          keys: {card: card_id}
          sources: [east]
      views:
        activity:
          version: 1
          entity: card
          features:
            count_1h: {stream: payments, function: count, window: 1h, resolution: 1m}
            spend: {stream: payments, function: sum, value: amount, where: approved, window: 24h}
            status: {stream: changes, function: last, value: status}
            abroad: {stream: payments, function: last, value: country, where: "country <> 'US'"}
            recent: {stream: payments, function: last_n, n: 3, value: amount, window: 20ms}
          derived:
            mean: spend * 1.0 / nullif(count_1h, 0)
            is_high: mean > 100 AND evaluated_at > 0
      """;

  private final Catalog catalog = PipelineCompiler.apply(Catalog.EMPTY, FILE, 0).catalog();

  @Test
  void resolvesDefaultsAndIds() {
    ViewEntry view = catalog.views().getFirst();
    assertThat(view.active()).isTrue();
    assertThat(view.state()).isEqualTo(ViewState.REPLAYING);
    assertThat(view.definition().features())
        .containsExactly(
            new Feature("count_1h", 1, FeatureFunction.COUNT, null, null, 3_600_000, 60_000, 0),
            new Feature(
                "spend", 1, FeatureFunction.SUM, "amount", "approved", 86_400_000, 2_880_000, 0),
            new Feature(
                "status",
                2,
                FeatureFunction.LAST,
                "status",
                null,
                ViewDefinition.UNBOUNDED_WINDOW,
                1,
                0),
            new Feature(
                "abroad",
                1,
                FeatureFunction.LAST,
                "country",
                "country <> 'US'",
                2_592_000_000L,
                86_400_000,
                0),
            new Feature("recent", 1, FeatureFunction.LAST_N, "amount", null, 20, 1, 3));
    assertThat(catalog.findStream("changes").keys()).containsExactly(new KeyBinding(2, "card", 0));
  }

  @Test
  void reapplyingChangesNothingEvenWithByteOrderMarkAndCrlf() {
    assertThat(
            PipelineCompiler.apply(
                catalog, "\uFEFF" + FILE.replace("\n", "\r\n").replace("24h", "1d"), 0))
        .isEqualTo(new ApplyResult(catalog, List.of(1), List.of()));
  }

  @Test
  void partialFileAppendsFieldsAndSources() {
    ApplyResult result =
        PipelineCompiler.apply(
            catalog,
            "streams: {changes: {fields: {score: double, status: string}, sources: [west]}}",
            0);
    assertThat(result.changes())
        .containsExactly(
            "added field score to stream changes", "added source west to stream changes");
    StreamSchema stream = result.catalog().findStream("changes");
    assertThat(stream.fields())
        .extracting(StreamSchema.Field::name)
        .containsExactly("card_id", "status", "score");
    assertThat(stream.sources()).containsExactly("east", "west");
    assertThat(PipelineCompiler.apply(result.catalog(), FILE, 0).catalog())
        .isEqualTo(result.catalog());
  }

  @Test
  void secondVersionIsInactiveAndItsRateCanChange() {
    String views = FILE.substring(FILE.indexOf("views:")).replace("version: 1", "version: 2");
    ApplyResult result = PipelineCompiler.apply(catalog, views, 500);
    assertThat(result.viewIds()).containsExactly(2);
    assertThat(result.catalog().findView(2))
        .extracting(ViewEntry::active, ViewEntry::maxReplayRate)
        .containsExactly(false, 500L);
    assertThat(
            PipelineCompiler.apply(result.catalog(), views, 9)
                .catalog()
                .findView(2)
                .maxReplayRate())
        .isEqualTo(9);
  }

  @Test
  void failedVersionRestartsUnderNewId() {
    ViewEntry failed =
        new ViewEntry(
            catalog.views().getFirst().definition(), ViewState.FAILED, true, 0, "out of memory");
    ApplyResult result =
        PipelineCompiler.apply(new Catalog(catalog.streams(), List.of(failed), 2), FILE, 0);
    assertThat(result.viewIds()).containsExactly(2);
    assertThat(result.catalog().views())
        .singleElement()
        .extracting(view -> view.definition().id(), ViewEntry::state, ViewEntry::active)
        .containsExactly(2, ViewState.REPLAYING, true);
  }

  @Test
  void catalogCodecRoundTrips() {
    ViewEntry failed =
        new ViewEntry(
            catalog.views().getFirst().definition(), ViewState.FAILED, false, 7, "out of memory");
    Catalog expected =
        new Catalog(catalog.streams(), List.of(catalog.views().getFirst(), failed), 9);
    ByteWriter output = new ByteWriter();
    CatalogCodec.write(expected, output);
    assertThat(CatalogCodec.read(new ByteReader(output.toByteArray()))).isEqualTo(expected);
    assertThatThrownBy(
            () -> CatalogCodec.read(new ByteReader(output.getArray(), 0, output.getSize() - 1)))
        .isInstanceOf(MalformedDataException.class);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      retention: 30d | retension: 30d | 3 | did you mean 'retention'?
      retention: 30d | retention: 30 | 3 | expected an integer and a unit
      retention: 30d | retention: 1s | 3 | drop that version first
      amount: long | amount: double | 4 | cannot change from long
      amount: long | Amount: long | 4 | only by case
      amount: long | event_time: long | 4 | predefined
      amount: long | country: string | 4 | duplicate key
      device: device_id | device: approved | 5 | must be a string or a long
      device: device_id | device: country | 5 | field of an existing key cannot change
      [east] | [east, east] | 10 | duplicate source
      activity: | a/b: | 12 | invalid name
      window: 24h | window: 25h | 12 | changes spend; use 'version: 2'
      version: 1 | version: 0 | 13 | expected an integer from 1
      entity: card | entity: cards | 14 | did you mean 'card'?
      entity: card | entity: device | 18 | no key for the view's entity
      resolution: 1m | resolution: 2h | 16 | longer than the window
      window: 1h, | n: 1, | 16 | 'window' is required
      window: 24h | window: 31d | 17 | longer than the retention 30d
      function: sum | function: summ | 17 | did you mean 'sum'?
      sum, value: amount | sum, value: country | 17 | requires a long or double
      sum, value: amount | sum, value: coalesce(amount, 0) | 17 | quote any expression that has a comma
      where: approved | where: amount | 17 | expected a boolean
      where: approved | where: ! approved | 17 | negate a condition with NOT
      value: status | value: staus | 18 | did you mean 'status'?
      n: 3, | n: 1001, | 20 | from 1 to 1000
      spend * 1.0 | recent | 22 | only list_contains
      spend * 1.0 | is_high | 22 | unknown name 'is_high'
      is_high: | SPEND: | 23 | already has a feature
      """)
  void errorNamesLineAndCause(
      String original, String replacement, int line, String expectedMessage) {
    assertThatThrownBy(
            () -> PipelineCompiler.apply(catalog, FILE.replace(original, replacement), 0))
        .isInstanceOf(PipelineException.class)
        .hasMessageStartingWith("line " + line + ": ")
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void reportsEveryInvalidFeature() {
    assertThatThrownBy(
            () ->
                PipelineCompiler.apply(
                    Catalog.EMPTY, FILE.replace("value: amount", "value: amout"), 0))
        .hasMessageContainingAll("line 17: views.activity.features.spend.value", "line 20: ");
  }

  @Test
  void refusesMalformedFiles() {
    assertRefused("", "empty");
    assertRefused("streams:\n\tpayments: {}", "replace tabs");
    assertRefused("[".repeat(100_000), "nesting exceeds");
    assertRefused("#".repeat(YamlReader.MAX_FILE_LENGTH + 1), "the limit is");
    assertRefused("streams: {}\n---\nviews: {}", "invalid YAML");
    assertRefused("streams: &loop {a: *loop}", "unknown key");
    assertRefused("streams: \0", "invalid YAML");
  }

  private static void assertRefused(String yaml, String expectedMessage) {
    assertThatThrownBy(() -> PipelineCompiler.apply(Catalog.EMPTY, yaml, 0))
        .isInstanceOf(PipelineException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({"''", ">"})
  void refusesACommentThatIncludesAFoldedLine(String style) {
    String file = FILE + "      is_low: %s\n        spend > 0 %s\n        AND '--' <> '' -- last\n";

    assertThatThrownBy(
            () -> PipelineCompiler.apply(Catalog.EMPTY, file.formatted(style, "-- first"), 0))
        .hasMessageContaining("start the expression with |");
    assertThat(
            PipelineCompiler.apply(Catalog.EMPTY, file.formatted(style, ""), 0).catalog().views())
        .hasSize(1);
    assertThat(
            PipelineCompiler.apply(Catalog.EMPTY, file.formatted("|", "-- first"), 0)
                .catalog()
                .views())
        .hasSize(1);
  }
}
