package io.freshpipe.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ClientWarmUpTest {
  @Test
  void everyDecisionTakesThePathOfAFreshAnswer() {
    assertThat(ClientWarmUp.runRounds()).isEqualTo(2 * ClientWarmUp.ROUND_COUNT);
  }
}
