package io.freshpipe.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.DecisionTrace;
import io.freshpipe.client.DecisionTrace.Shedding;
import io.freshpipe.client.Features;
import io.freshpipe.client.MissedPosition;
import io.freshpipe.client.MissedPosition.Cause;
import io.freshpipe.client.MissedPosition.Fallback;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class DecisionCausesTest {
  private static final long MILLISECOND = 1_000_000;

  private static final MissedPosition RESCUED =
      new MissedPosition(Cause.COMMIT, Fallback.FRESH, 45 * MILLISECOND);
  private static final MissedPosition UNANSWERED =
      new MissedPosition(Cause.LEADER_SILENT, Fallback.UNANSWERED, 45 * MILLISECOND);

  private final DecisionCauses causes =
      new DecisionCauses(new Schedule(0, 0, 10_000 * MILLISECOND), 100 * MILLISECOND);

  private void recordDecision(
      long dueMillis, long ackMillis, ReadStatus status, @Nullable Shedding shedding) {
    ReadResult result =
        new ReadResult(
            "v", 1, "k", status, OptionalLong.of(1), 0, 0, 0, 1, Features.EMPTY, null, null);
    causes.recordDecision(
        dueMillis * MILLISECOND,
        (dueMillis + ackMillis + 2) * MILLISECOND,
        new DecisionContext(
            List.of(result),
            0,
            WriteResult.createFailure(WriteStatus.UNKNOWN, "timeout"),
            new DecisionTrace(
                0,
                0,
                MILLISECOND,
                ackMillis * MILLISECOND,
                0,
                0,
                shedding,
                status == ReadStatus.FRESH ? List.of(RESCUED) : List.of(RESCUED, UNANSWERED))));
  }

  @Test
  void eachDecisionThatIsNotFreshHasOneCause() {
    recordDecision(0, 50, ReadStatus.FRESH, null);
    recordDecision(1000, 120, ReadStatus.FRESH, null);
    recordDecision(2000, 90, ReadStatus.REFUSED, null);
    recordDecision(3000, 0, ReadStatus.REFUSED, Shedding.CLIENT_LIMIT);
    recordDecision(4000, 120, ReadStatus.FRESH, null);
    causes.recordStall(4010 * MILLISECOND, 4060 * MILLISECOND);
    RunResult result = RunResult.createEmpty("run", 0, 1);

    causes.exportTo(result);

    assertThat(result.counts())
        .isEqualTo(
            Map.of(
                "timely_fallback_count",
                1L,
                "timely_position_commit_fallback_fresh_count",
                1L,
                "late_position_commit_fallback_fresh_count",
                2L,
                "late_position_leader_silent_fallback_unanswered_count",
                2L,
                "timely_unacknowledged_count",
                1L,
                "cause_late_last_ack_count",
                1L,
                "cause_failed_last_ack_count",
                1L,
                "cause_shed_by_client_limit_count",
                1L,
                "cause_generator_stall_count",
                1L));
    assertThat(result.histograms())
        .containsOnlyKeys("step_first_ack", "step_last_ack", "fallback_sent");
  }
}
