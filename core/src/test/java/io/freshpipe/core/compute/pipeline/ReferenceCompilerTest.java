package io.freshpipe.core.compute.pipeline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamExtensions;
import io.freshpipe.protocol.catalog.StreamSchema;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReferenceCompilerTest {
  private static final Catalog CATALOG =
      PipelineCompiler.apply(
              Catalog.EMPTY,
              """
              streams:
                labels:
                  retention: 1d
                  fields: {paid: string, card: string, ip: string, paid_at: long}
                  keys: {card: card}
                  reference: {stream: payments, key: paid, fields: {paid_at: event_time, card: card, ip: ip}}
                  window_time_field: paid_at
                  topic: {cluster: main, name: labels}
                payments:
                  retention: 1d
                  event_id_field: id
                  fields: {id: string, card: string, ip: string, amount: long}
                  keys: {card: card, payment: id}
              views:
                fraud: {version: 1, entity: card, features: {count: {stream: labels, function: count, window: 1h}}}
              """,
              0)
          .catalog();

  private static final String DISPUTES =
      """
      tables: {networks: {key: ip, fields: {ip: string, country: string, since: long}}}
      streams:
        payments:
          fields: {country: string, since: long}
          lookups: {country: {table: networks, key: ip, field: country}, since: {table: networks, key: ip, field: since}}
        disputes:
          retention: 1d
          fields: {id: string, card: string, origin: string, since: long, is_unknown: boolean}
          keys: {card: card}
          reference: {stream: payments, key: id, fields: {card: card, origin: country, since: since%s}}
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {"''; origin_failed", ", is_unknown: country_failed; is_unknown"})
  void copyOfALookedUpFieldIsLinkedToACopyOfItsFailureField(String ownCopy, String failureField) {
    String file = DISPUTES.formatted(ownCopy);
    Catalog catalog = PipelineCompiler.apply(CATALOG, file, 0).catalog();

    StreamSchema disputes = catalog.requireStream("disputes");
    assertThat(disputes.fields().get(disputes.findFailureIndex(2)).name()).isEqualTo(failureField);
    assertThat(disputes.isFilled(disputes.findFailureIndex(2))).isTrue();
    assertThat(PipelineCompiler.apply(catalog, file, 0).changes()).isEmpty();
    assertThat(
            PipelineCompiler.apply(catalog, PipelineFormatter.formatCatalog(catalog), 0).changes())
        .isEmpty();
    ByteWriter output = new ByteWriter();
    StreamExtensions.writeExtensions(List.of(disputes), output);
    assertThat(
            StreamExtensions.readExtensions(
                List.of(disputes.withReference(null)), new ByteReader(output.toByteArray())))
        .containsExactly(disputes);
  }

  @Test
  void copyOfACopyIsLinkedToo() {
    Catalog catalog = PipelineCompiler.apply(CATALOG, DISPUTES.formatted(""), 0).catalog();
    String file =
        "streams: {appeals: {retention: 1d, fields: {card: string, origin_copy: string}, keys: {card: card}, reference: {stream: disputes, key: card, fields: {origin_copy: origin}}}}";

    StreamSchema appeals =
        PipelineCompiler.apply(catalog, file, 0).catalog().requireStream("appeals");

    assertThat(appeals.fields().get(appeals.findFailureIndex(1)).name())
        .isEqualTo("origin_copy_failed");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "keys: {card: card, country: origin}",
        "keys: {card: card}\n    window_time_field: since",
        "keys: {card: card}\n    window_time_field: age\n    lookups: {age: {table: networks, key: id, field: since}}",
        "keys: {card: card}\n    lookups: {age: {table: networks, key: origin, field: since}}"
      })
  void refusesAUseOfALookupThatWouldHideItsFailure(String settings) {
    String file =
        DISPUTES
            .formatted("")
            .replace("keys: {card: card}", settings)
            .replace("is_unknown: boolean", "age: long");

    assertThatThrownBy(() -> PipelineCompiler.apply(CATALOG, file, 0))
        .hasMessageFindingMatch("a lookup, (which can fail|whose failure)");
  }

  @Test
  void formattedFileAndEncodingKeepTheDefinition() {
    String file = PipelineFormatter.formatCatalog(CATALOG);
    assertThat(PipelineCompiler.apply(Catalog.EMPTY, file, 0).catalog()).isEqualTo(CATALOG);
    assertThat(PipelineCompiler.apply(CATALOG, file, 0).changes()).isEmpty();

    ByteWriter output = new ByteWriter();
    StreamExtensions.writeExtensions(CATALOG.streams(), output);
    assertThat(HexFormat.of().formatHex(output.toByteArray()))
        .isEqualTo("01021e0312087061796d656e7473020003010202030300040807706169645f6174");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          reference: {stream: orders, key: id, fields: {card: card}} ; the name of another stream
          reference: {stream: payments, key: number, fields: {card: card}} ; have the type of key payment
          reference: {stream: payments, key: id, entity: order, fields: {card: card}} ; has no such key
          reference: {stream: payments, key: id, fields: {}} ; at least one entry
          reference: {stream: payments, key: id, fields: {card: crd}} ; has no field
          reference: {stream: payments, key: id, fields: {card: amount}} ; must be a long
          reference: {stream: payments, key: id, fields: {id: ip}} ; cannot be copied into
          reference: {stream: payments, key: id, fields: {text: card}} ; an erasure would miss
          reference: {stream: payments, key: id, fields: {card: card}}, sources: [bank] ; cannot have 'sources'
          window_time_field: text ; must be a long
          """)
  void refusesAnInvalidStream(String setting, String error) {
    String file =
        "streams: {x: {retention: 1d, fields: {id: string, card: string, text: string, number: long}, keys: {card: card}, %s}}"
            .formatted(setting);

    assertThatThrownBy(() -> PipelineCompiler.apply(CATALOG, file, 0)).hasMessageContaining(error);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          streams: {payments: {window_time_field: amount}} ; cannot gain or change it
          streams: {labels: {reference: {stream: payments, key: paid, fields: {card: card}}}} ; cannot gain or change it
          streams: {payments: {keys: {ip: ip}}} ; an erasure would miss
          views: {x: {version: 1, entity: card, features: {x: {stream: labels, function: max, value: paid_at, window: 1h}}}} ; allows only count and sum
          streams: {payments: {topic: {cluster: main, name: p}, fields: {n: long}, lookups: {n: {view: fraud, key: card, feature: count}}}} ; its own freshness
          """)
  void refusesAChange(String file, String error) {
    assertThatThrownBy(() -> PipelineCompiler.apply(CATALOG, file, 0)).hasMessageContaining(error);
  }
}
