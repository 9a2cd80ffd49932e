package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Decisions with {@code write} and a short timeout, while one node at a time stands still. */
class StalledLeaderTest {
  @AutoClose private final StallingCluster cluster = new StallingCluster(6, 2);

  @Test
  void decisionsAreFreshInTime() {
    for (int i = 0; i < 12; i++) {
      cluster.scheduleStall(1 + i % 6, i * 300L * MILLISECOND, (60 + 10L * i) * MILLISECOND);
    }

    List<DecisionContext> decisions = cluster.runDecisions(2000, 4 * SECOND);

    assertThat(decisions).allMatch(decision -> decision.getStatus() == ReadStatus.FRESH);
    assertThat(decisions).allMatch(decision -> decision.waitedMillis() <= 90);
    assertThat(decisions).anyMatch(decision -> !decision.write().isAcknowledged());
    for (DecisionContext decision : decisions) {
      for (ReadResult result : decision.results()) {
        if (decision.write().isAcknowledged() && !result.beforeWrite()) {
          assertThat(result.offset())
              .isGreaterThanOrEqualTo(decision.write().offsets().get(result.view()));
        }
      }
    }
  }
}
