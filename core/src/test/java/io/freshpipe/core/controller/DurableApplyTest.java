package io.freshpipe.core.controller;

import static io.freshpipe.core.controller.AdminCommandTest.VIEW;
import static io.freshpipe.core.controller.AdminCommandTest.createApply;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.metadata.cluster.AdminResult.Status;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An apply succeeds only once a majority of each partition's replicas has it on disk. */
class DurableApplyTest {
  private final TestCluster cluster = new TestCluster(3, 3, 1);
  private final TestNode origin = cluster.nodes.get(1);
  private final List<TestNode> peers = List.of(cluster.nodes.get(2), cluster.nodes.get(3));

  @Test
  void successfulApplySurvivesAnIsolatedRestartOfTwoReplicas() {
    peers.forEach(node -> node.files.setCapacityBytes(0));
    List<AdminResult> results = new ArrayList<>();
    origin.control.handleAdmin(createApply(1), results::add);
    cluster.runFor(1000);
    peers.forEach(node -> node.files.setCapacityBytes(1L << 30));
    cluster.waitUntil(() -> !results.isEmpty());

    assertThat(results.getFirst().status()).isEqualTo(Status.OK);
    assertThat(peers.stream().map(cluster::restartNode)).anyMatch(DurableApplyTest::hasView);
  }

  @Test
  void applyNamesTheReplicasThatCannotStoreIt() {
    peers.forEach(node -> node.files.setCapacityBytes(0));

    AdminResult result = cluster.runCommand(origin, createApply(1));

    assertThat(result.status()).isEqualTo(Status.UNAVAILABLE);
    assertThat(result.message()).contains("is committed, but nodes", "cannot write it to disk");
  }

  @Test
  void oneFullDiskDoesNotDelayApply() {
    cluster.getLeader().files.setCapacityBytes(0);

    assertSucceedsWithinOneSecond(createApply(1));
  }

  @Test
  void dropTakesEffectWhenAllDisksAreFull() {
    assertSucceedsWithinOneSecond(createApply(1));
    cluster.nodes.values().forEach(node -> node.files.setCapacityBytes(0));

    List<AdminResult> results = new ArrayList<>();
    origin.control.handleAdmin(new AdminCommand.DropView(VIEW), results::add);
    cluster.runFor(999);
    assertThat(cluster.nodes.values()).noneMatch(DurableApplyTest::hasView);

    // Until the freed space lets them store the drop, two restarted nodes would serve the view.
    assertThat(results).isEmpty();
    cluster.nodes.values().forEach(node -> node.files.setCapacityBytes(1L << 30));
    // MetadataCache retries a failed write after 5 s.
    cluster.runFor(5000);
    assertThat(results).extracting(AdminResult::status).containsExactly(Status.OK);
  }

  private void assertSucceedsWithinOneSecond(AdminCommand command) {
    long startMillis = cluster.nowMillis;
    assertThat(cluster.runCommand(origin, command).status()).isEqualTo(Status.OK);
    assertThat(cluster.nowMillis - startMillis).as("virtual milliseconds").isLessThan(1000);
  }

  private static boolean hasView(TestNode node) {
    return node.control.getMetadata().catalog().findView(VIEW, 1) != null;
  }
}
