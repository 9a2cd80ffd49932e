package io.freshpipe.core.serving.indexnode;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class FeederSelectorTest {
  private static final int LEADER_ID = 1;

  private final FeederSelector selector = new FeederSelector(List.of(LEADER_ID, 2, 3));

  @Test
  void returnsToALeaderWithoutABaseOnlyAfterTheLoadsHaveFinished() {
    receiveProofs(20);
    selector.recordBlockedBase();
    receiveProofs(600);
    assertThat(selector.getFeederId()).isEqualTo(2);

    selector.recordLoadsFinished();
    receiveProofs(1);
    assertThat(selector.getFeederId()).isEqualTo(LEADER_ID);
  }

  private void receiveProofs(int proofCount) {
    for (int index = 0; index < proofCount; index++) {
      selector.recordProgress(LEADER_ID);
      selector.selectFeeder(TimeUnit.MILLISECONDS.toNanos(100));
    }
  }
}
