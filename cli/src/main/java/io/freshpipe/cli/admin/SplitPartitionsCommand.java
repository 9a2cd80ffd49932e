package io.freshpipe.cli.admin;

import io.freshpipe.cli.error.CommandException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Doubles the partition count of a running cluster. */
@Command(
    name = "split-partitions",
    description =
        "Doubles the partition count under load, and returns when that is done. If a split is running, it waits for that one.",
    footer = {"%nExample:", "  freshpipe split-partitions"})
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class SplitPartitionsCommand implements Callable<Integer> {
  @Mixin private ClientOptions options;

  @Option(names = "--cancel", description = "Abandons a split that is still waiting or copying.")
  private boolean shouldCancel;

  @Override
  public Integer call() throws InterruptedException {
    try (ApiClient api = options.createApiClient()) {
      options.printMessage(shouldCancel ? api.callRoute("DELETE", "/v1/split") : runSplit(api));
    }
    return 0;
  }

  private JsonNode runSplit(ApiClient api) throws InterruptedException {
    JsonNode status = StatusPoller.pollUntil(api, "/v1/status", _ -> true);
    int targetCount =
        status.path("split").path("partition_count").asInt(2 * status.path("partitions").size());
    ObjectNode result =
        (ObjectNode) api.callRoute("POST", "/v1/split?partition_count=" + targetCount);
    int partitionCount = waitUntilEnded(api, targetCount).path("partitions").size();
    if (partitionCount < targetCount) {
      throw new CommandException(
          "the split was cancelled; the cluster has " + partitionCount + " partitions");
    }
    return result
        .put("message", "the cluster has " + partitionCount + " partitions")
        .put("partition_count", partitionCount);
  }

  private JsonNode waitUntilEnded(ApiClient api, int targetCount) throws InterruptedException {
    try (ProgressLine progress = new ProgressLine(options.getErr())) {
      return StatusPoller.pollUntil(
          api,
          "/v1/status",
          status -> {
            JsonNode split = status.path("split");
            if (split.path("partition_count").asInt(0) != targetCount) {
              return true;
            }
            progress.showProgress(
                2.0 * split.path("finished_count").asInt() / targetCount,
                () ->
                    split.path("phase").asString()
                        + ": "
                        + split.path("wait_reason").stringValue("finishing"));
            return false;
          });
    }
  }
}
