package io.freshpipe.core.compute.pipeline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.protocol.catalog.Catalog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TableCompilerTest {
  private static final Catalog CATALOG =
      PipelineCompiler.apply(
              Catalog.EMPTY,
              """
              tables:
                merchants: {key: id, fields: {id: string, 'a "b"': double, event_id: string}, topic: {cluster: main, name: m}}
                limits: {key: card, entity: card, version_field: revision, fields: {card: long, revision: long}}
              streams: {payments: {retention: 1d, fields: {card: long}, keys: {card: card}}}
              views: {cards: {version: 1, entity: card, features: {n: {stream: payments, function: count, window: 1h}}}}
              """,
              0)
          .catalog();

  @Test
  void formattedFileDefinesTheSameCatalog() {
    String file = PipelineFormatter.formatCatalog(CATALOG);

    assertThat(PipelineCompiler.apply(Catalog.EMPTY, file, 0).catalog()).isEqualTo(CATALOG);
    assertThat(PipelineCompiler.apply(CATALOG, file, 0).changes()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          tables: {payments: {key: a, fields: {a: string}}} | a stream has this name
          tables: {cards: {key: a, fields: {a: string}}} | a view has this name
          streams: {merchants: {keys: {shop: id}}} | a table has this name
          views: {merchants: {version: 2}} | a table has this name
          views: {v: {version: 1, entity: card, features: {n: {stream: limits, function: count, window: 1h}}}} | limits is a table
          tables: {t: {fields: {a: string}}} | 'key' is required
          tables: {t: {key: a, fields: {a: double}}} | must be a string or a long
          tables: {t: {key: a, fields: {a: string, $id: long}}} | cannot start with $
          tables: {t: {key: a, version_field: b, fields: {a: string, b: string}}} | must be a long
          tables: {t: {key: a, retention: 1d, fields: {a: string}}} | unknown key
          tables: {limits: {topic: {cluster: main, name: limits}}} | a tombstone has no version
          tables: {merchants: {key: event_id}} | key of an existing table cannot change
          tables: {merchants: {entity: card}} | cannot change from none
          tables: {limits: {fields: {revision: string}}} | type of an existing field cannot change
          """,
      quoteCharacter = '`')
  void refusesInvalidFile(String file, String expectedError) {
    assertThatThrownBy(() -> PipelineCompiler.apply(CATALOG, file, 0))
        .isInstanceOf(PipelineException.class)
        .hasMessageContaining(expectedError);
  }
}
