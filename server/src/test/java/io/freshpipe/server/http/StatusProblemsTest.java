package io.freshpipe.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.freshness.SourceWatermarks;
import io.freshpipe.core.base.split.PartitionSplit;
import io.freshpipe.core.metadata.cluster.NodeInfo;
import io.freshpipe.core.metadata.cluster.NodeState;
import io.freshpipe.core.metadata.report.ClusterStatus;
import io.freshpipe.core.metadata.report.NodeActivity;
import io.freshpipe.core.metadata.report.NodeHealth;
import io.freshpipe.core.metadata.report.ReadCounts;
import io.freshpipe.protocol.catalog.PostBackupChanges;
import io.freshpipe.protocol.catalog.ViewState;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatusProblemsTest {
  @Test
  void failedActiveViewIsCriticalAndPrecedesWarnings() {
    ClusterStatus status =
        new ClusterStatus(
            "test",
            1,
            1,
            1,
            null,
            List.of(),
            List.of(),
            List.of(
                createView(3, ViewState.REPLAYING, false),
                createView(2, ViewState.FAILED, false),
                createView(1, ViewState.FAILED, true)));
    assertThat(StatusProblems.listProblems(status, List.of()))
        .containsExactly(
            new StatusProblems.Problem(
                StatusProblems.Severity.CRITICAL,
                "View cards version 1 is FAILED, so the view's reads are refused: no memory"),
            new StatusProblems.Problem(
                StatusProblems.Severity.WARNING, "View cards version 2 is FAILED: no memory"));
  }

  @ParameterizedTest
  @CsvSource({
    "8, 10, 0, 0, '80% of the HTTP reads were refused in the last 5 s, on node 1; one reason: slow'",
    "0, 0, 5, 10, 50% of the clients' requests",
    "2, 2, 0, 0,",
    "5, 1000, 33, 100,"
  })
  void refusedReadsAreCriticalWithinTheBudget(
      int httpRefusedCount,
      int httpCount,
      int replicaRefusedCount,
      int replicaCount,
      String expectedText) {
    NodeActivity activity =
        new NodeActivity(
            0,
            List.of(),
            List.of(),
            Map.of(),
            Map.of(),
            new ReadCounts(httpCount, httpRefusedCount, "slow"),
            new ReadCounts(replicaCount, replicaRefusedCount, "slow"));
    NodeHealth health =
        new NodeHealth(
            null, List.of(), Map.of(), null, false, List.of(), List.of(), activity, List.of(),
            null);
    NodeInfo info = new NodeInfo(new NodeAddress(1, "", "", "", ""), "machine", "zone");
    List<ClusterStatus.Node> nodes =
        List.of(new ClusterStatus.Node(info, NodeState.UP, 0, 0, 0, 0, 0, health));

    assertThat(
            StatusProblems.listProblems(
                new ClusterStatus("test", 1, 1, 1, null, nodes, List.of(), List.of()), List.of()))
        .hasSize(expectedText == null ? 0 : 1)
        .allMatch(problem -> problem.message().startsWith(expectedText));
  }

  @Test
  void partitionWhoseBoundCanExceedTheBudgetIsCritical() {
    ClusterStatus.Partition partition =
        new ClusterStatus.Partition(
            0,
            1,
            List.of(1, 2, 3),
            List.of(),
            List.of(),
            3,
            1400,
            2,
            Stage.INDEX,
            null,
            List.of(2));
    ClusterStatus status =
        new ClusterStatus("test", 1, 1, 1, null, List.of(), List.of(partition), List.of());

    assertThat(StatusProblems.listProblems(status, List.of()))
        .containsExactly(
            new StatusProblems.Problem(
                StatusProblems.Severity.CRITICAL,
                "Partition 0: over budget in the index of node 2"));
  }

  @ParameterizedTest
  @CsvSource({
    "aac, DOWN, true, true",
    "aac, DOWN, false, false",
    "aac, UP, true, false",
    "abc, DOWN, true, false",
    "aaa, DOWN, true, false"
  })
  void sourceWithoutASecondClockIsCritical(
      String bootIds, NodeState thirdState, boolean hasSource, boolean isCritical) {
    List<ClusterStatus.Node> nodes = new ArrayList<>();
    for (int id = 1; id <= 3; id++) {
      NodeInfo info =
          new NodeInfo(new NodeAddress(id, "", "", "", ""), "machine-" + id, "zone")
              .withBootId(bootIds.substring(id - 1, id));
      NodeState state = id == 3 ? thirdState : NodeState.UP;
      nodes.add(
          new ClusterStatus.Node(
              info, state, 0, 0, 0, 0, 0, state == NodeState.UP ? NodeHealth.HEALTHY : null));
    }
    var source = new SourceWatermarks.Status("payments", "gateway", null, 14L, false, List.of());

    assertThat(
            StatusProblems.listProblems(
                new ClusterStatus("test", 1, 4, 1, null, nodes, List.of(), List.of()),
                hasSource ? List.of(source) : List.of()))
        .filteredOn(problem -> problem.severity() == StatusProblems.Severity.CRITICAL)
        .hasSize(isCritical ? 1 : 0)
        .allMatch(problem -> problem.message().contains("kernel runs, with nodes 1, 2;"));
  }

  @Test
  void topicChangeAfterTheBackupNamesItsCommand() {
    ClusterStatus status =
        new ClusterStatus("test", 1, 4, 1, null, List.of(), List.of(), List.of());
    SourceWatermarks.Status source =
        new SourceWatermarks.Status(
            "payments", PostBackupChanges.SOURCE_NAME, null, null, true, List.of());

    assertThat(StatusProblems.listProblems(status, List.of(source)).getFirst().message())
        .contains("after the restored backup", "freshpipe accept-loss payments");
  }

  @Test
  void onlyABlockedSplitIsAProblem() {
    assertThat(listSplitProblems(null)).isEmpty();
    assertThat(listSplitProblems("partition 1"))
        .extracting(StatusProblems.Problem::message)
        .containsExactly("The split is waiting for partition 1");
  }

  private static List<StatusProblems.Problem> listSplitProblems(String problem) {
    ClusterStatus.Split split =
        new ClusterStatus.Split(PartitionSplit.Phase.COPYING, 2, 0, "copying", problem);
    return StatusProblems.listProblems(
        new ClusterStatus(
            "test", 1, 1, 1, null, List.of(), List.of(), List.of(), split, null, null, null,
            List.of(), List.of()),
        List.of());
  }

  @Test
  void placementProblemIsAWarning() {
    ClusterStatus status =
        new ClusterStatus(
            "test",
            1,
            1,
            1,
            null,
            List.of(),
            List.of(),
            List.of(),
            null,
            null,
            null,
            "No space",
            List.of(),
            List.of());
    assertThat(StatusProblems.listProblems(status, List.of()))
        .containsExactly(new StatusProblems.Problem(StatusProblems.Severity.WARNING, "No space"));
  }

  @Test
  void nodeIsUpOnlyWithAReportThatItHasServed() {
    assertThat(describeState(NodeState.UP, null)).isEqualTo("UNKNOWN");
    assertThat(describeState(NodeState.DOWN, null)).isEqualTo("DOWN");
    assertThat(
            describeState(
                NodeState.UP,
                new NodeHealth(
                    "catching up",
                    List.of(),
                    Map.of(),
                    null,
                    false,
                    List.of(),
                    List.of(),
                    NodeActivity.NONE,
                    List.of(),
                    null)))
        .isEqualTo("STARTING");
    assertThat(describeState(NodeState.UP, NodeHealth.HEALTHY)).isEqualTo("UP");
  }

  private static ClusterStatus.View createView(int version, ViewState state, boolean isActive) {
    return new ClusterStatus.View(
        version,
        "cards",
        version,
        state,
        isActive,
        0,
        0,
        0,
        0,
        0,
        null,
        state == ViewState.FAILED ? "no memory" : null,
        0);
  }

  private static String describeState(NodeState state, NodeHealth health) {
    NodeInfo info = new NodeInfo(new NodeAddress(1, "", "", "", ""), "machine", "zone");
    return StatusProblems.describeState(new ClusterStatus.Node(info, state, 0, 0, 0, 0, 0, health));
  }
}
