package io.freshpipe.core.compute.expression;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReturnedVariablesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          "Account" -- the payer                       ; true
          COALESCE(other, (account), 0)                ; true
          nullif(account, 0)                           ; true
          if(amount > 0, 0, account)                   ; true
          CASE WHEN amount > 0 THEN account END        ; true
          CASE amount WHEN 1 THEN 0 ELSE account END   ; true
          CAST(account AS VARCHAR)                     ; true
          account::VARCHAR                             ; true
          account % 100                                ; false
          nullif(amount, account)                      ; false
          if(account > 0, amount, 0)                   ; false
          CASE account WHEN 1 THEN amount END          ; false
          'account'                                    ; false
          """)
  void onlySelectionsAndCastsReturnTheVariable(String sql, boolean expected) {
    assertThat(ReturnedVariables.mayReturnVariable(sql, "account")).isEqualTo(expected);
  }
}
