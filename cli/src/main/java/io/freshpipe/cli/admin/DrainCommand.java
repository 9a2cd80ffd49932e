package io.freshpipe.cli.admin;

import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;

/** Moves all replicas off a node. */
@Command(
    name = "drain",
    description = "Moves all replicas off a node, and then removes it from the cluster.",
    footer = {"%nExample:", "  freshpipe drain 4 --wait"})
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class DrainCommand implements Callable<Integer> {
  @Mixin private ClientOptions options;

  @Parameters(paramLabel = "NODE", description = "The node's id.")
  private int nodeId;

  @Option(
      names = "--wait",
      description =
          "Returns when the node is REMOVED and can be stopped. Use another node's --url.")
  private boolean shouldWait;

  @Override
  public Integer call() throws InterruptedException {
    try (ApiClient api = options.createApiClient()) {
      ObjectNode result = (ObjectNode) api.callRoute("POST", "/v1/nodes/" + nodeId + "/drain");
      if (shouldWait) {
        waitUntilRemoved(api);
        result.put("message", "node " + nodeId + " is REMOVED, and can be stopped");
      }
      options.printMessage(result);
    }
    return 0;
  }

  private void waitUntilRemoved(ApiClient api) throws InterruptedException {
    int initialCount =
        Math.max(1, findNode(api.getJson("/v1/status")).path("replica_count").asInt(0));
    try (ProgressLine progress = new ProgressLine(options.getErr())) {
      StatusPoller.pollUntil(
          api,
          "/v1/status",
          status -> {
            JsonNode node = findNode(status);
            int replicaCount = node.path("replica_count").asInt(0);
            progress.showProgress(
                1 - (double) replicaCount / initialCount,
                () -> "node " + nodeId + " still has " + replicaCount + " replicas");
            return node.isMissingNode() || node.path("state").asString().equals("REMOVED");
          });
    }
  }

  private JsonNode findNode(JsonNode status) {
    return status
        .path("nodes")
        .valueStream()
        .filter(node -> node.path("id").asInt() == nodeId)
        .findAny()
        .orElseGet(MissingNode::getInstance);
  }
}
