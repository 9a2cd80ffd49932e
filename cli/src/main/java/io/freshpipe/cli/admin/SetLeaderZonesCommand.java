package io.freshpipe.cli.admin;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Sets the order in which zones lead. */
@Command(
    name = "set-leader-zones",
    description = "Makes the first listed zone that can lead a partition do so.",
    footer = {
      "%nExamples:",
      "  freshpipe set-leader-zones east-1,east-2 --wait",
      "  freshpipe set-leader-zones none"
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class SetLeaderZonesCommand implements Callable<Integer> {
  @Mixin private ClientOptions options;

  @Parameters(
      paramLabel = "ZONES",
      description = "Zones, separated by commas; or none, which balances the leaders again.")
  private String zoneList;

  @Option(
      names = "--wait",
      description = "Returns when each partition is led from its first zone whose node is UP.")
  private boolean shouldWait;

  @Override
  public Integer call() throws InterruptedException {
    List<String> zones =
        zoneList.equals("none") ? List.of() : List.of(zoneList.strip().split("\\s*,\\s*", -1));
    try (ApiClient api = options.createApiClient()) {
      JsonNode result =
          api.callRoute(
              "POST",
              "/v1/leader-zones",
              JsonMapper.shared().writeValueAsBytes(Map.of("zones", zones)));
      if (shouldWait) {
        waitForLeaders(api, zones);
      }
      options.printMessage(result);
    }
    return 0;
  }

  private void waitForLeaders(ApiClient api, List<String> zones) throws InterruptedException {
    try (ProgressLine progress = new ProgressLine(options.getErr())) {
      StatusPoller.pollUntil(
          api,
          "/v1/status",
          status -> {
            if (status.hasNonNull("warning")) {
              return false;
            }
            long count = countMisplacedLeaders(status, zones);
            progress.showProgress(
                1 - (double) count / status.path("partitions").size(),
                () -> count + " partitions are yet to change their leader");
            return count == 0;
          });
    }
  }

  /** The status lists a partition's replicas in the order in which they should lead. */
  private static long countMisplacedLeaders(JsonNode status, List<String> zones) {
    Map<Integer, String> zonesByUpNode =
        status
            .path("nodes")
            .valueStream()
            .filter(node -> node.path("state").asString().equals("UP"))
            .collect(
                Collectors.toMap(
                    node -> node.path("id").asInt(), node -> node.path("zone").asString()));
    if (!status.path("leader_zones").equals(JsonMapper.shared().valueToTree(zones))) {
      return status.path("partitions").size();
    }
    return status
        .path("partitions")
        .valueStream()
        .filter(
            partition -> {
              String leaderZone = zonesByUpNode.get(partition.path("leader").asInt(0));
              return leaderZone == null
                  || partition
                      .path("replicas")
                      .valueStream()
                      .map(nodeId -> zonesByUpNode.get(nodeId.asInt()))
                      .filter(Objects::nonNull)
                      .limit(1)
                      .anyMatch(zone -> !zone.equals(leaderZone));
            })
        .count();
  }
}
