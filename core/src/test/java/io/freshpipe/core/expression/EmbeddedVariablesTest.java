package io.freshpipe.core.expression;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.expression.EmbeddedVariables.Embedding;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EmbeddedVariablesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          length(card)                                ; NONE
          if(card = 'a', upper(city), 'card')         ; NONE
          trim(card FROM city)                        ; NONE
          substring(city, card)                       ; NONE
          coalesce("Card", 'none')                    ; UNCHANGED
          UPPER(card)                                 ; CONVERTED
          coalesce(lower(trim(card)), card)           ; CONVERTED
          trim(BOTH FROM card)                        ; CONVERTED
          trim(LEADING 'x' FROM card)                 ; CONVERTED
          trim(card, 'x')                             ; CONVERTED
          rtrim(card)                                 ; CONVERTED
          substring(card FROM 1 FOR 20)               ; CONVERTED
          substr(card, 1, 20)                         ; CONVERTED
          city || ':' || card || ' in ' || city       ; WORD
          upper(concat('card ', card::VARCHAR))       ; WORD
          concat(card, city)                          ; SUBSTRING
          'k' || lower(card)                          ; SUBSTRING
          (card || '') || ':'                         ; SUBSTRING
          """)
  void findsThePossiblePositionsOfAVariable(String sql, Embedding expected) {
    assertThat(EmbeddedVariables.findEmbedding(sql, "card")).isEqualTo(expected);
  }
}
