package io.freshpipe.cli.api;

import static io.freshpipe.cli.api.ClusterFixture.PARTITION_COUNT;
import static io.freshpipe.cli.api.ClusterFixture.createPayment;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.cli.cluster.ClusterOptions;
import io.freshpipe.cli.cluster.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class LeaderZonesIntegrationTest {
  @TempDir Path directory;

  @Test
  void leadersFollowTheOrderThroughTheLossOfAZoneAndARestart() throws Exception {
    LocalCluster cluster =
        LocalCluster.createCluster(
            directory.resolve("cluster"),
            ClusterOptions.createDefault(3, PARTITION_COUNT, LocalCluster.findFreeBasePort(3))
                .withZoneCount(3));
    try (ClusterFixture fixture = new ClusterFixture(directory, cluster)) {
      fixture.startCluster();
      assertInvalidZonesAreRefused(fixture);

      fixture.runSuccessfully("set-leader-zones", "zone-2,zone-1", "--wait");
      assertThat(listLeaderCounts(fixture)).containsExactly("zone-2: 6", "zone-1: 0", "zone-3: 0");
      assertThat(fixture.runSuccessfully("status").output())
          .containsPattern("zone-2 +1 +1 of 1 +6");
      assertThat(fixture.writePayments(createPayment("e-1", System.currentTimeMillis(), "c-1")))
          .containsOnly("ACCEPTED");
      assertThat(readStatus(fixture).path("zones").findValues("lag_ms"))
          .hasSize(3)
          .allMatch(JsonNode::isNumber);
      String sessionOption =
          ",\"timeout_ms\":20000,\"session_token\":"
              + fixture.readCard(1, "c-1", "").json().path("session_token");

      cluster.killNode(2);
      assertThat(fixture.writePayments(createPayment("e-2", System.currentTimeMillis(), "c-1")))
          .containsOnly("ACCEPTED");
      fixture.runSuccessfully("set-leader-zones", "zone-2,zone-1", "--wait");
      assertThat(listLeaderCounts(fixture)).containsExactly("zone-2: 0", "zone-1: 6", "zone-3: 0");
      JsonNode answer = fixture.readCard(3, "c-1", sessionOption).json();
      assertThat(answer.at("/results/0/features/count_1d").asInt()).as("%s", answer).isEqualTo(2);

      cluster.startNode(2);
      cluster.waitUntilReady(2);
      cluster.killAllNodes();
      fixture.startNodes();
      assertThat(readStatus(fixture).path("leader_zones")).hasToString("[\"zone-2\",\"zone-1\"]");

      fixture.runSuccessfully("set-leader-zones", "none", "--wait");
      assertThat(readStatus(fixture).path("leader_zones")).isEmpty();
      assertThat(listLeaderCounts(fixture)).containsExactly("zone-1: 2", "zone-2: 2", "zone-3: 2");
    }
  }

  private static void assertInvalidZonesAreRefused(ClusterFixture fixture) throws Exception {
    ClusterFixture.CommandResult result = fixture.runCommand("set-leader-zones", "zone-1,north");
    assertThat(result.exitCode()).isNotZero();
    assertThat(result.errors()).contains("'north'", "zone-1, zone-2, zone-3");
    for (String body :
        List.of("{}", "{\"zones\":\"zone-1\"}", "{\"zones\":[1]}", "{\"zones\":[\"\"]}")) {
      assertThat(fixture.callRoute(1, "POST", "/v1/leader-zones", body).status())
          .as(body)
          .isEqualTo(400);
    }
  }

  private static JsonNode readStatus(ClusterFixture fixture) throws Exception {
    return fixture.callRoute(3, "GET", "/v1/status", "").json();
  }

  private static List<String> listLeaderCounts(ClusterFixture fixture) throws Exception {
    return readStatus(fixture)
        .path("zones")
        .valueStream()
        .map(zone -> zone.path("zone").asString() + ": " + zone.path("leader_count").asInt())
        .toList();
  }
}
