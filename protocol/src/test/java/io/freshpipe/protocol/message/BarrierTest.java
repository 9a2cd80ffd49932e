package io.freshpipe.protocol.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class BarrierTest {
  private final Barrier barrier =
      new Barrier(300, Long.MAX_VALUE, 12_345_678_901L, 1_799_323_200_123L);
  private final String token = barrier.toToken();

  @Test
  void tokenRestoresTheBarrier() {
    assertThat(Barrier.fromToken(token)).isEqualTo(barrier);
  }

  @Test
  void truncatedOrAlteredTokenIsRefused() {
    for (int index = 0; index < token.length(); index++) {
      String prefix = token.substring(0, index);
      String suffix = token.substring(index + 1);
      for (String malformed :
          List.of(
              prefix,
              prefix + (token.charAt(index) == '_' ? 'A' : '_') + suffix,
              prefix + "é" + suffix,
              token + "AAAA")) {
        assertThatThrownBy(() -> Barrier.fromToken(malformed))
            .isInstanceOf(IllegalArgumentException.class);
      }
    }
  }
}
