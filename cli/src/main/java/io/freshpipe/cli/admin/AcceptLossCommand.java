package io.freshpipe.cli.admin;

import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Lets a stream's views become fresh although Kafka deleted records unread, or gives up a lost
 * object.
 */
@Command(
    name = "accept-loss",
    description = {
      "Accepts that Kafka deleted records of a stream's topic before they were read, or that a restore may have skipped some.",
      "Without such a loss, it stores as invalid the records that wait for a missing or unusable schema.",
      "The stream's views become fresh without those events, so backfill them first.",
      "After a restore, it first releases a topic that waits until you have resent what its stream's lookups or reference read.",
      "With --object, it discards the events of a lost segment in the object store, and returns once all rows are rebuilt without them."
    },
    footer = {
      "%nExamples:",
      "  freshpipe accept-loss payments",
      "  freshpipe accept-loss --object segments/0/5-3f9a1c0d5e7b2a46-1-2-900"
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class AcceptLossCommand implements Callable<Integer> {
  @Mixin private ClientOptions options;

  @Spec private CommandSpec spec;

  @Parameters(arity = "0..1", paramLabel = "STREAM", description = "The stream's name.")
  private @Nullable String stream;

  @Option(
      names = "--object",
      paramLabel = "KEY",
      description = "A missing or corrupt object that 'status' names.")
  private @Nullable String objectKey;

  @Override
  public Integer call() throws InterruptedException {
    if (stream != null && objectKey == null) {
      acceptTopicLoss(stream);
    } else if (stream == null && objectKey != null) {
      acceptObjectLoss(objectKey);
    } else {
      throw new ParameterException(
          spec.commandLine(), "exactly one of STREAM and --object is required");
    }
    return 0;
  }

  private void acceptTopicLoss(String name) {
    try (ApiClient api = options.createApiClient()) {
      options.printMessage(
          api.callRoute(
              "DELETE", "/v1/streams/" + ApiClient.encodePathSegment(name) + "/topic/loss"));
    }
  }

  private void acceptObjectLoss(String key) throws InterruptedException {
    try (ApiClient api = options.createApiClient()) {
      byte[] body = JsonMapper.shared().writeValueAsBytes(Map.of("object", key));
      JsonNode erasure = api.callRoute("POST", "/v1/lost-objects", body);
      options
          .getErr()
          .println(
              "The loss is accepted. The rebuild of the rows waits for any other lost object that 'freshpipe status' names, so accept or put back those too. It goes on if this command is interrupted.");
      options.printResult(
          EraseCommand.waitUntilComplete(api, erasure),
          () ->
              "history no longer needs %s. Its events are discarded unless a replica still had them; a backfill adds only those that are missing"
                  .formatted(key));
    }
  }
}
