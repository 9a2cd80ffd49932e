package io.freshpipe.core.compute.expression;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.compute.expression.EmbeddedVariables.Embedding;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EmbeddedVariablesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          length(card)                                ;
          if(card = 'a', upper(city), 'card')         ;
          trim(card FROM city)                        ;
          substring(city, card)                       ;
          coalesce("Card", 'none')                    ; <exact>
          UPPER(card)                                 ; <converted>
          coalesce(lower(trim(card)), card)           ; <converted>, <exact>
          trim(BOTH FROM card)                        ; <trimmed>
          trim(LEADING 'x' FROM card)                 ; <trimmed>
          trim(card, 'x')                             ; <trimmed>
          trim(lower(card))                           ; <converted>
          rtrim(card)                                 ; <trimmed>
          substring(card FROM 1 FOR 20)               ; <trimmed>
          substr(card, 1, 20)                         ; <trimmed>
          city || ':' || card || ' in ' || city       ; *:<exact> in *
          upper(concat('card ', card::VARCHAR))       ; card <converted>
          concat(card, city)                          ; <exact>*
          'k' || lower(card)                          ; k<converted>
          (card || '') || ':'                         ; <exact>:
          'a' || 'b''' || concat('c', card, 'd') || 'e' ; ab'c<exact>de
          'a' || concat(city, card, city) || 'b'      ; *<exact>*
          substring('ab' || card, 2)                  ; *<trimmed>
          trim(card || ':' || city)                   ; <trimmed>:*
          ltrim(city || ' x' || card)                 ; * x<trimmed>, x<trimmed>
          trim(card || ':' || city, 'x')              ; <trimmed>*
          card || ':' || card                         ; <exact>:*, *:<exact>
          """)
  void findsThePossiblePositionsOfAVariable(String sql, String expected) {
    assertThat(
            EmbeddedVariables.listEmbeddings(sql, "card").stream()
                .map(EmbeddedVariablesTest::formatEmbedding)
                .collect(Collectors.joining(", ")))
        .isEqualTo(expected == null ? "" : expected);
  }

  private static String formatEmbedding(Embedding embedding) {
    return (embedding.start().isAnchored() ? "" : "*")
        + embedding.start().literal()
        + switch (embedding.conversion()) {
          case NONE -> "<exact>";
          case TRIM -> "<trimmed>";
          case CASE_OR_TRIM -> "<converted>";
        }
        + embedding.end().literal()
        + (embedding.end().isAnchored() ? "" : "*");
  }
}
