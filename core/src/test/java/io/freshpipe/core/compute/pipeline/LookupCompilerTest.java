package io.freshpipe.core.compute.pipeline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.core.compute.expression.KeyTranslator;
import io.freshpipe.core.compute.expression.ViewScopes;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LookupCompilerTest {
  private static final Catalog CATALOG =
      PipelineCompiler.apply(
              Catalog.EMPTY,
              """
              tables:
                bins: {key: bin, fields: {bin: string, country: string, risk: long}}
              streams:
                payments:
                  retention: 1d
                  fields: {card: string, device: string, number: long, country: string, peer_count: long, amount: double}
                  keys: {card: card, device: device}
                  lookups:
                    country: {table: bins, key: "substring(card, 1, 6)", field: country}
                    peer_count: {view: cards, key: {view: devices, key: device, feature: cards}, feature: count, function: max}
              views:
                cards:
                  version: 1
                  entity: card
                  request: {limit_count: long}
                  features:
                    count: {stream: payments, function: count, window: 1h}
                    device: {stream: payments, function: last, value: device, window: 1h}
                  derived: {is_over: count > request.limit_count}
                devices:
                  version: 1
                  entity: device
                  features:
                    cards: {stream: payments, function: last_n, value: card, n: 16, window: 1h}
                    many: {stream: payments, function: last_n, value: card, n: 17, window: 1h}
                groups: {version: 1, entity: card, group_by: [device], features: {count: {stream: payments, function: count, window: 1h}}}
              """,
              0)
          .catalog();

  @Test
  void formattedFileDefinesTheSameCatalog() {
    String file = PipelineFormatter.formatCatalog(CATALOG);

    assertThat(PipelineCompiler.apply(Catalog.EMPTY, file, 0).catalog()).isEqualTo(CATALOG);
    assertThat(PipelineCompiler.apply(CATALOG, file, 0).changes()).isEmpty();
  }

  @Test
  void liveStreamDoesNotWaitForAnInitialLoadWithoutForce() {
    String topic = "topic: {cluster: main, name: rows}";
    for (String file :
        List.of(
            "tables: {bins: {%s}}".formatted(topic),
            "{tables: {shops: {key: id, fields: {id: string, x: long}, %s}}, streams: {payments: {fields: {x: long}, lookups: {x: {table: shops, key: device, field: x}}}}}"
                .formatted(topic))) {
      assertThatThrownBy(() -> PipelineCompiler.apply(CATALOG, file, 0))
          .hasMessageContaining("would wait for the initial load of topic rows");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          x: string ; x: {table: shops, key: card, field: country} ; there is no table shops
          x: string ; x: {view: bins, key: card, feature: country} ; there is no view bins
          x: string ; x: {table: bins, key: card, field: contry} ; there is no field contry
          x: string ; x: {table: bins, key: card, feature: country} ; expected 'table' and 'field'
          x: string ; x: {table: bins, key: card, field: risk} ; gives a long, but the field is a string
          x: string ; y: {table: bins, key: card, field: country} ; unknown field
          x: string ; amount: {table: bins, key: card, field: risk} ; fills a new field
          x: string ; country: {table: bins, key: card, field: country} ; has another lookup
          x: string ; x: {table: bins, key: country, field: country} ; cannot be in a lookup's key
          x: string ; x: {table: bins, key: amount, field: country} ; string
          x: string, x_failed: long ; x: {table: bins, key: card, field: country} ; that name is taken
          x: string ; x: {view: cards, key: card, feature: device} ; an erasure would miss
          x: string ; x: {table: bins, key: card, field: bin} ; an erasure would miss
          x: boolean ; x: {view: cards, key: card, feature: is_over} ; uses a request field
          x: long ; x: {view: groups, key: card, feature: count} ; has a group_by
          x: string ; x: {view: devices, key: device, feature: cards} ; is a list, which no field
          x: long ; x: {view: cards, key: card, feature: count, function: max} ; keys of a first hop
          x: long ; x: {view: cards, key: {view: devices, key: device, feature: cards}, feature: count} ; 'function' must be
          x: long ; x: {view: cards, key: {view: devices, key: device, feature: many}, feature: count, function: max} ; the limit is 16
          x: long ; x: {view: cards, key: card, feature: count} ; is not READY
          """,
      quoteCharacter = '`')
  void refusesInvalidLookup(String fields, String lookup, String expectedError) {
    assertRefused(
        "streams: {payments: {fields: {%s}, lookups: {%s}}}".formatted(fields, lookup),
        expectedError);
  }

  @Test
  void refusesChangesThatConflictWithALookup() {
    assertRefused("streams: {payments: {keys: {country: country}}}", "cannot be a key");
    assertRefused("streams: {payments: {sources: [gateway]}}", "wait for its own freshness");
  }

  /** The client evaluates a key by its own code, which must agree with the nodes' SQL. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          number ; -17
          substring(card, 2, 3) ; ärt
          upper(card) || '/' || CAST(number AS VARCHAR) ; KÄRTE /-17
          lower(trim(card)) ; kärte
          coalesce(device, card) || '.' ; Kärte .
          device || card ;
          """,
      quoteCharacter = '`')
  void evaluatesKey(String sql, String expectedKey) {
    StreamSchema stream = CATALOG.findStream("payments");
    RecordWriter writer = new RecordWriter();
    writer.beginEvent(new byte[] {'e'}, 1);
    writer.addValue("Kärte ");
    writer.addNull();
    writer.addValue(-17L);
    ByteWriter output = new ByteWriter();
    writer.writeRecord(stream.id(), 1, new byte[] {'k'}, output);

    byte[] key =
        KeyTranslator.translateKey(sql, ViewScopes.createStreamScope(stream))
            .evaluate(RecordCursor.openRecord(output.toByteArray()));

    assertThat(key == null ? null : new String(key, StandardCharsets.UTF_8)).isEqualTo(expectedKey);
  }

  private static void assertRefused(String file, String expectedError) {
    assertThatThrownBy(() -> PipelineCompiler.apply(CATALOG, file, 0))
        .isInstanceOf(PipelineException.class)
        .hasMessageContaining(expectedError);
  }
}
