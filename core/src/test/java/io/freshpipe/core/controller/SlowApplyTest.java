package io.freshpipe.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.metadata.cluster.AdminResult.Status;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SlowApplyTest {
  private final TestCluster cluster = new TestCluster(6, 12, 1);

  @Test
  void unfinishedCheckIsNamedAndTheRepeatedApplySucceeds() {
    assertThat(applyVersion(1).status()).isEqualTo(Status.OK);
    TestNode leader = cluster.getLeader();

    leader.areWorkersPaused = true;
    assertThat(applyVersion(2))
        .isEqualTo(AdminResult.of(Status.UNAVAILABLE, AdminResult.CHECK_IN_PROGRESS_MESSAGE));

    leader.areWorkersPaused = false;
    assertThat(applyVersion(2).status()).isEqualTo(Status.OK);
    assertThat(cluster.getMetadata().catalog().views()).hasSize(2);
  }

  @Test
  void longCheckLeavesTimeForPropagation() {
    assertThat(applyVersion(1).status()).isEqualTo(Status.OK);
    TestNode leader = cluster.getLeader();
    List<AdminResult> results = new ArrayList<>();
    leader.areWorkersPaused = true;
    cluster.getNonMember().control.handleAdmin(AdminCommandTest.createApply(2), results::add);
    cluster.runFor(8000);

    leader.areWorkersPaused = false;
    cluster.isMessageDropped = (_, message) -> message instanceof ControlMessage.Deltas;
    cluster.runFor(3000);
    cluster.isMessageDropped = (_, _) -> false;
    cluster.waitUntil(() -> !results.isEmpty());

    assertThat(results).extracting(AdminResult::status).containsExactly(Status.OK);
  }

  private AdminResult applyVersion(int version) {
    List<AdminResult> results = new ArrayList<>();
    cluster.getNonMember().control.handleAdmin(AdminCommandTest.createApply(version), results::add);
    cluster.waitUntil(() -> !results.isEmpty());
    return results.getFirst();
  }
}
