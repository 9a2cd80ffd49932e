package io.freshpipe.core.pipeline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamExtensions;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @Test
  void copyOfALookedUpFieldNeedsItsFailureField() {
    String file =
        """
        tables: {networks: {key: ip, fields: {ip: string, country: string}}}
        streams:
          payments: {fields: {country: string}, lookups: {country: {table: networks, key: ip, field: country}}}
          disputes:
            retention: 1d
            fields: {id: string, card: string, country: string, is_unknown: boolean}
            keys: {card: card}
            reference: {stream: payments, key: id, fields: {card: card, country: country%s}}
        """;

    assertThatThrownBy(() -> PipelineCompiler.apply(CATALOG, file.formatted(""), 0))
        .hasMessageContaining("copy the boolean country_failed too");
    assertThat(
            PipelineCompiler.apply(CATALOG, file.formatted(", is_unknown: country_failed"), 0)
                .catalog()
                .findStream("disputes"))
        .isNotNull();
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
